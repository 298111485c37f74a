package io.keyflow.worker.task.source;

import io.keyflow.api.connector.ResumePosition;
import io.keyflow.protocol.manifest.HeldRecord;
import io.keyflow.protocol.manifest.SplitId;
import io.keyflow.protocol.manifest.SplitPosition;
import io.keyflow.worker.shuffle.Watermark;
import io.keyflow.worker.task.JobClock;
import io.keyflow.worker.task.SplitCatalog;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The position and the clocks of one split in one attempt.
 *
 * <p>Thread ownership: the source task's thread.
 */
final class SplitState {
  private final SplitPosition start;
  private final int number;
  private final @Nullable SplitWatermark watermark;
  private final BlockedRecords blockedRecords = new BlockedRecords();
  private final Redelivery redelivery = new Redelivery();
  private final List<HeldRecord> heldRecords;
  private final SplitRetrySchedule retrySchedule;

  /** The offset after the records that the reader has delivered. */
  private long readerOffset;

  private String identity = "";
  private String fingerprint = "";
  private long recordTimeMillis = Long.MIN_VALUE;
  private long readUpToNanos = Long.MIN_VALUE;
  private long endCheckMillis;

  /** {@code watermark} is null for a source without event time. */
  SplitState(
      SplitPosition start,
      int number,
      @Nullable SplitWatermark watermark,
      SplitRetrySchedule retrySchedule) {
    this.retrySchedule = retrySchedule;
    this.start = start;
    this.number = number;
    this.watermark = watermark;
    heldRecords = new ArrayList<>(start.getHeldRecordsList());
    advanceTo(start);
  }

  /** Returns the split's number in the {@link SplitCatalog}. */
  int getNumber() {
    return number;
  }

  String getName() {
    return start.getId().getSplit();
  }

  SplitId getId() {
    return start.getId();
  }

  String getIdentity() {
    return identity;
  }

  SplitPosition getStartPosition() {
    return start;
  }

  static ResumePosition toResumePosition(SplitPosition position) {
    return new ResumePosition(
        new io.keyflow.api.connector.SplitPosition(
            position.getId().getSplit(), position.getIdentity(), position.getNextOffset()),
        position.getFingerprint(),
        position.getCatchUpFingerprint());
  }

  /** Keeps the identity and the fingerprint that the reader had at {@link #getNextOffset}. */
  void recordResumePosition(@Nullable ResumePosition position) {
    if (position != null) {
      identity = position.position().identity();
      fingerprint = position.fingerprint();
    }
  }

  /** Returns the offset of the first record that is not in the task's output yet. */
  long getNextOffset() {
    return blockedRecords.isEmpty() ? readerOffset : blockedRecords.getFirstOffset();
  }

  /** Returns the position to which the reader must seek, which precedes the dropped records. */
  SplitPosition prepareSeek() {
    if (blockedRecords.isDropping()) {
      readerOffset = blockedRecords.takeDroppedOffset();
    }
    return createPosition().toBuilder().setNextOffset(readerOffset).build();
  }

  long getReaderOffset() {
    return readerOffset;
  }

  /** Returns whether the next record cannot simply be passed to the job's code. */
  boolean isInterrupted() {
    return !blockedRecords.isEmpty() || blockedRecords.hasExpectedHead() || redelivery.isPending();
  }

  BlockedRecords getBlockedRecords() {
    return blockedRecords;
  }

  SplitRetrySchedule getRetrySchedule() {
    return retrySchedule;
  }

  Redelivery getRedelivery() {
    return redelivery;
  }

  /** Returns the mutable list of the records that later ones have passed, in offset order. */
  List<HeldRecord> getHeldRecords() {
    return heldRecords;
  }

  /** Continues from a checkpoint, or from the end of a replayed segment. */
  void advanceTo(SplitPosition position) {
    blockedRecords.setExpectedHead(retrySchedule.restorePosition(position));
    identity = position.getIdentity();
    fingerprint = position.getFingerprint();
    advanceTo(
        position.getNextOffset(),
        position.hasSourceTimeMillis() ? position.getSourceTimeMillis() : Long.MIN_VALUE);
    if (watermark != null) {
      watermark.restorePosition(position);
    }
  }

  void advanceTo(long offset, long newRecordTimeMillis) {
    readerOffset = offset;
    redelivery.advanceTo(offset);
    blockedRecords.advanceTo(offset);
    recordTimeMillis = Math.max(recordTimeMillis, newRecordTimeMillis);
  }

  /** See {@link SplitWatermark#addEvent}. */
  void addEvent(long timestamp, long recordTimestamp, long wallMillis) {
    if (watermark != null) {
      watermark.addEvent(timestamp, recordTimestamp, wallMillis);
    }
  }

  /**
   * Records how far the split has been read, after a poll.
   *
   * @param confirmedNanos {@link SplitLag#getReadUpToNanos} if the source has confirmed it in this
   *     attempt, and otherwise {@code Long.MIN_VALUE}
   * @param seemsEmpty whether a reader that never knows its lag has delivered nothing
   */
  void addSample(long confirmedNanos, boolean seemsEmpty, long nowNanos) {
    long estimateNanos = seemsEmpty ? nowNanos : confirmedNanos;
    if (estimateNanos != Long.MIN_VALUE && heldRecords.isEmpty()) {
      readUpToNanos = Math.max(readUpToNanos, estimateNanos - SplitLag.END_VALIDITY_NANOS);
    }
    if (watermark != null) {
      watermark.addSample(confirmedNanos, seemsEmpty, nowNanos);
    }
  }

  /** Returns the cluster time at which the reader last found the split's end, or 0. */
  long getEndCheckMillis() {
    return endCheckMillis;
  }

  void setEndCheckMillis(long clusterMillis) {
    endCheckMillis = Math.max(0, clusterMillis);
  }

  /** See {@link SplitWatermark#addMemoryPause}. */
  void addMemoryPause(long nowNanos) {
    if (watermark != null) {
      watermark.addMemoryPause(nowNanos);
    }
  }

  /** Returns the greatest record timestamp so far, or {@code Long.MIN_VALUE}. */
  long getRecordTimeMillis() {
    return recordTimeMillis;
  }

  Watermark getWatermark() {
    if (watermark == null) {
      return Watermark.NONE;
    }
    return hasEnded() ? watermark.getEndedWatermark() : watermark.getMergeableWatermark();
  }

  /** Returns whether all records before the end offset of a bounded split are in the output. */
  boolean hasEnded() {
    return start.hasEndOffset() && getNextOffset() >= start.getEndOffset() && heldRecords.isEmpty();
  }

  /**
   * Returns the time up to which the split has been read in this epoch, or {@code Long.MIN_VALUE}.
   * It does not pass a held record.
   */
  long getReadUpToNanos() {
    return readUpToNanos == Long.MIN_VALUE
        ? Long.MIN_VALUE
        : readUpToNanos + SplitLag.END_VALIDITY_NANOS;
  }

  /** Returns the job time up to which the split has been read (K6), or {@code Long.MIN_VALUE}. */
  long getSourceTimeMillis(JobClock jobClock) {
    return readUpToNanos == Long.MIN_VALUE
        ? Long.MIN_VALUE
        : jobClock.convertToJobMillis(readUpToNanos);
  }

  SplitPosition createPosition() {
    SplitPosition.Builder position =
        start.toBuilder()
            .setNextOffset(getNextOffset())
            .clearHeldRecords()
            .addAllHeldRecords(heldRecords)
            .setIdentity(identity)
            .setFingerprint(fingerprint);
    retrySchedule.writePosition(position, blockedRecords.findFailedHead());
    if (watermark != null) {
      watermark.writePosition(position);
    }
    if (recordTimeMillis != Long.MIN_VALUE) {
      position.setSourceTimeMillis(recordTimeMillis);
    }
    return position.build();
  }
}
