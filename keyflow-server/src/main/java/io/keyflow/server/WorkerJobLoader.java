package io.keyflow.server;

import io.keyflow.api.connector.CheckpointStore;
import io.keyflow.protocol.manifest.JobDescriptor;
import io.keyflow.server.config.KeyflowConfig;
import io.keyflow.worker.control.JobLoader;
import io.keyflow.worker.task.WorkerJob;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Map;

/**
 * Loads the jobs of a worker, and binds their sources. It keeps no job, so that each can be
 * unloaded, the configured one too. Thread-safe.
 */
final class WorkerJobLoader implements JobLoader {
  private final KeyflowConfig config;
  private final JobRepository repository;
  private final Path configuredJar;
  private final Map<String, String> configuredSourceUris;

  WorkerJobLoader(NodeContext context, CheckpointStore store) throws IOException {
    config = context.config();
    repository = new JobRepository(store, config.node().dataDirectory());
    configuredJar = context.job().jar();
    configuredSourceUris = context.bindings().sourceUris();
  }

  /** A job without code is the configured one, to which a restore has returned. */
  @Override
  public WorkerJob loadJob(JobDescriptor job) throws IOException {
    LoadedJob loaded =
        job.hasCode()
            ? repository.loadJob(job)
            : LoadedJob.loadConfiguredJar(config.job(), configuredJar);
    try {
      return bindJob(
          loaded,
          job.getFingerprint(),
          job.hasCode() ? job.getCode().getSourceUrisMap() : configuredSourceUris);
    } catch (RuntimeException e) {
      loaded.close();
      throw e;
    }
  }

  WorkerJob bindJob(LoadedJob job, String fingerprint, Map<String, String> sourceUris) {
    return new WorkerJob(
        job.graph(),
        fingerprint,
        job.callInContext(() -> NodeContext.createSources(config, job.graph(), sourceUris)),
        job.classLoader(),
        job::close);
  }
}
