package io.keyflow.coordinator.warmup;

import io.keyflow.protocol.ProtocolVersions;
import io.keyflow.protocol.control.Hello;
import io.keyflow.protocol.control.LeaseRequest;
import io.keyflow.protocol.control.WorkerDescriptor;
import io.keyflow.protocol.control.WorkerMessage;
import io.keyflow.protocol.control.WorkerReport;
import io.keyflow.protocol.level.FeatureLevels;
import io.keyflow.runtime.transport.Connection;
import io.keyflow.runtime.transport.ConnectionHandler;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.io.IOException;
import java.util.function.Function;

/** The control connection of a worker that discards what the leader sends. */
final class SyntheticWorker implements Connection {
  private final ConnectionHandler coordinator;

  SyntheticWorker(Function<Connection, ConnectionHandler> acceptor) {
    this.coordinator = acceptor.apply(this);
  }

  void sendHello(WorkerDescriptor descriptor, String jobFingerprint) throws IOException {
    deliverMessage(
        WorkerMessage.newBuilder()
            .setHello(
                Hello.newBuilder()
                    .setProtocolVersion(ProtocolVersions.WIRE_PROTOCOL)
                    .setVersion(FeatureLevels.getLocalVersion())
                    .setWorker(descriptor)
                    .setJobFingerprint(jobFingerprint)));
  }

  void sendReport(WorkerReport report) throws IOException {
    deliverMessage(
        WorkerMessage.newBuilder()
            .setLeaseRequest(
                LeaseRequest.newBuilder()
                    .setSequence(report.getSequence())
                    .setAttempt(report.getAttempt())));
    deliverMessage(WorkerMessage.newBuilder().setReport(report));
  }

  @Override
  public void send(ByteBuf frame) {
    frame.release();
  }

  @Override
  public long getQueuedBytes() {
    return 0;
  }

  @Override
  public void close() {}

  private void deliverMessage(WorkerMessage.Builder message) throws IOException {
    coordinator.onFrame(Unpooled.wrappedBuffer(message.build().toByteArray()));
  }
}
