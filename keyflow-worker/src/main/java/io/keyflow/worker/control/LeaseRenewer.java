package io.keyflow.worker.control;

import io.keyflow.protocol.control.CoordinatorMessage;
import io.keyflow.protocol.control.DatagramSession;
import io.keyflow.protocol.control.LeaseGrant;
import io.keyflow.protocol.control.LeaseRequest;
import io.keyflow.protocol.control.WorkerPhase;
import io.keyflow.protocol.control.WorkerReport;
import io.keyflow.runtime.Clock;
import io.keyflow.runtime.NodeEnvironment;
import io.keyflow.runtime.Scheduler;
import io.keyflow.runtime.StallWatchdog;
import io.keyflow.runtime.transport.DatagramAuthenticator;
import io.keyflow.runtime.transport.DatagramTransport;
import io.keyflow.worker.lease.OwnershipLease;
import io.keyflow.worker.serving.ServingState;
import io.micrometer.core.instrument.Gauge;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/**
 * Sends the heartbeats to every coordinator and applies their grants (S1). With a lease that is far
 * from its end, the thread wakes once per heartbeat, and reads the previous one's grants then.
 *
 * <p>Thread ownership: the liveness thread, which does nothing else. Any thread may call the
 * methods that are not private, and none of them blocks.
 *
 * <p>Invariant: a heartbeat names an attempt only after all earlier leases are released (L2).
 */
final class LeaseRenewer {
  /** With fewer renewal intervals left in the lease, each grant is read when it arrives. */
  private static final int EAGER_READ_INTERVAL_COUNT = 3;

  /**
   * With fewer left, unanswered heartbeats are repeated, to use the first moment after an outage.
   */
  private static final int RETRY_INTERVAL_COUNT = 2;

  private static final int RETRIES_PER_INTERVAL = 10;

  /** Keeps a heartbeat within one datagram. The leases of further dead workers expire. */
  private static final int MAX_DEAD_INCARNATION_COUNT = 128;

  private final Clock clock;
  private final DatagramTransport transport;
  private final Scheduler scheduler;
  private final long incarnation;
  private final Duration interval;
  private final OwnershipLease lease;
  private final ServingState serving;
  private final LeaseEvents events;
  private final StallWatchdog controlWatchdog;
  private final List<HeartbeatRoute> routes = new ArrayList<>();
  private volatile List<Long> deadIncarnations = List.of();
  private volatile boolean needsLease;
  private volatile boolean areDatagramsBlocked;
  private Scheduler.Cancellable retryTimer = () -> {};

  private long previousDeadlineNanos;
  private long eagerReadEndNanos;

  LeaseRenewer(
      NodeEnvironment environment,
      ControlSettings settings,
      OwnershipLease lease,
      ServingState serving,
      Runnable acquisitionListener) {
    this.clock = environment.getClock();
    this.transport = environment.createDatagramTransport("liveness");
    this.scheduler = transport.getScheduler();
    this.incarnation = settings.descriptor().getIncarnation();
    this.interval = settings.lease().renewalInterval();
    this.lease = lease;
    lease.startClockSynchronization();
    this.serving = serving;
    this.events = new LeaseEvents(environment, acquisitionListener);
    this.controlWatchdog = new StallWatchdog(clock, interval);
    Gauge.builder("keyflow.worker.heartbeat.fallback", () -> areDatagramsBlocked ? 1 : 0)
        .description("1 while a coordinator answers heartbeats over TCP but not over UDP")
        .register(environment.getMeterRegistry());
  }

  /** {@code intervalListener} runs on the liveness thread before each periodic heartbeat. */
  void startRenewals(Runnable intervalListener) {
    transport.bindPort(0);
    scheduler.scheduleRepeatedly(
        interval,
        () -> {
          intervalListener.run();
          sendPeriodicHeartbeat();
        });
  }

  void addRoute(HeartbeatRoute route) {
    scheduler.execute(() -> routes.add(route));
  }

  void removeRoute(HeartbeatRoute route) {
    scheduler.execute(() -> routes.remove(route));
  }

  void startSession(HeartbeatRoute route, InetSocketAddress address, DatagramSession session) {
    // The first call loads the cryptographic provider, which must not delay a heartbeat.
    var authenticator = new DatagramAuthenticator(session, DatagramAuthenticator.Role.WORKER);
    scheduler.execute(
        () -> {
          route.startSession(address, session.getId(), authenticator);
          sendHeartbeat();
        });
  }

  /** Handles a grant or a receipt that has arrived on the route's connection. */
  void submitReply(HeartbeatRoute route, CoordinatorMessage reply) {
    scheduler.execute(
        () -> {
          route.recordFallbackReply();
          applyReply(reply);
        });
  }

  /** Supplies the fields of the lease's events. Call it on the control thread. */
  void publishProgress(AttemptProgress progress) {
    events.publishProgress(progress);
  }

  /** Tells every coordinator at once of the attempt that the lease has entered. */
  void requestHeartbeat() {
    scheduler.execute(this::sendHeartbeat);
  }

  /**
   * Applies the grants of the next heartbeat when they arrive, for a query without a witness (L11).
   */
  void readGrantsEagerly() {
    scheduler.execute(
        () -> {
          eagerReadEndNanos = clock.getElapsedNanos() + 2 * interval.toNanos();
          readArrivedGrants();
        });
  }

  /** Records that the control thread has made progress, with the state in {@code report}. */
  void applyReport(WorkerReport report) {
    controlWatchdog.recordProgress();
    List<Long> dead =
        report
            .getDeadIncarnationsList()
            .subList(0, Math.min(report.getDeadIncarnationsCount(), MAX_DEAD_INCARNATION_COUNT));
    boolean isMember = report.getPhase() != WorkerPhase.WORKER_PHASE_STANDBY;
    if (isMember != needsLease || !dead.equals(deadIncarnations)) {
      needsLease = isMember;
      deadIncarnations = dead;
      requestHeartbeat();
    }
  }

  private void sendPeriodicHeartbeat() {
    transport.receiveDatagrams(this::handleDatagram);
    boolean isAnyRouteBlocked = false;
    for (HeartbeatRoute route : routes) {
      route.startInterval();
      isAnyRouteBlocked |= route.areDatagramsBlocked();
    }
    areDatagramsBlocked = isAnyRouteBlocked;
    sendHeartbeat();
    retryTimer.cancel();
    scheduleRetryIfNeeded();
    previousDeadlineNanos = lease.getDeadlineNanos();
  }

  private void sendHeartbeat() {
    LeaseRequest request = sendDatagrams();
    routes.forEach(route -> route.sendFallbackIfNeeded(request));
    updateArrivalListener();
  }

  private LeaseRequest sendDatagrams() {
    long sequence = lease.startRequest();
    LeaseRequest request =
        LeaseRequest.newBuilder()
            .setSequence(sequence)
            .setAttempt(lease.getRequestedAttempt())
            .addAllDeadIncarnations(deadIncarnations)
            .setRenewalGapNanos(lease.findRenewalGapNanos())
            .setControlStallMillis((int) controlWatchdog.measureStall().toMillis())
            .build();
    routes.forEach(route -> route.sendDatagram(request, transport));
    return request;
  }

  private void scheduleRetryIfNeeded() {
    if (isRetryNeeded()) {
      retryTimer =
          scheduler.schedule(
              interval.dividedBy(RETRIES_PER_INTERVAL),
              () -> {
                if (isRetryNeeded()) {
                  var _ = sendDatagrams();
                  scheduleRetryIfNeeded();
                }
              });
    }
  }

  private boolean isRetryNeeded() {
    return lease.getDeadlineNanos() == previousDeadlineNanos
        && endsWithin(RETRY_INTERVAL_COUNT)
        && !endsWithin(0);
  }

  private boolean endsWithin(int intervalCount) {
    return lease.getDeadlineNanos() - clock.getElapsedNanos() <= intervalCount * interval.toNanos();
  }

  private void updateArrivalListener() {
    boolean isEager =
        endsWithin(EAGER_READ_INTERVAL_COUNT) || clock.getElapsedNanos() < eagerReadEndNanos;
    transport.setArrivalListener(needsLease && isEager ? this::readArrivedGrants : null);
  }

  private void readArrivedGrants() {
    transport.receiveDatagrams(this::handleDatagram);
    updateArrivalListener();
  }

  /** Ignores the sender, because a coordinator with several addresses can reply from any. */
  private void handleDatagram(InetSocketAddress unusedSender, byte[] datagram) {
    routes.forEach(route -> route.acceptDatagram(datagram).ifPresent(this::applyReply));
  }

  private void applyReply(CoordinatorMessage reply) {
    if (reply.hasHeartbeatReceipt()) {
      lease.applyClockReading(reply.getHeartbeatReceipt().getClockReading());
    }
    LeaseGrant grant = reply.getLeaseGrant();
    long attempt = lease.getRequestedAttempt();
    if (grant.getIncarnation() != incarnation || grant.getAttempt() != attempt) {
      return;
    }

    serving.applyLeaseGrant(grant);
    // A grant that arrives after its own end does not end a lapse.
    if (lease.isHeld(attempt)) {
      events.recordLease(attempt, lease.getDeadlineNanos());
    }
  }
}
