package io.keyflow.coordinator.attempt;

import io.keyflow.coordinator.leader.LeaderContext;
import io.keyflow.coordinator.membership.Membership;
import io.keyflow.coordinator.membership.WorkerSession;
import io.keyflow.coordinator.source.SplitDiscovery;
import io.keyflow.protocol.control.WaitCondition;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.function.BooleanSupplier;

/**
 * Ends the prolonged wait for a few paused members early enough that their keys are answered again
 * within 5 s (S3). An eviction can stall further workers, so these are rate-limited, and a
 * widespread pause keeps {@code recovery.majority-eviction-timeout} (L6).
 *
 * <p>Thread ownership: the control thread.
 */
final class PauseTimeouts {
  /** On a starved machine, shorter stalls extend the silence before and after a stall of 4 s. */
  private static final Duration PROMOTION_TIMEOUT = Duration.ofMillis(4500);

  /** Leaves time for a restore from the store. */
  private static final Duration FALLBACK_TIMEOUT = Duration.ofMillis(3200);

  /** A fault begins up to one heartbeat after the silence, so an earlier reply proves nothing. */
  private static final Duration STORE_CHECK_DELAY = Duration.ofMillis(500);

  private static final Duration SOURCE_CHECK_DELAY = Duration.ofSeconds(2);
  private static final Duration SOURCE_CHECK_INTERVAL = Duration.ofMillis(200);
  private static final Duration MAX_SOURCE_CHECK_AGE = FALLBACK_TIMEOUT.minus(SOURCE_CHECK_DELAY);

  private static final int MIN_PAUSED_LIMIT = 2;
  private static final int MEMBERS_PER_PAUSED_MEMBER = 10;
  private static final Duration RATE_WINDOW = Duration.ofSeconds(60);
  private static final int MAX_EVICTION_COUNT_PER_WINDOW = 2;

  private record Eviction(long timeNanos, int previousMemberCount) {}

  private final LeaderContext context;
  private final Membership membership;
  private final List<SplitDiscovery> discoveries;
  private final BooleanSupplier canPromoteBackups;
  private final Deque<Eviction> evictions = new ArrayDeque<>();
  private long lastWidePauseNanos = Long.MIN_VALUE;
  private long lastNetworkFaultNanos = Long.MIN_VALUE;
  private boolean hasTimedOutInStep;

  /** {@code canPromoteBackups} tells whether an attempt without the suspects needs no store. */
  PauseTimeouts(
      LeaderContext context,
      Membership membership,
      List<SplitDiscovery> discoveries,
      BooleanSupplier canPromoteBackups) {
    this.context = context;
    this.membership = membership;
    this.discoveries = discoveries;
    this.canPromoteBackups = canPromoteBackups;
  }

  /** Call it in every step that has suspects, before {@link #hasTimedOut}. */
  void observeSuspects(boolean isMajoritySilent) {
    hasTimedOutInStep = false;
    List<WorkerSession> paused =
        membership.getSuspects().stream().filter(PauseTimeouts::isPaused).toList();
    int memberCount = membership.getMembers().size();
    boolean isOneMachine =
        2 * paused.size() <= memberCount
            && paused.stream().map(worker -> worker.getDescriptor().getMachine()).distinct().count()
                == 1;
    int maxPausedCount =
        Math.min(
            memberCount - 1, Math.max(MIN_PAUSED_LIMIT, memberCount / MEMBERS_PER_PAUSED_MEMBER));
    if (paused.size() > maxPausedCount && !isOneMachine) {
      lastWidePauseNanos = context.getNowNanos();
    }
    if (isMajoritySilent && paused.size() < membership.getSuspects().size()) {
      lastNetworkFaultNanos = context.getNowNanos();
    }
  }

  boolean hasTimedOut(WorkerSession suspect) {
    // A cascade shrinks the cluster, so an eviction counts only until its workers are replaced.
    evictions.removeIf(
        eviction ->
            hasElapsed(eviction.timeNanos(), RATE_WINDOW)
                || membership.getMembers().size() >= eviction.previousMemberCount());
    long startNanos = Math.max(suspect.getSilenceStartNanos(), lastWidePauseNanos);
    if (isPaused(suspect)
        && hasElapsed(startNanos, SOURCE_CHECK_DELAY)
        && !canPromoteBackups.getAsBoolean()) {
      // The paused workers may be the only readers, and cannot report a source failure.
      discoveries.forEach(discovery -> discovery.scheduleDiscovery(SOURCE_CHECK_INTERVAL));
    }
    boolean hasTimedOut =
        isPaused(suspect)
            && suspect.getLiveness().getState().isFailed()
            && evictions.size() < MAX_EVICTION_COUNT_PER_WINDOW
            && hasElapsed(lastNetworkFaultNanos, context.getConfig().recovery().evictionTimeout())
            && hasElapsed(startNanos, FALLBACK_TIMEOUT)
            && (canPromoteBackups.getAsBoolean()
                ? hasElapsed(startNanos, PROMOTION_TIMEOUT)
                : context.hasReachedStoreSince(startNanos + STORE_CHECK_DELAY.toNanos())
                    && !hasSourceFailure());
    hasTimedOutInStep |= hasTimedOut;
    return hasTimedOut;
  }

  /** Records that this step proposes an attempt without the suspects. */
  void recordEviction() {
    if (hasTimedOutInStep) {
      evictions.add(new Eviction(context.getNowNanos(), membership.getMembers().size()));
    }
  }

  /**
   * A fallback would refuse all keys until it can replay the input (R2). A source that hangs
   * reports no error, so only a recent reply excludes a failure.
   */
  private boolean hasSourceFailure() {
    return discoveries.stream()
            .anyMatch(discovery -> !discovery.hasFoundInputWithin(MAX_SOURCE_CHECK_AGE))
        || membership.getMembers().stream()
            .filter(member -> membership.getAssignment(member).getSplitsCount() > 0)
            .flatMap(member -> member.getAttemptReport().getWaitConditionsList().stream())
            .map(WaitCondition::getKind)
            .anyMatch(
                kind ->
                    kind == WaitCondition.Kind.KIND_SOURCE_UNAVAILABLE
                        || kind == WaitCondition.Kind.KIND_SOURCE_DATA_LOST);
  }

  private boolean hasElapsed(long startNanos, Duration duration) {
    return context.getLoop().hasElapsed(startNanos, duration);
  }

  private static boolean isPaused(WorkerSession suspect) {
    return suspect.isConnected() && suspect.getLiveness().isPaused();
  }
}
