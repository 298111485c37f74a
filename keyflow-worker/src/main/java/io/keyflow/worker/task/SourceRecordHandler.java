package io.keyflow.worker.task;

import io.keyflow.api.codec.DecodeException;
import io.keyflow.api.connector.RecordHandler;
import io.keyflow.api.format.RecordDecoder;
import io.keyflow.api.graph.SourceNode;
import io.keyflow.api.time.EventTime;
import io.keyflow.operators.RecordMetadata;
import java.util.Arrays;
import java.util.List;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Decodes the records of one source task and attempt, and passes them to its edges. A record is
 * either emitted entirely or rejected. After an exception in the job's code all records are
 * ignored, and the task must take no snapshot.
 *
 * <p>Thread ownership: the source task's thread.
 */
final class SourceRecordHandler<T> implements RecordHandler {
  private final RecordDecoder<T> decoder;
  private final @Nullable EventTime<T> eventTime;
  private final int maxRecordBytes;
  private final TaskAttempt attempt;
  private final SplitState[] splits;
  private final TaskOutput<T> output;
  private final LongSupplier batchStart;
  private final RecordMetadata metadata = new RecordMetadata();
  private boolean isInBatch;
  private long wallMillis;
  private boolean hasFailed;

  /**
   * Creates a handler.
   *
   * @param batchStart called at the first record of each poll; returns the wall-clock milliseconds
   */
  SourceRecordHandler(
      SourceNode<T> node,
      SourceConfig config,
      TaskAttempt attempt,
      List<SplitState> splits,
      TaskOutput<T> output,
      LongSupplier batchStart) {
    this.decoder = node.format().createDecoder();
    this.eventTime = node.eventTime();
    this.maxRecordBytes = config.maxRecordSize().toIntBytes();
    this.attempt = attempt;
    this.splits = splits.toArray(SplitState[]::new);
    this.output = output;
    this.batchStart = batchStart;
  }

  boolean hasFailed() {
    return hasFailed;
  }

  /** Must be called after each poll. */
  void endBatch() {
    isInBatch = false;
  }

  @Override
  public void onRecord(
      int splitIndex,
      long recordOffset,
      long timestampMillis,
      byte @Nullable [] array,
      int arrayOffset,
      int length) {
    if (hasFailed) {
      return;
    }
    if (!isInBatch) {
      isInBatch = true;
      wallMillis = batchStart.getAsLong();
    }
    SplitState split = splits[splitIndex];
    long sourceTimestamp = timestampMillis < 0 ? wallMillis : Math.min(timestampMillis, wallMillis);
    split.advanceSourceTime(sourceTimestamp);
    if (array == null) {
      output.rejectRecord(createRejection(splitIndex, recordOffset, "The record has no value"));
      return;
    }
    metadata.set(sourceTimestamp, sourceTimestamp, split.getNumber(), recordOffset);
    String rejectionCause = emitRecord(split, array, arrayOffset, length);
    if (rejectionCause != null) {
      onInvalidRecord(
          splitIndex,
          recordOffset,
          Arrays.copyOfRange(array, arrayOffset, arrayOffset + length),
          rejectionCause);
    }
  }

  @Override
  public void onInvalidRecord(int splitIndex, long recordOffset, byte[] prefix, String cause) {
    output.rejectRecord(createRejection(splitIndex, recordOffset, cause).addContent(prefix));
  }

  /** Returns the cause if the record must be rejected, and otherwise null. */
  private @Nullable String emitRecord(SplitState split, byte[] array, int arrayOffset, int length) {
    if (length > maxRecordBytes) {
      return "The record has %d bytes; source.max-record-size is %d"
          .formatted(length, maxRecordBytes);
    }
    T event;
    try {
      event = decoder.decode(array, arrayOffset, length);
    } catch (RuntimeException | StackOverflowError e) {
      return e instanceof DecodeException ? String.valueOf(e.getMessage()) : e.toString();
    }
    try {
      emitEvent(split, event);
    } catch (UnroutableEventException e) {
      return e.getMessage();
    } catch (RuntimeException | StackOverflowError | AssertionError | LinkageError e) {
      hasFailed = true;
      TaskFailures.reportFailure(
          attempt,
          "A stateless function failed: " + e,
          split.getNumber(),
          metadata.getSourceOffset(),
          e);
    }
    return null;
  }

  private void emitEvent(SplitState split, T event) {
    if (eventTime == null) {
      output.emitEvent(event, metadata);
      return;
    }
    long timestamp = eventTime.timestampExtractor().applyAsLong(event);
    metadata.set(
        timestamp, metadata.getSourceTimestamp(), split.getNumber(), metadata.getSourceOffset());
    output.emitEvent(event, metadata);
    split.advanceEventTime(eventTime.advanceWatermark(Long.MIN_VALUE, timestamp, wallMillis));
  }

  private RejectedRecord createRejection(int splitIndex, long recordOffset, String cause) {
    return new RejectedRecord(
        attempt.splits(), splits[splitIndex].getNumber(), recordOffset, cause);
  }
}
