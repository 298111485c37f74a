package io.keyflow.coordinator.control;

import static org.assertj.core.api.Assertions.assertThat;

import io.keyflow.protocol.control.CoordinatorMessage;
import io.keyflow.protocol.control.Hello;
import io.keyflow.runtime.transport.Connection;
import io.netty.buffer.ByteBuf;
import org.junit.jupiter.api.Test;

/** The worker reads nothing, so every frame stays in the queue. */
class WorkerConnectionTest implements Connection {
  private final WorkerConnection worker =
      new WorkerConnection(this, Hello.getDefaultInstance(), null);
  private long queuedBytes;

  @Test
  void staysOpenWhileOneLargePlanIsQueued() {
    worker.sendMessage(createPlan(10 << 20));
    worker.sendMessage(createPlan(1));

    assertThat(worker.isOpen()).isTrue();
  }

  @Test
  void closesOnceSmallMessagesFillTheQueue() {
    for (int index = 0; index < 100; index++) {
      worker.sendMessage(createPlan(64 << 10));
    }

    assertThat(worker.isOpen()).isFalse();
    assertThat(queuedBytes).isBetween(4L << 20, 5L << 20);
  }

  @Override
  public void send(ByteBuf frame) {
    queuedBytes += frame.readableBytes();
    frame.release();
  }

  @Override
  public long getQueuedBytes() {
    return queuedBytes;
  }

  @Override
  public void close() {}

  private static CoordinatorMessage createPlan(int sizeBytes) {
    CoordinatorMessage.Builder message = CoordinatorMessage.newBuilder();
    message
        .getAttemptPlanBuilder()
        .getInputBuilder()
        .addSplitsBuilder()
        .setIdentity("x".repeat(sizeBytes));
    return message.build();
  }
}
