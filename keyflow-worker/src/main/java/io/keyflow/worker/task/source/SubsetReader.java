package io.keyflow.worker.task.source;

import io.keyflow.api.connector.RecordAttributes;
import io.keyflow.api.connector.RecordHandler;
import io.keyflow.api.connector.ResumePosition;
import io.keyflow.api.connector.SourceReader;
import io.keyflow.api.connector.SplitPosition;
import java.io.IOException;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A view of a reader that reads only some of the assigned splits. The others keep their positions,
 * and their lag is unknown.
 *
 * <p>Thread ownership: the source task's thread.
 */
sealed class SubsetReader implements SourceReader permits BoundedReader {
  private final SourceReader reader;
  private int[] activeIndexes;
  private List<ResumePosition> positions = List.of();

  /** {@code activeIndexes} are the ascending indexes of the splits to read. */
  SubsetReader(SourceReader reader, int[] activeIndexes) {
    this.reader = reader;
    this.activeIndexes = activeIndexes;
  }

  /** Replaces the splits to read, from the next {@link #resumeSplits} on. */
  void setActiveIndexes(int[] activeIndexes) {
    this.activeIndexes = activeIndexes;
  }

  /** Decides whether a record that the reader has delivered is passed on. */
  boolean admitRecord(int splitIndex, long recordOffset) {
    return true;
  }

  @Override
  public void assignSplits(List<SplitPosition> splits) throws IOException {
    resumeSplits(splits.stream().map(ResumePosition::of).toList());
  }

  @Override
  public void resumeSplits(List<ResumePosition> splits) throws IOException {
    positions = splits;
    reader.resumeSplits(Arrays.stream(activeIndexes).mapToObj(splits::get).toList());
  }

  @Override
  public int poll(Duration timeout, RecordHandler handler) throws IOException {
    return reader.poll(
        timeout,
        new AttributedRecordHandler() {
          @Override
          public void onRecord(
              int splitIndex,
              long recordOffset,
              long timestampMillis,
              byte @Nullable [] array,
              int arrayOffset,
              int length,
              RecordAttributes attributes) {
            if (!admitRecord(activeIndexes[splitIndex], recordOffset)) {
              return;
            }
            handler.onRecord(
                activeIndexes[splitIndex],
                recordOffset,
                timestampMillis,
                array,
                arrayOffset,
                length,
                attributes);
          }

          @Override
          public void onInvalidRecord(
              int splitIndex,
              long recordOffset,
              long timestampMillis,
              byte[] prefix,
              String cause,
              RecordAttributes attributes) {
            if (!admitRecord(activeIndexes[splitIndex], recordOffset)) {
              return;
            }
            handler.onInvalidRecord(
                activeIndexes[splitIndex],
                recordOffset,
                timestampMillis,
                prefix,
                cause,
                attributes);
          }

          @Override
          public boolean shouldEndPoll() {
            return handler.shouldEndPoll();
          }
        });
  }

  @Override
  public long getPosition(int splitIndex) {
    int index = findReaderIndex(splitIndex);
    return index < 0 ? positions.get(splitIndex).position().offset() : reader.getPosition(index);
  }

  @Override
  public @Nullable ResumePosition getResumePosition(int splitIndex) {
    int index = findReaderIndex(splitIndex);
    return index < 0 ? null : reader.getResumePosition(index);
  }

  @Override
  public @Nullable IOException getSplitFailure(int splitIndex) {
    int index = findReaderIndex(splitIndex);
    return index < 0 ? null : reader.getSplitFailure(index);
  }

  @Override
  public long[] fetchEndOffsets() {
    throw new UnsupportedOperationException("A source task does not fetch end offsets");
  }

  @Override
  public long[] fetchWrittenEndOffsets() {
    return fetchEndOffsets();
  }

  @Override
  public long estimateLagRecords(int splitIndex) {
    int index = findReaderIndex(splitIndex);
    return index < 0 ? -1 : reader.estimateLagRecords(index);
  }

  /** An unknown lag with an age of 0 would let a split count as idle. */
  @Override
  public long getLagAgeNanos(int splitIndex) {
    int index = findReaderIndex(splitIndex);
    return index < 0 ? SplitLag.END_VALIDITY_NANOS : reader.getLagAgeNanos(index);
  }

  @Override
  public long getKnownEndOffset(int splitIndex) {
    int index = findReaderIndex(splitIndex);
    return index < 0 ? -1 : reader.getKnownEndOffset(index);
  }

  @Override
  public long getLastCompactedOffset(int splitIndex) {
    int index = findReaderIndex(splitIndex);
    return index < 0 ? -1 : reader.getLastCompactedOffset(index);
  }

  @Override
  public void limitPollSize(long maxBytes) {
    reader.limitPollSize(maxBytes);
  }

  @Override
  public void alignDeliveries(long delayNanos, long periodNanos) {
    reader.alignDeliveries(delayNanos, periodNanos);
  }

  @Override
  public boolean isDeliveringOnSchedule() {
    return reader.isDeliveringOnSchedule();
  }

  @Override
  public boolean maintainConnections() {
    return reader.maintainConnections();
  }

  @Override
  public void refreshLag() {
    reader.refreshLag();
  }

  @Override
  public void wakeUp() {
    reader.wakeUp();
  }

  @Override
  public void close() throws IOException {
    reader.close();
  }

  /** Returns a negative number for a split that is not read. */
  private int findReaderIndex(int splitIndex) {
    return Arrays.binarySearch(activeIndexes, splitIndex);
  }
}
