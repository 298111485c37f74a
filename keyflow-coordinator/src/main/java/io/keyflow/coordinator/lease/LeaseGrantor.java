package io.keyflow.coordinator.lease;

import io.keyflow.coordinator.metadata.MetadataQueries;
import io.keyflow.protocol.CoordinatorConfigurations;
import io.keyflow.protocol.control.CoordinatorMessage;
import io.keyflow.protocol.control.HeartbeatReceipt;
import io.keyflow.protocol.control.LeaseGrant;
import io.keyflow.protocol.control.LeaseRequest;
import io.keyflow.protocol.coordinators.CoordinatorConfiguration;
import io.keyflow.protocol.metadata.ClusterMetadata;
import io.keyflow.runtime.Clock;
import io.keyflow.runtime.Scheduler;
import io.keyflow.runtime.config.LeaseConfig;
import java.time.Duration;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * One coordinator's share of the workers' leases. It depends on neither the leader nor a log write:
 *
 * <pre>
 * CATCHING_UP → STARTING  the log has every entry that was committed before this start (C6)
 * STARTING    → GRANTING  a grant that an earlier process made just before this start has expired
 * GRANTING    → FENCING   this coordinator applies a new attempt
 * FENCING     → GRANTING  each of its grants has expired, is released or has a dead holder
 * </pre>
 *
 * Two majorities share a coordinator, so two attempts never have a lease at the same time (L3).
 * Each grant names the voters of the applied configuration, and only their grants count (L8). A
 * member without a vote grants too, and a removed one does not. {@code models/quorum-lease.pml} and
 * {@code models/lease-membership.pml} check these rules.
 *
 * <p>Thread ownership: the liveness thread, which does no other work. Any thread may call {@link
 * #hasStarted} and {@link #getConfigurationId}.
 *
 * <p>Invariant: after STARTING, every grant that a worker can still use is for {@code
 * grantedAttempt}, which never decreases, and is in {@code expiriesByIncarnation}.
 */
public final class LeaseGrantor {
  private static final Duration CATCH_UP_CHECK_INTERVAL = Duration.ofMillis(20);

  static final CoordinatorMessage HEARTBEAT_RECEIPT =
      CoordinatorMessage.newBuilder()
          .setHeartbeatReceipt(HeartbeatReceipt.getDefaultInstance())
          .build();

  private enum State {
    CATCHING_UP,
    STARTING,
    FENCING,
    GRANTING
  }

  /**
   * This coordinator's copy of the log.
   *
   * @param isCaughtUp whether {@code metadata} now includes every entry committed before this start
   * @param memberName returns empty text for an empty disk, until {@code isCaughtUp} is true
   */
  public record LogView(
      Supplier<ClusterMetadata> metadata,
      BooleanSupplier isCaughtUp,
      Supplier<String> memberName) {}

  private record Request(
      long incarnation,
      long attempt,
      long sequence,
      long durationNanos,
      long receiptNanos,
      Consumer<CoordinatorMessage> replySender) {}

  private final LeaseConfig config;
  private final Clock clock;
  private final Scheduler scheduler;
  private final LogView log;
  private final long startNanos;
  private final Map<Long, Long> expiriesByIncarnation = new LinkedHashMap<>();

  /** The latest request of each session, unless it has been granted. */
  private final Map<HeartbeatSession, Request> pendingRequests = new LinkedHashMap<>();

  private volatile State state = State.CATCHING_UP;
  private Scheduler.Cancellable timer = () -> {};
  private ClusterMetadata metadata = ClusterMetadata.getDefaultInstance();
  private Set<Long> members = Set.of();
  private long startupEndNanos;
  private long grantedAttempt;
  private boolean isMember;
  private boolean isReplaced;
  private List<String> voterNames = List.of();
  private volatile long configurationId;

  /** The previous process of this coordinator must have ended. */
  public LeaseGrantor(LeaseConfig config, Clock clock, Scheduler scheduler, LogView log) {
    this.config = config;
    this.clock = clock;
    this.scheduler = scheduler;
    this.log = log;
    this.startNanos = clock.getElapsedNanos();
  }

  /** Returns whether the wait after this coordinator's start is over. */
  public boolean hasStarted() {
    return state == State.FENCING || state == State.GRANTING;
  }

  /** Returns an ID below which this process will name no configuration in a grant. */
  public long getConfigurationId() {
    return configurationId;
  }

  boolean isFencing() {
    return state == State.FENCING;
  }

  /** Reads the log's state. Call it once at start-up, and after each change. */
  public void applyMetadata() {
    if (state == State.CATCHING_UP) {
      if (!log.isCaughtUp().getAsBoolean()) {
        restartTimer(CATCH_UP_CHECK_INTERVAL, this::applyMetadata);
        return;
      }
      startupEndNanos =
          computeExpiryNanos(startNanos, log.metadata().get().getMaxLeaseDurationNanos());
      state = State.STARTING;
    }
    ClusterMetadata previous = metadata;
    metadata = log.metadata().get();
    boolean haveMembersChanged =
        !metadata.getAttempt().equals(previous.getAttempt())
            || !metadata.getHandoff().equals(previous.getHandoff())
            || !metadata.getRetainedWorkersList().equals(previous.getRetainedWorkersList());
    if (haveMembersChanged) {
      members = MetadataQueries.getLeaseHolders(metadata);
      expiriesByIncarnation.values().removeIf(expiry -> expiry <= clock.getElapsedNanos());
    }
    boolean haveCoordinatorsChanged =
        metadata.getCoordinators().getVersion() != previous.getCoordinators().getVersion();
    if (haveCoordinatorsChanged) {
      applyConfiguration(metadata.getCoordinators());
    }
    if (state != State.GRANTING) {
      endWaitIfDue();
    } else if (metadata.getAttempt().getNumber() != grantedAttempt) {
      state = State.FENCING;
      endWaitIfDue();
    } else if (haveMembersChanged || haveCoordinatorsChanged) {
      grantPendingRequests();
    }
  }

  /** Withholds all grants while another cluster has taken the store over (C8). */
  public void setReplaced(boolean isReplaced) {
    this.isReplaced = isReplaced;
    grantPendingRequests();
  }

  private void applyConfiguration(CoordinatorConfiguration configuration) {
    isMember =
        CoordinatorConfigurations.findMember(configuration, log.memberName().get()).isPresent();
    voterNames = CoordinatorConfigurations.listVoterNames(configuration);
    configurationId = configuration.getId();
  }

  /** Applies the releases in {@code heartbeat}, and replies with a grant or else a receipt. */
  void handleHeartbeat(
      HeartbeatSession session, LeaseRequest heartbeat, Consumer<CoordinatorMessage> replySender) {
    long incarnation = session.incarnation;
    pendingRequests.remove(session);
    heartbeat.getDeadIncarnationsList().forEach(expiriesByIncarnation::remove);
    releaseGrant(incarnation, heartbeat.getAttempt());
    var request =
        new Request(
            incarnation,
            heartbeat.getAttempt(),
            heartbeat.getSequence(),
            config.selectDurationNanos(heartbeat.getRenewalGapNanos()),
            clock.getElapsedNanos(),
            replySender);
    if (!grantIfAllowed(request)) {
      pendingRequests.put(session, request);
      replySender.accept(
          CoordinatorMessage.newBuilder()
              .setHeartbeatReceipt(
                  HeartbeatReceipt.newBuilder().setClockReading(createClockReading(request)))
              .build());
    }
  }

  /** Ends the worker's grant if that is for an attempt below {@code enteredAttempt} (L2). */
  private void releaseGrant(long incarnation, long enteredAttempt) {
    if (enteredAttempt > grantedAttempt) {
      expiriesByIncarnation.remove(incarnation);
    }
    if (state == State.FENCING) {
      endWaitIfDue();
    }
  }

  /** Forgets the request of a closed session. The worker's grant remains (L3). */
  void removeRequest(HeartbeatSession session) {
    pendingRequests.remove(session);
  }

  private void endWaitIfDue() {
    Optional<Duration> delay = findDelay();
    if (delay.isPresent()) {
      restartTimer(delay.get(), this::endWaitIfDue);
      return;
    }
    timer.cancel();
    state = State.GRANTING;
    grantedAttempt = metadata.getAttempt().getNumber();
    grantPendingRequests();
  }

  /** Returns the time until some outstanding grant expires, or empty if there is none. */
  private Optional<Duration> findDelay() {
    long nowNanos = clock.getElapsedNanos();
    if (nowNanos < startupEndNanos) {
      return Optional.of(Duration.ofNanos(startupEndNanos - nowNanos));
    }
    for (Iterator<Long> expiries = expiriesByIncarnation.values().iterator();
        expiries.hasNext(); ) {
      long expiryNanos = expiries.next();
      if (nowNanos < expiryNanos) {
        return Optional.of(Duration.ofNanos(expiryNanos - nowNanos));
      }
      expiries.remove();
    }
    return Optional.empty();
  }

  private void grantPendingRequests() {
    pendingRequests.values().removeIf(this::grantIfAllowed);
  }

  private boolean grantIfAllowed(Request request) {
    if (state != State.GRANTING
        || !isMember
        || isReplaced
        || request.attempt() != grantedAttempt
        || !members.contains(request.incarnation())) {
      return false;
    }
    // The next process of this coordinator knows only the logged limit.
    long durationNanos = Math.min(request.durationNanos(), metadata.getMaxLeaseDurationNanos());
    expiriesByIncarnation.merge(
        request.incarnation(),
        computeExpiryNanos(request.receiptNanos(), durationNanos),
        Math::max);
    request
        .replySender()
        .accept(
            CoordinatorMessage.newBuilder()
                .setLeaseGrant(
                    createClockReading(request)
                        .setDurationNanos(durationNanos)
                        .setIncarnation(request.incarnation())
                        .setAttempt(request.attempt())
                        .setConfigurationId(configurationId)
                        .addAllVoterNames(voterNames))
                .build());
    return true;
  }

  private LeaseGrant.Builder createClockReading(Request request) {
    return LeaseGrant.newBuilder()
        .setHeartbeatSequence(request.sequence())
        .setCoordinatorName(log.memberName().get())
        .setUptimeNanos(request.receiptNanos() - startNanos)
        .setProcessId(startNanos)
        .setWallMillis(
            clock.getWallMillis()
                - TimeUnit.NANOSECONDS.toMillis(clock.getElapsedNanos() - request.receiptNanos()));
  }

  private long computeExpiryNanos(long fromNanos, long durationNanos) {
    return fromNanos + config.addDriftMargin(Duration.ofNanos(durationNanos)).toNanos();
  }

  private void restartTimer(Duration delay, Runnable task) {
    timer.cancel();
    timer = scheduler.schedule(delay, task);
  }
}
