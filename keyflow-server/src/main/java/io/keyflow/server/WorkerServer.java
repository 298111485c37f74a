package io.keyflow.server;

import io.keyflow.api.connector.CheckpointStore;
import io.keyflow.operators.call.HeapExhaustion;
import io.keyflow.runtime.process.DirectoryDisk;
import io.keyflow.server.config.KeyflowConfig;
import io.keyflow.worker.WorkerNode;
import io.keyflow.worker.WorkerSettings;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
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
    context.environment().setDisk(DirectoryDisk.open(config.node().dataDirectory()));
    context.startCredentialMonitor(/* isCoordinator= */ false);
    CheckpointStore store = context.createStore(config.checkpoint().uri());
    var loader = new WorkerJobLoader(context, store);
    WorkerNode node =
        WorkerNode.start(
            context.environment(),
            new WorkerSettings(
                config.node(),
                config.cluster(),
                config.lease(),
                config.checkpoint(),
                config.recovery(),
                config.worker(),
                config.shuffle(),
                config.source()),
            config.query(),
            context.security(),
            loader.bindJob(context.job(), context.computeFingerprint(), context.bindings()),
            loader,
            store);
    Thread.setDefaultUncaughtExceptionHandler(WorkerServer::handleUncaughtFailure);

    CompletableFuture.delayedExecutor(
            PRELOAD_DELAY.toMillis(),
            TimeUnit.MILLISECONDS,
            context.environment().getBlockingExecutor())
        .execute(WorkerServer::preloadRecoveryClasses);
    return node;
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
