package io.keyflow.coordinator.raft;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.ByteBuffer;
import java.util.function.Supplier;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.thirdparty.com.google.protobuf.ByteString;
import org.apache.ratis.thirdparty.com.google.protobuf.BytesValue;
import org.apache.ratis.thirdparty.com.google.protobuf.Int32Value;
import org.apache.ratis.thirdparty.com.google.protobuf.UnknownFieldSet;
import org.apache.ratis.thirdparty.io.grpc.Channel;
import org.apache.ratis.thirdparty.io.grpc.MethodDescriptor;
import org.apache.ratis.thirdparty.io.grpc.ServerServiceDefinition;
import org.apache.ratis.thirdparty.io.grpc.Status;
import org.apache.ratis.thirdparty.io.grpc.StatusRuntimeException;
import org.apache.ratis.thirdparty.io.grpc.protobuf.ProtoUtils;
import org.apache.ratis.thirdparty.io.grpc.stub.ServerCalls;

/**
 * The gRPC call on the Raft port that returns a {@link MemberReport}, in every state of the gate.
 * The request is the index of the addressed member, and the reply is five 64-bit integers and the
 * cluster ID, with the admission and the members' process IDs in a second field.
 */
final class PositionService {
  private static final String SERVICE_NAME = "keyflow.raft.PositionService";
  private static final long TIMEOUT_SECONDS = 2;

  /** A field of the reply that release 0.2.0 neither sends nor reads. */
  private static final int MEMBERS_FIELD_NUMBER = 2;

  private static final MethodDescriptor<Int32Value, BytesValue> GET_REPORT =
      MethodDescriptor.newBuilder(
              ProtoUtils.marshaller(Int32Value.getDefaultInstance()),
              ProtoUtils.marshaller(BytesValue.getDefaultInstance()))
          .setType(MethodDescriptor.MethodType.UNARY)
          .setFullMethodName(MethodDescriptor.generateFullMethodName(SERVICE_NAME, "GetReport"))
          .build();

  private PositionService() {}

  static ServerServiceDefinition createService(
      int memberIndex, Supplier<MemberReport> localReport) {
    ServerCalls.UnaryMethod<Int32Value, BytesValue> method =
        (request, reply) -> {
          if (request.getValue() == memberIndex) {
            try {
              reply.onNext(encodeReport(localReport.get()));
              reply.onCompleted();
            } catch (StatusRuntimeException e) {
              reply.onError(e);
            }
          } else {
            String message =
                "its index in cluster.coordinators is %d, expected %d; use one order on all nodes"
                    .formatted(memberIndex, request.getValue());
            reply.onError(Status.FAILED_PRECONDITION.withDescription(message).asException());
          }
        };
    return ServerServiceDefinition.builder(SERVICE_NAME)
        .addMethod(GET_REPORT, ServerCalls.asyncUnaryCall(method))
        .build();
  }

  /** Blocks, and throws gRPC's {@code StatusRuntimeException} if the member does not reply. */
  static MemberReport fetchReport(Channel channel, int memberIndex) {
    BytesValue message =
        PeerChannels.sendRequest(channel, GET_REPORT, Int32Value.of(memberIndex), TIMEOUT_SECONDS);
    ByteBuffer reply = message.getValue().asReadOnlyByteBuffer();
    UnknownFieldSet.Field members = message.getUnknownFields().getField(MEMBERS_FIELD_NUMBER);
    var position =
        new MemberPosition(reply.getLong(), TermIndex.valueOf(reply.getLong(), reply.getLong()));
    return new MemberReport(
        position,
        reply.getLong(),
        reply.getLong(),
        UTF_8.decode(reply).toString(),
        members.getVarintList().contains(1L),
        members.getFixed64List());
  }

  private static BytesValue encodeReport(MemberReport report) {
    MemberPosition position = report.position();
    byte[] clusterId = report.clusterId().getBytes(UTF_8);
    var members = UnknownFieldSet.Field.newBuilder().addVarint(report.isAdmitted() ? 1 : 0);
    report.memberProcessIds().forEach(members::addFixed64);
    return BytesValue.newBuilder()
        .setUnknownFields(
            UnknownFieldSet.newBuilder().addField(MEMBERS_FIELD_NUMBER, members.build()).build())
        .setValue(
            ByteString.copyFrom(
                ByteBuffer.allocate(5 * Long.BYTES + clusterId.length)
                    .putLong(position.term())
                    .putLong(position.lastEntry().getTerm())
                    .putLong(position.lastEntry().getIndex())
                    .putLong(report.processId())
                    .putLong(report.fsyncMillis())
                    .put(clusterId)
                    .flip()))
        .build();
  }
}
