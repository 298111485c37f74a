package io.keyflow.coordinator.control;

import io.keyflow.coordinator.lease.HeartbeatServer;
import io.keyflow.coordinator.lease.HeartbeatSession;
import io.keyflow.coordinator.liveness.FailureDetector;
import io.keyflow.protocol.control.CoordinatorAnnouncement;
import io.keyflow.protocol.control.CoordinatorMessage;
import io.keyflow.protocol.control.Hello;
import io.keyflow.protocol.control.WorkerDescriptor;
import io.keyflow.protocol.control.WorkerMessage;
import io.keyflow.runtime.Scheduler;
import io.keyflow.runtime.transport.Connection;
import io.keyflow.runtime.transport.ConnectionHandler;
import io.keyflow.runtime.transport.Transport;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import java.io.IOException;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * Accepts workers on every coordinator, so that a new leader reaches all of them without a
 * reconnection, and so that each coordinator knows which workers are alive (L7).
 *
 * <p>Thread ownership: the transport's thread parses each message and passes a heartbeat to the
 * {@link HeartbeatServer}, so that no grant waits for the control thread, to which all other state
 * is confined.
 *
 * <p>Invariant: at most one open connection per incarnation.
 */
public final class ControlServer {
  private static final Duration HELLO_TIMEOUT = Duration.ofSeconds(30);

  /** A later heartbeat repeats what a dropped one reports. */
  private static final int MAX_QUEUED_HEARTBEAT_COUNT = 64;

  private static final int MAX_QUEUED_MESSAGE_COUNT = 4096;

  /** Receives the events of connections that have sent a {@link Hello}. */
  public interface Listener {
    void onConnected(WorkerConnection connection);

    void onMessage(WorkerConnection connection, WorkerMessage message);

    void onDisconnected();
  }

  private final Transport transport;
  private final Executor controlThread;
  private final HeartbeatServer heartbeats;
  private final RandomGenerator random;
  private final FailureDetector detector;
  private final Map<Long, WorkerConnection> connections = new LinkedHashMap<>();
  private Optional<Listener> listener = Optional.empty();
  private Optional<CoordinatorMessage> announcement = Optional.empty();

  public ControlServer(
      Transport transport,
      Executor controlThread,
      HeartbeatServer heartbeats,
      RandomGenerator random,
      FailureDetector detector) {
    this.transport = transport;
    this.controlThread = controlThread;
    this.heartbeats = heartbeats;
    this.random = random;
    this.detector = detector;
  }

  /** Binds {@code port} for both TCP and UDP. */
  public void listen(int port) {
    heartbeats.bindPort(port);
    transport.listen(port, FrameHandler::new);
  }

  /** Reports the existing connections, and all later events, to {@code newListener}. */
  public void setListener(Listener newListener) {
    listener = Optional.of(newListener);
    connections.values().forEach(newListener::onConnected);
  }

  /** Only records heartbeats and grants leases until the next {@link #setListener}. */
  public void clearListener() {
    listener = Optional.empty();
  }

  /** Sends {@code latest} to every present and future worker, unless it is unchanged. */
  public void announceCoordinators(CoordinatorAnnouncement latest) {
    var message = CoordinatorMessage.newBuilder().setCoordinatorAnnouncement(latest).build();
    if (!announcement.equals(Optional.of(message))) {
      announcement = Optional.of(message);
      connections.values().forEach(connection -> connection.sendMessage(message));
    }
  }

  private void acceptHello(WorkerConnection accepted) {
    WorkerConnection replaced = connections.put(accepted.getIncarnation(), accepted);
    if (replaced != null) {
      replaced.close();
    }
    detector.recordConnection(
        accepted.getHello().getWorker(), accepted.getHeartbeats()::getLatestReceipt);
    announcement.ifPresent(accepted::sendMessage);
    listener.ifPresent(current -> current.onConnected(accepted));
  }

  private void handleMessage(WorkerConnection sender, WorkerMessage message) {
    if (sender.isOpen()) {

      listener.ifPresent(current -> current.onMessage(sender, message));
    }
  }

  private void recordResumption(WorkerConnection worker) {
    if (worker.isOpen()) {
      detector.readHeartbeats(
          worker.getHello().getWorker(), worker.getHeartbeats()::getLatestReceipt);
    }
  }

  private void removeConnection(WorkerConnection worker) {
    worker.close();
    if (connections.remove(worker.getIncarnation(), worker)) {
      detector.recordDisconnection(worker.getIncarnation());
    }
    listener.ifPresent(Listener::onDisconnected);
  }

  /** Runs on the transport's thread. */
  private final class FrameHandler implements ConnectionHandler {
    private final Connection connection;
    private final Scheduler.Cancellable helloTimer;
    private final AtomicInteger queuedMessageCount = new AtomicInteger();
    private final AtomicInteger queuedHeartbeatCount = new AtomicInteger();
    private @Nullable WorkerConnection worker;

    FrameHandler(Connection connection) {
      this.connection = connection;
      this.helloTimer = transport.getScheduler().schedule(HELLO_TIMEOUT, connection::close);
    }

    @Override
    public void onFrame(ByteBuf frame) throws IOException {
      WorkerMessage message = WorkerMessage.parseFrom(ByteBufUtil.getBytes(frame));
      WorkerConnection sender = worker;
      if (message.hasHello() != (sender == null)) {
        throw new IOException(
            "Received %s, expected exactly one HELLO as the first message"
                .formatted(message.getBodyCase()));
      }
      if (sender == null) {
        helloTimer.cancel();
        WorkerDescriptor descriptor = message.getHello().getWorker();
        var accepted =
            new WorkerConnection(
                connection,
                message.getHello(),
                new HeartbeatSession(connection, descriptor.getIncarnation(), random));
        worker = accepted;
        controlThread.execute(() -> acceptHello(accepted));
        heartbeats.openSession(
            accepted.getHeartbeats(),
            () -> controlThread.execute(() -> recordResumption(accepted)));
        return;
      }
      if (message.hasPing()) {
        sender.getHeartbeats().sendReceipt();
        return;
      }
      if (message.hasLeaseRequest()) {
        if (queuedHeartbeatCount.get() < MAX_QUEUED_HEARTBEAT_COUNT) {
          queuedHeartbeatCount.incrementAndGet();
          heartbeats.submitHeartbeat(
              sender.getHeartbeats(),
              message.getLeaseRequest(),
              queuedHeartbeatCount::decrementAndGet);
        }
        return;
      }
      if (queuedMessageCount.get() >= MAX_QUEUED_MESSAGE_COUNT) {
        connection.close();
      } else {
        queuedMessageCount.incrementAndGet();
        controlThread.execute(
            () -> {
              queuedMessageCount.decrementAndGet();
              handleMessage(sender, message);
            });
      }
    }

    @Override
    public void onClosed(String cause) {
      helloTimer.cancel();

      WorkerConnection closed = worker;
      if (closed != null) {
        heartbeats.closeSession(closed.getHeartbeats());
        controlThread.execute(() -> removeConnection(closed));
      }
    }
  }
}
