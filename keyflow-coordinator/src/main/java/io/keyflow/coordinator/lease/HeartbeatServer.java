package io.keyflow.coordinator.lease;

import io.keyflow.protocol.control.CoordinatorMessage;
import io.keyflow.protocol.control.LeaseRequest;
import io.keyflow.runtime.Clock;
import io.keyflow.runtime.Scheduler;
import io.keyflow.runtime.config.LeaseConfig;
import io.keyflow.runtime.transport.DatagramAuthenticator;
import io.keyflow.runtime.transport.DatagramTransport;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Consumer;

/**
 * Receives the workers' heartbeats and answers them through the {@link LeaseGrantor} (S1). The
 * control thread reads each session's latest heartbeat when it needs to, and is not woken for it.
 *
 * <p>Thread ownership: the liveness thread. Any thread may call the public methods.
 */
public final class HeartbeatServer {
  /** Linux's default receive buffer holds the heartbeats of 1,000 workers for over 20 ms. */
  private static final Duration BATCH_INTERVAL = Duration.ofMillis(3);

  /** With fewer workers, waking for each datagram costs no more than reading in batches. */
  private static final int MIN_BATCHED_SESSION_COUNT = 32;

  private record Registration(HeartbeatSession session, Runnable resumptionListener) {}

  private final DatagramTransport transport;
  private final Scheduler scheduler;
  private final Clock clock;
  private final LeaseGrantor grantor;
  private final long minSilenceNanos;
  private final Map<Long, Registration> registrationsBySessionId = new HashMap<>();
  private boolean isBatchScheduled;

  public HeartbeatServer(
      DatagramTransport transport, Clock clock, LeaseGrantor grantor, LeaseConfig config) {
    this.transport = transport;
    this.scheduler = transport.getScheduler();
    this.clock = clock;
    this.grantor = grantor;
    this.minSilenceNanos = 2 * config.renewalInterval().toNanos();
  }

  public void bindPort(int port) {
    transport.bindPort(port);
    scheduler.execute(this::readDatagrams);
  }

  /** Sends the worker its key. {@code resumptionListener} runs when a heartbeat ends a silence. */
  public void openSession(HeartbeatSession session, Runnable resumptionListener) {
    scheduler.execute(
        () -> {
          registrationsBySessionId.put(
              session.credentials.getId(), new Registration(session, resumptionListener));
          session.sendOnConnection(
              CoordinatorMessage.newBuilder().setDatagramSession(session.credentials).build());
        });
  }

  /** Ignores the session's further heartbeats. The worker's grant remains (L3). */
  public void closeSession(HeartbeatSession session) {
    scheduler.execute(
        () -> {
          registrationsBySessionId.remove(session.credentials.getId());
          grantor.removeRequest(session);
        });
  }

  /** Handles a heartbeat that has arrived on the connection, and then runs {@code onHandled}. */
  public void submitHeartbeat(HeartbeatSession session, LeaseRequest request, Runnable onHandled) {
    scheduler.execute(
        () -> {
          Registration registration = registrationsBySessionId.get(session.credentials.getId());
          if (registration != null) {
            handleHeartbeat(registration, request, session::sendOnConnection);
          }
          onHandled.run();
        });
  }

  private void readDatagrams() {
    transport.receiveDatagrams(this::handleDatagram);
    // A new attempt's leases wait for the last release.
    boolean isBatched =
        registrationsBySessionId.size() >= MIN_BATCHED_SESSION_COUNT && !grantor.isFencing();
    transport.setArrivalListener(isBatched ? null : this::readDatagrams);
    if (isBatched && !isBatchScheduled) {
      isBatchScheduled = true;
      scheduler.schedule(
          BATCH_INTERVAL,
          () -> {
            isBatchScheduled = false;
            readDatagrams();
          });
    }
  }

  private void handleDatagram(InetSocketAddress sender, byte[] datagram) {
    Registration registration =
        registrationsBySessionId.get(DatagramAuthenticator.readSessionId(datagram));
    if (registration == null) {
      return;
    }
    HeartbeatSession session = registration.session();
    Consumer<CoordinatorMessage> replySender =
        reply -> transport.sendDatagram(sender, session.authenticator.encodeDatagram(reply));
    session
        .acceptDatagram(datagram)
        .ifPresent(request -> handleHeartbeat(registration, request, replySender));
  }

  /**
   * A heartbeat that takes both paths is answered on both, so the worker learns which ones work.
   */
  private void handleHeartbeat(
      Registration registration, LeaseRequest request, Consumer<CoordinatorMessage> replySender) {
    HeartbeatSession session = registration.session();
    HeartbeatSession.Receipt previous = session.getLatestReceipt();
    if (request.getSequence() < previous.request().getSequence()) {
      return;
    }
    long nowNanos = clock.getElapsedNanos();
    session.setLatestReceipt(new HeartbeatSession.Receipt(request, nowNanos));
    grantor.handleHeartbeat(session, request, replySender);
    if (previous.request().getSequence() == 0
        || nowNanos - previous.timeNanos() > minSilenceNanos) {
      registration.resumptionListener().run();
    }
  }
}
