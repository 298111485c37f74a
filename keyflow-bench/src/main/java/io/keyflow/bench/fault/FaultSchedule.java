package io.keyflow.bench.fault;

import io.keyflow.bench.cluster.AdminView;
import io.keyflow.bench.load.LoadClock;
import io.keyflow.coordinator.status.CheckpointStatus;
import io.keyflow.runtime.config.CheckpointConfig;
import java.time.Duration;
import java.util.EnumSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.random.RandomGenerator;

/**
 * Chooses the time of each fault of a run. A machine is lost at a uniformly random point of the
 * checkpoint interval. The second such fault of each kind instead comes just before a durable
 * checkpoint completes, and so does the next one if that checkpoint completed first. Confined to
 * one thread.
 */
public final class FaultSchedule {
  /** The time from a snapshot's start to a fault that has no random time. */
  public static final Duration DEFAULT_DELAY = Duration.ofSeconds(9);

  /** Leaves time to select the fault's targets. */
  private static final long LEAD_MILLIS = 200;

  private static final int RECENT_CHECKPOINT_COUNT = 3;
  private static final double COMPLETION_FRACTION = 0.85;

  /**
   * The planned time of a fault.
   *
   * @param checkpointId the checkpoint whose completion the fault should just precede, or 0
   */
  public record Plan(FaultKind kind, long timeMillis, long checkpointId) {}

  private final AdminView admin;
  private final RandomGenerator random;
  private final CheckpointConfig config;
  private final Optional<Duration> fixedDelay;
  private final Set<FaultKind> injectedKinds = EnumSet.noneOf(FaultKind.class);
  private final Set<FaultKind> kindsBeforeCompletion = EnumSet.noneOf(FaultKind.class);

  public FaultSchedule(
      AdminView admin,
      RandomGenerator random,
      CheckpointConfig config,
      Optional<Duration> fixedDelay) {
    this.admin = admin;
    this.random = random;
    this.config = config;
    this.fixedDelay = fixedDelay;
  }

  /** Plans the next fault, and returns shortly before its time. */
  public Plan waitUntilNearFault(FaultKind kind) throws InterruptedException {
    Plan plan = planFault(kind);
    LoadClock.sleepUntil(plan.timeMillis() - LEAD_MILLIS);
    return plan;
  }

  /** Notes whether a fault at {@code faultMillis} preceded the completion that it aimed at. */
  public void confirmPlacement(Plan plan, long faultMillis) {
    if (plan.checkpointId() > 0
        && listCompletedCheckpoints().stream()
            .filter(checkpoint -> checkpoint.id() == plan.checkpointId())
            .allMatch(
                checkpoint -> checkpoint.triggerTimeMs() + checkpoint.durationMs() > faultMillis)) {
      kindsBeforeCompletion.add(plan.kind());
    }
  }

  private Plan planFault(FaultKind kind) {
    if (fixedDelay.isPresent() || !kind.losesMachine()) {
      return new Plan(kind, planTimeAfterSnapshot(fixedDelay.orElse(DEFAULT_DELAY)), 0);
    }
    if (injectedKinds.add(kind) || kindsBeforeCompletion.contains(kind)) {
      long delayMillis = LEAD_MILLIS + random.nextLong(config.interval().toMillis());
      return new Plan(kind, LoadClock.getMillis() + delayMillis, 0);
    }
    long minDurationMillis =
        listCompletedCheckpoints().reversed().stream()
            .limit(RECENT_CHECKPOINT_COUNT)
            .mapToLong(CheckpointStatus::durationMs)
            .min()
            .orElse(0);
    long delayMillis = (long) (COMPLETION_FRACTION * minDurationMillis);
    CheckpointStatus checkpoint = admin.waitForCheckpointTrigger();
    if (findCompactedSnapshot().isPresent()) {
      // An entry of the checkpoint log completes before a poll sees it, so aim at the next one.
      kindsBeforeCompletion.add(kind);
      return new Plan(
          kind, checkpoint.triggerTimeMs() + config.saveInterval().toMillis() + delayMillis, 0);
    }
    return new Plan(kind, checkpoint.triggerTimeMs() + delayMillis, checkpoint.id());
  }

  private long planTimeAfterSnapshot(Duration delay) {
    Optional<CheckpointStatus> snapshot = findCompactedSnapshot();
    if (snapshot.isEmpty()) {
      return admin.waitForCheckpointTrigger().triggerTimeMs() + delay.toMillis();
    }
    // A snapshot beside an entry is listed only once it has completed.
    long timeMillis = snapshot.get().triggerTimeMs() + delay.toMillis();
    long intervalMillis = config.interval().toMillis();
    long missingMillis = Math.max(0, LoadClock.getMillis() + LEAD_MILLIS - timeMillis);
    return timeMillis + Math.ceilDiv(missingMillis, intervalMillis) * intervalMillis;
  }

  /** Returns the latest snapshot, unless the cluster has no checkpoint log or predates it. */
  private Optional<CheckpointStatus> findCompactedSnapshot() {
    return listCompletedCheckpoints().reversed().stream()
        .filter(checkpoint -> config.isLogEnabled() && checkpoint.snapshot())
        .findFirst();
  }

  private List<CheckpointStatus> listCompletedCheckpoints() {
    return admin.waitForCheckpoints().stream()
        .filter(checkpoint -> checkpoint.status() == CheckpointStatus.Outcome.COMPLETED)
        .toList();
  }
}
