package io.keyflow.worker.task;

import io.keyflow.api.codec.ByteWriter;
import io.keyflow.api.connector.RecordHandler;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/**
 * A copy of the records of one poll, which another thread decodes into a staged output. It is
 * reused.
 *
 * <p>Thread ownership: the decoding thread from {@link #startDecoding} until {@link #isDone}, and
 * otherwise the source task's thread.
 */
final class DecodeJob<T> implements RecordHandler {
  private final SourceRecordHandler<T> handler;
  private final ByteWriter content = new ByteWriter();
  private final List<Runnable> deliveries = new ArrayList<>();
  private volatile long startNanos;
  private volatile boolean isDone;

  DecodeJob(SourceRecordHandler<T> handler) {
    this.handler = handler;
  }

  SourceRecordHandler<T> getHandler() {
    return handler;
  }

  /** Decodes the records received since the previous call, and then runs {@code onDone}. */
  void startDecoding(Executor executor, long nowNanos, Runnable onDone) {
    isDone = false;
    startNanos = nowNanos;
    executor.execute(
        () -> {
          deliveries.forEach(Runnable::run);
          deliveries.clear();
          content.reset();
          isDone = true;
          onDone.run();
        });
  }

  boolean isDone() {
    return isDone;
  }

  long getStartNanos() {
    return startNanos;
  }

  @Override
  public void onRecord(
      int splitIndex,
      long recordOffset,
      long timestampMillis,
      byte @Nullable [] array,
      int arrayOffset,
      int length) {
    long timestamp = handler.clampTimestamp(timestampMillis);
    long sourceTime = handler.assignSourceTime(splitIndex, timestamp);
    if (array == null) {
      deliveries.add(
          () -> handler.decodeRecord(splitIndex, recordOffset, timestamp, sourceTime, null, 0, 0));
      return;
    }
    int start = content.getPosition();
    content.writeBytes(array, arrayOffset, length);
    deliveries.add(
        () ->
            handler.decodeRecord(
                splitIndex,
                recordOffset,
                timestamp,
                sourceTime,
                content.getArray(),
                start,
                length));
  }

  @Override
  public void onInvalidRecord(int splitIndex, long recordOffset, byte[] prefix, String cause) {
    byte[] copy = Arrays.copyOf(prefix, prefix.length);
    deliveries.add(() -> handler.onInvalidRecord(splitIndex, recordOffset, copy, cause));
  }
}
