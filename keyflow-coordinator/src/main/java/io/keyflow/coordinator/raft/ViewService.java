package io.keyflow.coordinator.raft;

import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.apache.ratis.thirdparty.com.google.protobuf.ByteString;
import org.apache.ratis.thirdparty.com.google.protobuf.BytesValue;
import org.apache.ratis.thirdparty.com.google.protobuf.Empty;
import org.apache.ratis.thirdparty.io.grpc.Channel;
import org.apache.ratis.thirdparty.io.grpc.MethodDescriptor;
import org.apache.ratis.thirdparty.io.grpc.ServerServiceDefinition;
import org.apache.ratis.thirdparty.io.grpc.Status;
import org.apache.ratis.thirdparty.io.grpc.protobuf.ProtoUtils;
import org.apache.ratis.thirdparty.io.grpc.stub.ServerCalls;
import org.apache.ratis.thirdparty.io.grpc.stub.StreamObserver;

/** The gRPC call on the Raft port that returns a coordinator's serialized view. Thread-safe. */
final class ViewService {
  private static final String SERVICE_NAME = "keyflow.raft.ViewService";
  private static final long TIMEOUT_SECONDS = 2;
  private static final MethodDescriptor<Empty, BytesValue> GET_VIEW =
      MethodDescriptor.newBuilder(
              ProtoUtils.marshaller(Empty.getDefaultInstance()),
              ProtoUtils.marshaller(BytesValue.getDefaultInstance()))
          .setType(MethodDescriptor.MethodType.UNARY)
          .setFullMethodName(MethodDescriptor.generateFullMethodName(SERVICE_NAME, "GetView"))
          .build();

  private volatile Supplier<CompletableFuture<byte[]>> viewSupplier =
      () -> CompletableFuture.failedFuture(new IllegalStateException("The member is starting"));

  void setViewSupplier(Supplier<CompletableFuture<byte[]>> supplier) {
    viewSupplier = supplier;
  }

  CompletableFuture<byte[]> createView() {
    return viewSupplier.get();
  }

  ServerServiceDefinition createDefinition() {
    return ServerServiceDefinition.builder(SERVICE_NAME)
        .addMethod(GET_VIEW, ServerCalls.asyncUnaryCall((_, reply) -> sendView(reply)))
        .build();
  }

  /** Blocks, and throws gRPC's {@code StatusRuntimeException} if the member does not reply. */
  static byte[] fetchView(Channel channel) {
    return PeerChannels.sendRequest(channel, GET_VIEW, Empty.getDefaultInstance(), TIMEOUT_SECONDS)
        .getValue()
        .toByteArray();
  }

  private void sendView(StreamObserver<BytesValue> reply) {
    var _ =
        createView()
            .whenComplete(
                (view, failure) -> {
                  if (failure == null) {
                    reply.onNext(BytesValue.of(ByteString.copyFrom(view)));
                    reply.onCompleted();
                  } else {
                    reply.onError(Status.UNAVAILABLE.withCause(failure).asException());
                  }
                });
  }
}
