package io.keyflow.coordinator.warmup;

import io.keyflow.coordinator.Coordinator;
import io.keyflow.coordinator.config.CoordinatorConfig;
import io.keyflow.coordinator.config.JobDeployment;
import io.keyflow.coordinator.config.LoadedJobs;
import io.keyflow.coordinator.metadata.MetadataQueries;
import io.keyflow.coordinator.metadata.MetadataStateMachine;
import io.keyflow.coordinator.operation.LeaderService;
import io.keyflow.coordinator.status.WaitReason;
import io.keyflow.protocol.control.WorkerAssignment;
import io.keyflow.protocol.control.WorkerPhase;
import io.keyflow.protocol.control.WorkerReport;
import io.keyflow.protocol.metadata.ClusterMetadata;
import io.keyflow.runtime.Backoff;
import io.keyflow.runtime.NodeEnvironment;
import io.keyflow.runtime.Scheduler;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Elects a private {@link Coordinator} on a copy of the replicated state, and lets it evict a
 * worker. A follower has otherwise never run the leader's code, nor a leader that of an eviction.
 * See journal/failure-detection.md.
 *
 * <p>Thread ownership: one run at a time, on the blocking executor. Invariant: a run has no effect
 * outside its {@link IsolatedEnvironment}.
 */
public final class LeaderWarmUp {
  private static final Logger LOG = LoggerFactory.getLogger(LeaderWarmUp.class);

  /** Later runs meet the cluster's present size and backups, and keep the code compiled. */
  private static final Backoff RUN_BACKOFF =
      new Backoff(Duration.ofSeconds(5), Duration.ofSeconds(60));

  private static final int RECOVERIES_PER_RUN = 3;
  private static final int MAX_TASKS_PER_WORKER = 50;

  private final CoordinatorConfig config;
  private final NodeEnvironment environment;
  private final JobDeployment deployment;
  private final Supplier<ClusterMetadata> metadataSupplier;

  public LeaderWarmUp(
      CoordinatorConfig config,
      NodeEnvironment environment,
      JobDeployment deployment,
      Supplier<ClusterMetadata> metadataSupplier) {
    this.config = config;
    this.environment = environment;
    this.deployment = deployment;
    this.metadataSupplier = metadataSupplier;
  }

  /** Repeats {@link #runRecovery} for the life of the node, but not during a start or recovery. */
  public void start(Scheduler scheduler) {
    scheduleRun(scheduler, 0, false);
  }

  /** Returns the private state after the loss of the last worker in {@code metadata}. */
  public ClusterMetadata runRecovery(ClusterMetadata metadata) throws IOException {
    var isolated = new IsolatedEnvironment(environment.getClock().getWallMillis());
    var stateMachine = new MetadataStateMachine(metadata);
    long term = metadata.getTerm() + 1;
    var log = new PrivateLog(stateMachine, term, isolated);
    var coordinator =
        new Coordinator(
            config,
            isolated,
            new LoadedJobs(deployment),
            stateMachine,
            log,
            log,
            Map.of(),
            (_, _) -> new IdleService());
    coordinator.start();

    List<WorkerAssignment> members = metadata.getAttempt().getAssignment().getWorkersList();
    List<SyntheticWorker> survivors = new ArrayList<>();
    for (WorkerAssignment member : members.subList(0, members.size() - 1)) {
      var survivor = new SyntheticWorker(isolated::acceptConnection);
      survivor.sendHello(member.getWorker(), metadata.getJob().getFingerprint());
      survivors.add(survivor);
    }
    coordinator.onLeadershipAcquired(term);
    int maxTaskCount = MAX_TASKS_PER_WORKER * (members.size() + 1);
    isolated.runTasks(maxTaskCount);
    // The first reports name the loss, and the second ones the end of the recovery.
    for (int sequence = 1; sequence <= 2; sequence++) {
      WorkerReport report =
          WorkerReport.newBuilder()
              .setSequence(sequence)
              .setAttempt(stateMachine.getMetadata().getAttempt().getNumber())
              .setEpoch(MetadataQueries.getEpoch(stateMachine.getMetadata()).value())
              .setPhase(WorkerPhase.WORKER_PHASE_CAUGHT_UP)
              .setLeaseHeld(true)
              .addDeadIncarnations(members.getLast().getWorker().getIncarnation())
              .build();
      for (SyntheticWorker survivor : survivors) {
        survivor.sendReport(report);
      }
      isolated.runTasks(maxTaskCount);
    }
    return stateMachine.getMetadata();
  }

  private void scheduleRun(Scheduler scheduler, int runCount, boolean wasServing) {
    scheduler.schedule(
        wasServing ? RUN_BACKOFF.getDelay(runCount + 1) : Duration.ofSeconds(1),
        () -> {
          ClusterMetadata metadata = metadataSupplier.get();
          boolean isServing =
              MetadataQueries.isServing(metadata)
                  && metadata.getAttempt().getAssignment().getWorkersCount() > 1;
          if (!isServing || !wasServing) {
            scheduleRun(scheduler, runCount, isServing);
            return;
          }
          environment.callBlocking(
              () -> {
                for (int index = 0; index < RECOVERIES_PER_RUN; index++) {
                  var _ = runRecovery(metadata);
                }
                return metadata;
              },
              scheduler,
              _ -> scheduleRun(scheduler, runCount + 1, true),
              failure -> LOG.warn("The warm-up failed, so a recovery may take longer", failure));
        });
  }

  /** Publishes no output. */
  private static final class IdleService implements LeaderService {
    @Override
    public void advance(ClusterMetadata metadata) {}

    @Override
    public List<WaitReason> getWaitReasons() {
      return List.of();
    }

    @Override
    public void close() {}
  }
}
