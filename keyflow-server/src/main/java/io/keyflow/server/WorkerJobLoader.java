package io.keyflow.server;

import io.keyflow.api.connector.CheckpointStore;
import io.keyflow.protocol.manifest.JobDescriptor;
import io.keyflow.server.config.KeyflowConfig;
import io.keyflow.worker.control.JobLoader;
import io.keyflow.worker.task.WorkerJob;
import java.io.IOException;
import java.nio.file.Path;

/**
 * Loads the jobs of a worker, and binds their sources. It keeps no job, so that each can be
 * unloaded, the configured one too. Thread-safe.
 */
final class WorkerJobLoader implements JobLoader {
  private final KeyflowConfig config;
  private final JobRepository repository;
  private final Path configuredJar;
  private final ConnectorBindings configuredBindings;

  WorkerJobLoader(NodeContext context, CheckpointStore store) throws IOException {
    config = context.config();
    repository = new JobRepository(store, config.node().dataDirectory());
    configuredJar = context.job().jar();
    configuredBindings = context.bindings();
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
          job.hasCode()
              ? new ConnectorBindings(
                  job.getCode().getSourceUrisMap(), job.getCode().getSinkUrisMap())
              : configuredBindings);
    } catch (RuntimeException e) {
      loaded.close();
      throw e;
    }
  }

  WorkerJob bindJob(LoadedJob job, String fingerprint, ConnectorBindings bindings) {
    return new WorkerJob(
        job.graph(),
        fingerprint,
        job.callInContext(
            () -> NodeContext.createSources(config, job.graph(), bindings.sourceUris())),
        bindings.getJobSinkUris(),
        job.classLoader(),
        job::close);
  }
}
