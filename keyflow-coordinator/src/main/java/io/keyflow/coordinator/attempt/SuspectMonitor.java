package io.keyflow.coordinator.attempt;

import io.keyflow.coordinator.health.EvictionTable;
import io.keyflow.coordinator.health.EvictionTable.Evidence;
import io.keyflow.coordinator.health.EvictionTable.Replacement;
import io.keyflow.coordinator.health.FollowerViews;
import io.keyflow.coordinator.leader.LeaderContext;
import io.keyflow.coordinator.liveness.LivenessState;
import io.keyflow.coordinator.liveness.WorkerLiveness;
import io.keyflow.coordinator.membership.Membership;
import io.keyflow.coordinator.membership.WorkerSession;
import io.keyflow.coordinator.metadata.MetadataQueries;
import io.keyflow.coordinator.metadata.ReplicaIndex;
import io.keyflow.coordinator.source.SplitDiscovery;
import io.keyflow.protocol.control.WaitCondition;
import io.keyflow.protocol.id.AttemptId;
import java.time.Duration;
import java.util.List;
import java.util.function.BooleanSupplier;

/** Gathers the facts about silent members for the {@link EvictionTable}, on the control thread. */
final class SuspectMonitor {
  private static final Duration JOB_WARM_UP_DURATION = Duration.ofSeconds(30);
  private static final Duration MEMBER_COUNT_WINDOW = Duration.ofSeconds(60);
  private static final Duration SOURCE_CHECK_INTERVAL = Duration.ofMillis(200);
  private static final Duration MAX_SOURCE_CHECK_AGE = Duration.ofMillis(1200);

  private final LeaderContext context;
  private final Membership membership;
  private final FollowerViews followerViews;
  private final List<SplitDiscovery> discoveries;
  private final EvictionTable table;
  private long majoritySilenceNanos = Long.MIN_VALUE / 2;
  private long wideFaultNanos = Long.MIN_VALUE / 2;
  private int peakMemberCount;
  private long peakNanos;
  private long jobStartNanos;
  private AttemptId jobStartAttempt = AttemptId.NONE;

  SuspectMonitor(
      LeaderContext context,
      Membership membership,
      FollowerViews followerViews,
      List<SplitDiscovery> discoveries) {
    this.context = context;
    this.membership = membership;
    this.followerViews = followerViews;
    this.discoveries = discoveries;
    this.table = new EvictionTable(context.getConfig().recovery());
  }

  /** Records that the next attempt starts the job on workers none of which is running it. */
  void expectJobStart() {
    jobStartNanos = context.getNowNanos();
    jobStartAttempt = MetadataQueries.getNextAttempt(context.getMetadata());
    peakMemberCount = 0;
  }

  boolean isJobStarting() {
    return context.getAttemptNumber().equals(jobStartAttempt)
        && !MetadataQueries.isServing(context.getMetadata());
  }

  /** Omits ended processes, and members that new workers with other addresses have replaced. */
  boolean isMajoritySilent() {
    List<WorkerSession> members = membership.getMembers();
    return 2 * membership.getSuspects().stream().filter(suspect -> !hasEnded(suspect)).count()
            > members.size()
        && !(2 * membership.getStandbys().size() > members.size()
            && members.stream()
                .allMatch(
                    member ->
                        member.getReport().getSequence() == 0
                            && member.getLiveness().getState().isFailed()
                            && followerViews.isSilentForMajority(member)));
  }

  /** Call it in every step that has suspects. {@code canPromote} refers to an attempt now. */
  boolean isEvictionDue(BooleanSupplier canPromote) {
    long nowNanos = context.getNowNanos();
    int memberCount = membership.getMembers().size();
    if (memberCount >= peakMemberCount || nowNanos - peakNanos > MEMBER_COUNT_WINDOW.toNanos()) {
      peakMemberCount = memberCount;
      peakNanos = nowNanos;
    }
    List<WorkerSession> paused =
        membership.getSuspects().stream()
            .filter(worker -> worker.getLiveness().isPaused())
            .toList();
    boolean isMajoritySilent = isMajoritySilent();
    majoritySilenceNanos = isMajoritySilent ? nowNanos : majoritySilenceNanos;
    wideFaultNanos = isFaultWide(paused, isMajoritySilent) ? nowNanos : wideFaultNanos;
    if (membership.getSuspects().isEmpty()
        || (!isMajoritySilent
            && membership.getMembers().stream()
                .anyMatch(member -> !member.isConnected() && !member.isSuspected()))) {
      return false; // A new leader does not know yet whether this member has survived.
    }
    List<EvictionTable.Suspect> suspects =
        membership.getSuspects().stream()
            .map(suspect -> describeSuspect(suspect, nowNanos))
            .toList();
    // A plan takes time, and decides nothing before the first timeout.
    boolean needsStore =
        suspects.stream()
                .anyMatch(suspect -> suspect.hasTimedOut() || suspect.evidence() == Evidence.ENDED)
            && !canPromote.getAsBoolean();
    Duration delay =
        table.computeEvictionDelay(
            suspects,
            new EvictionTable.Situation(
                isJobStarting(),
                ReplicaIndex.isCurrent(context.getMetadata()),
                needsStore ? checkFallback(paused) : Replacement.BACKUPS,
                2 * memberCount < peakMemberCount,
                Duration.ofNanos(nowNanos - majoritySilenceNanos),
                Duration.ofNanos(nowNanos - wideFaultNanos)));
    return context.getLoop().hasElapsed(nowNanos, delay);
  }

  private EvictionTable.Suspect describeSuspect(WorkerSession suspect, long nowNanos) {
    WorkerLiveness liveness = suspect.getLiveness();
    Evidence evidence = hasEnded(suspect) ? Evidence.ENDED : Evidence.UNANSWERED;
    if (evidence != Evidence.ENDED && liveness.isPaused()) {
      boolean isStarved = membership.isMachineStarved(suspect) || isAwaitingFirstBackups();
      evidence = isStarved && !liveness.isControlStuck() ? Evidence.STARVED : Evidence.PAUSED;
      if (liveness.getState().isFailed()) {
        liveness.repeatProbeIfDue(nowNanos);
      }
    }
    return new EvictionTable.Suspect(
        evidence,
        followerViews.isSilentForMajority(suspect),
        liveness.getState().isFailed(),
        Duration.ofNanos(nowNanos - suspect.getSilenceStartNanos()));
  }

  /** A pause is wide if it has all members, or over two and a tenth and not just one machine. */
  private boolean isFaultWide(List<WorkerSession> paused, boolean isMajoritySilent) {
    int memberCount = membership.getMembers().size();
    boolean isOneMachine =
        2 * paused.size() <= memberCount && WorkerSession.countMachines(paused) == 1;
    return (paused.size() > Math.min(memberCount - 1, Math.max(2, memberCount / 10))
            && !isOneMachine)
        || (isMajoritySilent
            && paused.stream().filter(WorkerSession::isConnected).count()
                < membership.getSuspects().size());
  }

  /**
   * The paused workers may be the only readers, and a dependency that hangs reports no error. So
   * only a reply from after the start of the pause excludes a failure.
   */
  private Replacement checkFallback(List<WorkerSession> paused) {
    long startNanos =
        paused.stream()
            .mapToLong(WorkerSession::getSilenceStartNanos)
            .reduce(context.getNowNanos(), Math::min);
    Duration checkDelay = table.getPauseTimeout(Replacement.STORE).minus(MAX_SOURCE_CHECK_AGE);
    if (context.getLoop().hasElapsed(startNanos, checkDelay)) {
      discoveries.forEach(discovery -> discovery.scheduleDiscovery(SOURCE_CHECK_INTERVAL));
    }
    boolean canFallBack =
        context.hasReachedStoreSince(
                startNanos + context.getConfig().recovery().suspicionTimeout().toNanos())
            && discoveries.stream()
                .allMatch(discovery -> discovery.hasFoundInputWithin(MAX_SOURCE_CHECK_AGE))
            && membership.getMembers().stream()
                .filter(member -> membership.getAssignment(member).getSplitsCount() > 0)
                .noneMatch(
                    member ->
                        member.isWaitingFor(WaitCondition.Kind.KIND_SOURCE_UNAVAILABLE)
                            || member.isWaitingFor(WaitCondition.Kind.KIND_SOURCE_DATA_LOST));
    return canFallBack ? Replacement.STORE : Replacement.NONE;
  }

  /** One coordinator's refused connection could be its own firewall's, so it needs a majority. */
  private boolean hasEnded(WorkerSession suspect) {
    return suspect.getTerminationEvidence().isPresent()
        || (suspect.getLiveness().getState() == LivenessState.EXITED
            && followerViews.isSilentForMajority(suspect));
  }

  /** Cold workers stall before they have reported it, and an eviction would need the store. */
  private boolean isAwaitingFirstBackups() {
    return context.getConfig().checkpoint().backups()
        && context.getAttemptNumber().equals(jobStartAttempt)
        && !context.getLoop().hasElapsed(jobStartNanos, JOB_WARM_UP_DURATION)
        && !ReplicaIndex.isCurrent(context.getMetadata());
  }
}
