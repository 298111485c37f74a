package io.keyflow.coordinator.control;

import io.keyflow.coordinator.lease.HeartbeatSession;
import io.keyflow.protocol.control.CoordinatorMessage;
import io.keyflow.protocol.control.Hello;
import io.keyflow.runtime.transport.Connection;

/** A control connection whose worker has sent its {@link Hello}. Confined to the control thread. */
public final class WorkerConnection {
  /**
   * A worker that reads nothing is disconnected; it receives the current state after reconnecting.
   */
  private static final long MAX_QUEUED_BYTES = 4 << 20;

  private final Connection connection;
  private final Hello hello;
  private final HeartbeatSession heartbeats;
  private boolean isOpen = true;

  /** One plan with many splits can exceed {@link #MAX_QUEUED_BYTES}. */
  private long largestMessageBytes;

  WorkerConnection(Connection connection, Hello hello, HeartbeatSession heartbeats) {
    this.heartbeats = heartbeats;
    this.connection = connection;
    this.hello = hello;
  }

  public Hello getHello() {
    return hello;
  }

  public HeartbeatSession getHeartbeats() {
    return heartbeats;
  }

  public long getIncarnation() {
    return hello.getWorker().getIncarnation();
  }

  public boolean isOpen() {
    return isOpen;
  }

  public void sendMessage(CoordinatorMessage message) {
    if (connection.getQueuedBytes() > MAX_QUEUED_BYTES + 2 * largestMessageBytes) {
      close();
    } else {
      largestMessageBytes = Math.max(largestMessageBytes, message.getSerializedSize());
      connection.sendMessage(message);
    }
  }

  public void close() {
    isOpen = false;
    connection.close();
  }
}
