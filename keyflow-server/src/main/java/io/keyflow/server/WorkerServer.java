package io.keyflow.server;

import io.keyflow.api.connector.CheckpointStore;
import io.keyflow.operators.call.HeapExhaustion;
import io.keyflow.protocol.manifest.JobDescriptor;
import io.keyflow.server.config.KeyflowConfig;
import io.keyflow.worker.WorkerNode;
import io.keyflow.worker.WorkerSettings;
import io.keyflow.worker.task.WorkerJob;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.slf4j.LoggerFactory;

/** Wires a worker. */
public final class WorkerServer {
  /** The start-up itself needs the cores. */
  private static final Duration PRELOAD_DELAY = Duration.ofSeconds(10);

  private static final List<String> RECOVERY_PACKAGES =
      List.of(
          "io.keyflow.worker",
          "io.keyflow.operators",
          "io.keyflow.state",
          "io.keyflow.checkpoint",
          "io.keyflow.routing",
          "io.keyflow.query.execution",
          "io.keyflow.query.resp",
          "io.keyflow.connectors.kafka",
          "io.keyflow.protocol.assignment",
          "io.keyflow.protocol.backup",
          "io.keyflow.protocol.control",
          "io.keyflow.protocol.manifest",
          "io.keyflow.protocol.rejected",
          "io.keyflow.protocol.transfer");

  private WorkerServer() {}

  public static WorkerNode start(NodeContext context) throws IOException {
    KeyflowConfig config = context.config();
    context.startCredentialMonitor(/* isCoordinator= */ false);
    CheckpointStore store = context.createStore(config.checkpoint().uri());
    var repository = new JobRepository(store, config.node().dataDirectory());
    WorkerNode node =
        WorkerNode.start(
            context.environment(),
            new WorkerSettings(
                config.node(),
                config.cluster(),
                config.lease(),
                config.recovery(),
                config.worker(),
                config.shuffle(),
                config.source()),
            config.query(),
            context.security(),
            bindConfiguredJob(context),
            job -> loadJob(context, repository, job),
            store);
    Thread.setDefaultUncaughtExceptionHandler(WorkerServer::handleUncaughtFailure);

    CompletableFuture.delayedExecutor(
            PRELOAD_DELAY.toMillis(),
            TimeUnit.MILLISECONDS,
            context.environment().getBlockingExecutor())
        .execute(WorkerServer::preloadRecoveryClasses);
    return node;
  }

  private static WorkerJob loadJob(NodeContext context, JobRepository repository, JobDescriptor job)
      throws IOException {
    if (!job.hasCode()) {
      return bindConfiguredJob(context);
    }
    LoadedJob loaded = repository.loadJob(job);
    try {
      return bindJob(
          context, loaded, job.getFingerprint(), job.getCode().getSourceUrisMap(), loaded::close);
    } catch (RuntimeException e) {
      loaded.close();
      throw e;
    }
  }

  /** Its jar stays open, because a restore can return to this job after a deployment. */
  private static WorkerJob bindConfiguredJob(NodeContext context) {
    return bindJob(
        context,
        context.job(),
        context.computeFingerprint(),
        context.bindings().sourceUris(),
        () -> {});
  }

  private static WorkerJob bindJob(
      NodeContext context,
      LoadedJob job,
      String fingerprint,
      Map<String, String> sourceUris,
      Runnable unloader) {
    return new WorkerJob(
        job.graph(),
        fingerprint,
        job.callInContext(() -> context.createSources(job.graph(), sourceUris)),
        job.classLoader(),
        unloader);
  }

  private static void preloadRecoveryClasses() {
    ClassPreloader.preloadClasses(
        System.getProperty("java.class.path", ""),
        RECOVERY_PACKAGES,
        ClassLoader.getSystemClassLoader());
  }

  /** Keyflow's threads stop the process after any failure. This covers those of libraries. */
  private static void handleUncaughtFailure(Thread thread, Throwable failure) {
    if (failure instanceof OutOfMemoryError error) {
      HeapExhaustion.haltProcess(error);
    }
    LoggerFactory.getLogger(WorkerServer.class)
        .error("Thread {} has failed", thread.getName(), failure);
  }
}
