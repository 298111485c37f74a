package io.keyflow.coordinator.raft;

import com.google.protobuf.InvalidProtocolBufferException;
import io.keyflow.protocol.coordinators.CoordinatorReport;
import io.keyflow.protocol.coordinators.ReportRequest;
import java.util.function.Function;
import org.apache.ratis.thirdparty.com.google.protobuf.ByteString;
import org.apache.ratis.thirdparty.com.google.protobuf.BytesValue;
import org.apache.ratis.thirdparty.io.grpc.Channel;
import org.apache.ratis.thirdparty.io.grpc.MethodDescriptor;
import org.apache.ratis.thirdparty.io.grpc.ServerServiceDefinition;
import org.apache.ratis.thirdparty.io.grpc.Status;
import org.apache.ratis.thirdparty.io.grpc.StatusRuntimeException;
import org.apache.ratis.thirdparty.io.grpc.protobuf.ProtoUtils;
import org.apache.ratis.thirdparty.io.grpc.stub.ServerCalls;

/**
 * The gRPC call on the Raft port that returns a {@link CoordinatorReport}, in every state of the
 * gate. The messages travel as bytes, because Ratis has its own copy of Protocol Buffers.
 */
final class ReportService {
  private static final String SERVICE_NAME = "keyflow.raft.ReportService";
  private static final long TIMEOUT_SECONDS = 2;

  private static final MethodDescriptor<BytesValue, BytesValue> GET_REPORT =
      MethodDescriptor.newBuilder(
              ProtoUtils.marshaller(BytesValue.getDefaultInstance()),
              ProtoUtils.marshaller(BytesValue.getDefaultInstance()))
          .setType(MethodDescriptor.MethodType.UNARY)
          .setFullMethodName(MethodDescriptor.generateFullMethodName(SERVICE_NAME, "GetReport"))
          .build();

  private ReportService() {}

  static ServerServiceDefinition createService(Function<ReportRequest, CoordinatorReport> handler) {
    ServerCalls.UnaryMethod<BytesValue, BytesValue> method =
        (request, reply) -> {
          try {
            CoordinatorReport report =
                handler.apply(ReportRequest.parseFrom(request.getValue().toByteArray()));
            reply.onNext(BytesValue.of(ByteString.copyFrom(report.toByteArray())));
            reply.onCompleted();
          } catch (StatusRuntimeException | InvalidProtocolBufferException e) {
            reply.onError(e);
          }
        };
    return ServerServiceDefinition.builder(SERVICE_NAME)
        .addMethod(GET_REPORT, ServerCalls.asyncUnaryCall(method))
        .build();
  }

  /** Blocks, and throws gRPC's {@code StatusRuntimeException} if the node does not reply. */
  static CoordinatorReport fetchReport(Channel channel, ReportRequest request) {
    try {
      BytesValue message = BytesValue.of(ByteString.copyFrom(request.toByteArray()));
      return CoordinatorReport.parseFrom(
          PeerChannels.sendRequest(channel, GET_REPORT, message, TIMEOUT_SECONDS)
              .getValue()
              .toByteArray());
    } catch (InvalidProtocolBufferException e) {
      throw Status.INTERNAL.withCause(e).asRuntimeException();
    } catch (StatusRuntimeException e) {
      if (e.getStatus().getCode() != Status.Code.UNIMPLEMENTED) {
        throw e;
      }
      throw Status.FAILED_PRECONDITION
          .withDescription(
              "it runs a Keyflow version before 0.3.0, which cannot be mixed with this one. Stop all nodes, then start them with the new version")
          .asRuntimeException();
    }
  }
}
