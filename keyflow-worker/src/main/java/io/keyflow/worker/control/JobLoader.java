package io.keyflow.worker.control;

import io.keyflow.protocol.manifest.JobDescriptor;
import io.keyflow.worker.task.WorkerJob;
import java.io.IOException;

/** Loads the jobs that the leader names (J1). Thread-safe. */
@FunctionalInterface
public interface JobLoader {
  /**
   * Fetches, verifies and loads {@code job}, and blocks meanwhile.
   *
   * @throws IOException if a later call may succeed
   * @throws RuntimeException if the job cannot be loaded
   */
  WorkerJob loadJob(JobDescriptor job) throws IOException;
}
