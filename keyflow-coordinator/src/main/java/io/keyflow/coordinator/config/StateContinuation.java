package io.keyflow.coordinator.config;

import io.keyflow.protocol.manifest.JobDescriptor;
import java.util.List;

/** Whether a job can continue stored state; see {@link JobDeployment#continueState}. */
public sealed interface StateContinuation {
  /**
   * The job can run on the state.
   *
   * @param job its description, whose schema has the history of the stored one (J3)
   * @param changes one line for each added, converted or dropped part of the state
   */
  record Accepted(JobDescriptor job, List<String> changes) implements StateContinuation {}

  record Refused(String cause) implements StateContinuation {}
}
