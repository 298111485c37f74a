package io.keyflow.coordinator.raft;

import java.nio.ByteBuffer;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.thirdparty.com.google.protobuf.ByteString;
import org.apache.ratis.thirdparty.com.google.protobuf.BytesValue;
import org.apache.ratis.thirdparty.com.google.protobuf.Int32Value;
import org.apache.ratis.thirdparty.io.grpc.CallOptions;
import org.apache.ratis.thirdparty.io.grpc.Channel;
import org.apache.ratis.thirdparty.io.grpc.MethodDescriptor;
import org.apache.ratis.thirdparty.io.grpc.ServerServiceDefinition;
import org.apache.ratis.thirdparty.io.grpc.Status;
import org.apache.ratis.thirdparty.io.grpc.protobuf.ProtoUtils;
import org.apache.ratis.thirdparty.io.grpc.stub.ClientCalls;
import org.apache.ratis.thirdparty.io.grpc.stub.ServerCalls;

/**
 * The gRPC call on the Raft port that returns a {@link MemberPosition}, in every state of the gate.
 * The request is the index of the addressed member, and the reply is three 64-bit integers.
 */
final class PositionService {
  private static final String SERVICE_NAME = "keyflow.raft.PositionService";
  private static final long TIMEOUT_SECONDS = 2;
  private static final MethodDescriptor<Int32Value, BytesValue> GET_POSITION =
      MethodDescriptor.newBuilder(
              ProtoUtils.marshaller(Int32Value.getDefaultInstance()),
              ProtoUtils.marshaller(BytesValue.getDefaultInstance()))
          .setType(MethodDescriptor.MethodType.UNARY)
          .setFullMethodName(MethodDescriptor.generateFullMethodName(SERVICE_NAME, "GetPosition"))
          .build();

  private PositionService() {}

  static ServerServiceDefinition createService(
      int memberIndex, Supplier<MemberPosition> localPosition) {
    ServerCalls.UnaryMethod<Int32Value, BytesValue> method =
        (request, reply) -> {
          if (request.getValue() == memberIndex) {
            reply.onNext(encodePosition(localPosition.get()));
            reply.onCompleted();
          } else {
            String message =
                "its index in cluster.coordinators is %d, expected %d; use one order on all nodes"
                    .formatted(memberIndex, request.getValue());
            reply.onError(Status.FAILED_PRECONDITION.withDescription(message).asException());
          }
        };
    return ServerServiceDefinition.builder(SERVICE_NAME)
        .addMethod(GET_POSITION, ServerCalls.asyncUnaryCall(method))
        .build();
  }

  /** Blocks, and throws gRPC's {@code StatusRuntimeException} if the member does not reply. */
  static MemberPosition fetchPosition(Channel channel, int memberIndex) {
    var options = CallOptions.DEFAULT.withDeadlineAfter(TIMEOUT_SECONDS, TimeUnit.SECONDS);
    ByteBuffer reply =
        ClientCalls.blockingUnaryCall(channel, GET_POSITION, options, Int32Value.of(memberIndex))
            .getValue()
            .asReadOnlyByteBuffer();
    return new MemberPosition(reply.getLong(), TermIndex.valueOf(reply.getLong(), reply.getLong()));
  }

  private static BytesValue encodePosition(MemberPosition position) {
    return BytesValue.of(
        ByteString.copyFrom(
            ByteBuffer.allocate(3 * Long.BYTES)
                .putLong(position.term())
                .putLong(position.lastEntry().getTerm())
                .putLong(position.lastEntry().getIndex())
                .flip()));
  }
}
