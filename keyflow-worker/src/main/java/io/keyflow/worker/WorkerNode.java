package io.keyflow.worker;

import io.keyflow.api.connector.CheckpointStore;
import io.keyflow.operators.KeyedOperatorFactory;
import io.keyflow.query.QueryConfig;
import io.keyflow.query.QueryServer;
import io.keyflow.query.QueryWarmUp;
import io.keyflow.runtime.NodeEnvironment;
import io.keyflow.runtime.security.NodeSecurity;
import io.keyflow.state.StateMemory;
import io.keyflow.worker.control.JobLoader;
import io.keyflow.worker.control.WorkerController;
import io.keyflow.worker.lease.DeathDetector;
import io.keyflow.worker.lease.ProcessLocks;
import io.keyflow.worker.memory.MemoryMonitor;
import io.keyflow.worker.task.WorkerJob;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A running worker: a {@link Worker}, its query server and its process lock. Thread-safe. */
public final class WorkerNode implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(WorkerNode.class);

  /** A longer pause would delay a handoff's last steps. See journal/query-starvation.md. */
  private static final Duration MAX_TASK_PAUSE = Duration.ofMillis(30);

  private static final Duration REDIRECT_IDLE_INTERVAL = Duration.ofSeconds(1);
  private static final Duration REDIRECT_TIMEOUT = Duration.ofSeconds(5);

  private final WorkerController controller;
  private final QueryServer queryServer;
  private final @Nullable ProcessLocks processLocks;
  private final Duration drainTimeout;

  private WorkerNode(
      WorkerController controller,
      QueryServer queryServer,
      @Nullable ProcessLocks processLocks,
      Duration drainTimeout) {
    this.controller = controller;
    this.queryServer = queryServer;
    this.processLocks = processLocks;
    this.drainTimeout = drainTimeout;
  }

  /** Binds the node's ports, then joins the cluster under a new incarnation ID. */
  public static WorkerNode start(
      NodeEnvironment environment,
      WorkerSettings settings,
      QueryConfig queryConfig,
      NodeSecurity security,
      WorkerJob job,
      JobLoader jobLoader,
      CheckpointStore store)
      throws IOException {
    long incarnation = environment.getRandom().nextLong(1, Long.MAX_VALUE);
    ProcessLocks locks = acquireProcessLock(settings.worker(), incarnation);
    WorkerController controller =
        Worker.createController(
            environment,
            settings,
            job,
            jobLoader,
            store,
            incarnation,
            locks == null ? DeathDetector.DISABLED : locks,
            MemoryMonitor.start(
                environment,
                settings.worker(),
                settings.node().dataDirectory(),
                locks == null ? () -> 1 : locks::countWorkers));
    QueryServer queryServer =
        QueryServer.start(
            queryConfig,
            settings.node(),
            security,
            environment.getMeterRegistry(),
            controller.getQueryBackend(),
            List.of());
    queryServer.setStarvationListener(
        period -> {
          // A worker that refuses queries needs its cores for the replay.
          if (controller.getQueryBackend().isReady()) {
            // Long periods show a long queue, because the thread checks only between iterations.
            Duration pause = period.multipliedBy(3).dividedBy(5);
            environment.pauseTasklets(pause.compareTo(MAX_TASK_PAUSE) < 0 ? pause : MAX_TASK_PAUSE);
          }
        });
    controller.setWarmUpQueryStarter(
        warmUp ->
            Thread.ofPlatform()
                .name("query-warm-up")
                .daemon()
                .start(
                    () ->
                        QueryWarmUp.runQueries(
                            queryConfig,
                            settings.node(),
                            security,
                            warmUp.getBackend(),
                            warmUp::getKeySamples)));

    controller.joinCluster(queryServer::notifyStatusChanged);
    StateMemory.setResidentRatio(settings.worker().residentMemoryRatio());
    environment.getBlockingExecutor().execute(() -> warmUpRecovery(job));
    return new WorkerNode(controller, queryServer, locks, settings.worker().drainTimeout());
  }

  /** See {@link WorkerController#getTermination}. */
  public CompletableFuture<@Nullable Void> getTermination() {
    return controller.getTermination();
  }

  /**
   * Waits until other workers own this worker's key groups, none can take them, or {@code
   * worker.drain-timeout} elapses without progress. Then redirects the active clients, and closes
   * all connections.
   */
  public void drain() {
    if (controller.requestDrain(drainTimeout).join()) {
      LOG.info("Drained: this worker owns no key groups");
      queryServer.waitUntilRedirectsEnd(REDIRECT_IDLE_INTERVAL, REDIRECT_TIMEOUT);
    } else {
      LOG.warn(
          "Stopping without a drain: this worker's key groups will be restored from the latest checkpoint");
    }
    // An exiting JVM stops its threads about 300 ms before the kernel closes its sockets. Clients
    // with an older location table would wait for replies meanwhile.
    queryServer.closeConnections();
  }

  @Override
  public void close() throws IOException {
    controller.requestStop();
    controller.getTermination().exceptionally(_ -> null).join();
    queryServer.close();
    if (processLocks != null) {
      processLocks.close();
    }
  }

  private static void warmUpRecovery(WorkerJob job) {
    job.graph().stages().forEach(stage -> new KeyedOperatorFactory<>(stage, 0).warmUpRecovery());
  }

  private static @Nullable ProcessLocks acquireProcessLock(WorkerConfig config, long incarnation) {
    Path directory = config.lockDirectory().resolve("keyflow-" + System.getProperty("user.name"));
    try {
      return ProcessLocks.acquireLock(directory, incarnation);
    } catch (IOException e) {
      LOG.info(
          "Cannot use worker.lock-directory, so recovery from a crash of this worker will wait for its lease, and its memory limit assumes one worker per machine: {}",
          e.toString());
      return null;
    }
  }
}
