package io.keyflow.worker.task.source;

import io.keyflow.api.codec.ByteReader;
import io.keyflow.api.codec.ByteWriter;
import io.keyflow.api.connector.RecordAttributes;
import io.keyflow.checkpoint.AttributeBuffer;
import io.keyflow.operators.call.CallAbandonedError;
import io.keyflow.operators.call.CallGuard;
import io.keyflow.worker.task.CallSupervisor;
import java.time.Duration;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/**
 * A copy of the records of one poll, which another thread decodes into a staged output. It is
 * reused.
 *
 * <p>Thread ownership: the decoding thread from {@link #startDecoding} until {@link #isDone}, and
 * otherwise the source task's thread.
 */
final class DecodeJob<T> implements AttributedRecordHandler {
  /** Instead of a value's length: the record has no value. */
  private static final int NO_VALUE = -1;

  /** Instead of a value's length: a timestamp, a cause and the length of a prefix follow. */
  private static final int INVALID = -2;

  private final SourceRecordHandler<T> handler;
  private final CallGuard guard;
  private final ByteWriter content = new ByteWriter();
  private final AttributeBuffer attributeBuffer = new AttributeBuffer(content);
  private long maxRecordCount = Long.MAX_VALUE;
  private int recordCount;
  private volatile long startNanos;
  private volatile boolean isDone;
  private volatile @Nullable Throwable abandonedCallFailure;

  DecodeJob(SourceRecordHandler<T> handler, CallGuard guard) {
    this.handler = handler;
    this.guard = guard;
  }

  SourceRecordHandler<T> getHandler() {
    return handler;
  }

  /**
   * Prepares for a poll, which the reader is asked to end after {@code newMaxRecordCount} records.
   */
  void startPoll(long newMaxRecordCount) {
    maxRecordCount = newMaxRecordCount;
    recordCount = 0;
  }

  int getRecordCount() {
    return recordCount;
  }

  @Override
  public boolean shouldEndPoll() {
    return recordCount >= maxRecordCount;
  }

  /** A reader's count need not include invalid records, but this result does. */
  boolean hasRecords() {
    return content.getPosition() > 0;
  }

  /** Decodes the records received since the previous call, and then runs {@code onDone}. */
  void startDecoding(Executor executor, long nowNanos, Runnable onDone) {
    isDone = false;
    startNanos = nowNanos;
    executor.execute(
        () -> {
          var records = new ByteReader().wrap(content.getArray(), 0, content.getPosition());
          guard.bindThread();
          try {
            while (records.hasRemaining()) {
              decodeRecord(records);
            }
          } catch (CallAbandonedError _) {
            return;
          }
          content.reset();
          isDone = true;
          onDone.run();
        });
  }

  boolean isDone() {
    return isDone;
  }

  /** Returns why a job that is done has not processed all its records, or null. */
  @Nullable Throwable getFailure() {
    return abandonedCallFailure == null ? handler.getParallelFailure() : abandonedCallFailure;
  }

  /**
   * Ends the job and returns true if its call is abandoned. Called by the {@link CallSupervisor}.
   */
  boolean superviseCall(long nowNanos, Duration callTimeout) {
    if (guard.isInLongCall() || guard.hasProgressed()) {
      startNanos = nowNanos; // Each call has its own timeout, so it is not a stall.
    }
    if (!guard.supervise(nowNanos, CallSupervisor.INTERVAL, callTimeout)) {
      return false;
    }
    abandonedCallFailure = guard.getAbandonedCallFailure();
    isDone = true;
    return true;
  }

  boolean isInLongCall() {
    return guard.isInLongCall();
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
      int length,
      RecordAttributes attributes) {
    recordCount++;
    long timestamp = handler.resolveTimestamp(timestampMillis);
    writeHeader(splitIndex, recordOffset, array == null ? NO_VALUE : length, attributes);
    content.writeLong(timestamp);
    if (array != null) {
      content.writeBytes(array, arrayOffset, length);
    }
  }

  @Override
  public void onInvalidRecord(
      int splitIndex,
      long recordOffset,
      long timestampMillis,
      byte[] prefix,
      String cause,
      RecordAttributes attributes) {
    writeHeader(splitIndex, recordOffset, INVALID, attributes);
    content.writeLong(timestampMillis);
    content.writeString(cause);
    content.writeInt(prefix.length);
    content.writeBytes(prefix);
  }

  private void writeHeader(
      int splitIndex, long recordOffset, int length, RecordAttributes attributes) {
    content.writeInt(splitIndex);
    content.writeLong(recordOffset);
    content.writeInt(length);
    attributeBuffer.writeAttributes(attributes);
  }

  private void decodeRecord(ByteReader records) {
    int splitIndex = records.readInt();
    long recordOffset = records.readLong();
    int length = records.readInt();
    RecordAttributes attributes = attributeBuffer.readAttributes(records);
    long timestamp = records.readLong();
    if (length == INVALID) {
      String cause = records.readString();
      handler.onInvalidRecord(
          splitIndex,
          recordOffset,
          timestamp,
          records.readBytes(records.readInt()),
          cause,
          attributes);
      return;
    }
    byte[] array = length == NO_VALUE ? null : records.getArray();
    int valueLength = Math.max(0, length);
    handler.decodeRecord(
        splitIndex,
        recordOffset,
        timestamp,
        array,
        records.skipBytes(valueLength),
        valueLength,
        attributes);
  }
}
