package io.keyflow.worker.task.source;

import com.google.protobuf.ByteString;
import io.keyflow.api.codec.ByteWriter;
import io.keyflow.api.connector.RecordAttributes;
import io.keyflow.checkpoint.AttributeBuffer;
import io.keyflow.operators.call.CallTimeoutException;
import io.keyflow.protocol.manifest.HeldRecord;
import io.keyflow.protocol.manifest.HeldRecord.FailureKind;
import java.io.InterruptedIOException;
import java.net.SocketException;
import java.net.UnknownHostException;
import java.net.http.HttpTimeoutException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeoutException;
import org.jspecify.annotations.Nullable;

/** Converts source records and their failures to and from {@link HeldRecord}. */
final class RecordCopies {
  private static final int MAX_CAUSE_LENGTH = 512;
  private static final int MAX_CAUSE_DEPTH = 16;

  /** Not every {@code IOException}: parsers throw those for malformed input too. */
  private static final List<Class<?>> NETWORK_FAILURES =
      List.of(
          SocketException.class,
          UnknownHostException.class,
          InterruptedIOException.class,
          HttpTimeoutException.class,
          TimeoutException.class);

  private RecordCopies() {}

  static HeldRecord copyRecord(
      long recordOffset,
      long timestamp,
      byte @Nullable [] array,
      int arrayOffset,
      int length,
      RecordAttributes attributes) {
    var buffer = new ByteWriter();
    new AttributeBuffer(buffer).writeAttributes(attributes);
    HeldRecord.Builder record =
        HeldRecord.newBuilder()
            .setOffset(recordOffset)
            .setTimestampMillis(timestamp)
            .setAttributes(ByteString.copyFrom(buffer.getArray(), 0, buffer.getPosition()));
    if (array != null) {
      record.setValue(ByteString.copyFrom(array, arrayOffset, length));
    }
    return record.build();
  }

  static byte @Nullable [] getValue(HeldRecord record) {
    return record.hasValue() ? record.getValue().toByteArray() : null;
  }

  /** Returns {@code record} with one more failure. */
  static HeldRecord addFailure(HeldRecord record, Throwable failure) {
    List<Throwable> causes = new ArrayList<>();
    for (Throwable cause = failure;
        cause != null && causes.size() < MAX_CAUSE_DEPTH;
        cause = cause.getCause()) {
      causes.add(cause);
    }
    String text = failure.toString();
    if (causes.size() > 1 && !text.endsWith(causes.getLast().toString())) {
      text += ", caused by " + causes.getLast();
    }
    return record.toBuilder()
        .setFailureCount(record.getFailureCount() + 1)
        .setFailureKind(classifyFailure(causes))
        .setExceptionClass(causes.getLast().getClass().getName())
        .setCause(text.substring(0, Math.min(text.length(), MAX_CAUSE_LENGTH)))
        .build();
  }

  static boolean isTimeout(HeldRecord record) {
    return record.getFailureKind() == FailureKind.FAILURE_KIND_TIMEOUT
        || record.getFailureKind() == FailureKind.FAILURE_KIND_ABANDONED_CALL;
  }

  private static FailureKind classifyFailure(List<Throwable> causes) {
    if (causes.getFirst() instanceof CallTimeoutException timeout) {
      return timeout.isAbandoned()
          ? FailureKind.FAILURE_KIND_ABANDONED_CALL
          : FailureKind.FAILURE_KIND_TIMEOUT;
    }
    return causes.stream()
            .anyMatch(cause -> NETWORK_FAILURES.stream().anyMatch(type -> type.isInstance(cause)))
        ? FailureKind.FAILURE_KIND_NETWORK
        : FailureKind.FAILURE_KIND_EXCEPTION;
  }
}
