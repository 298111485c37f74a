package io.keyflow.state.log;

import io.keyflow.state.SharedBytes;
import io.keyflow.state.table.KeyGroup;
import io.keyflow.state.table.TableSchema;
import java.util.ArrayDeque;
import java.util.List;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/**
 * The records that return a store to an earlier barrier (K2). A generation holds the records
 * between one barrier and the next. Records name keys, not addresses, so compaction ignores them.
 *
 * <p>Past its size limit the log discards its oldest generations. If the current one alone is too
 * large, nothing is recorded until the next barrier.
 *
 * <p>Thread ownership: the store's writer.
 */
public final class UndoLog {
  /** The heap memory of a generation, which bounds their number while the input is idle. */
  private static final int GENERATION_OVERHEAD_BYTES = 64;

  /** Learns which keys a rollback changes. */
  public interface KeyListener {
    /** Is called at least once for each key whose state or held events are undone. */
    void onKeyUndone(KeyGroup group, int keyHash);
  }

  private record Generation(long startCheckpointId, List<SharedBytes> segments, long sizeBytes) {}

  private final ArrayDeque<Generation> closedGenerations = new ArrayDeque<>();
  private final SegmentBuffer buffer = new SegmentBuffer();
  private TableSchema schema;
  private long startCheckpointId;
  private boolean isRecording;
  private long closedBytes;
  private long limitBytes;
  private double closedTurnover;

  public UndoLog(TableSchema schema, long limitBytes) {
    this.schema = schema;
    this.limitBytes = limitBytes;
  }

  /** Replaces the schema with one that extends it, with which all records stay valid. */
  public void setSchema(TableSchema extendedSchema) {
    schema = extendedSchema;
  }

  public void setLimitBytes(long limitBytes) {
    this.limitBytes = limitBytes;
  }

  public long getSizeBytes() {
    return closedBytes + buffer.getSizeBytes();
  }

  /** Returns the size of all records ever written, in multiples of the limit. */
  public double getTurnover() {
    return closedTurnover + (double) buffer.getSizeBytes() / Math.max(1, limitBytes);
  }

  /** Marks the present state as that of {@code checkpointId}. */
  public void startGeneration(long checkpointId) {
    closeGeneration();
    startCheckpointId = checkpointId;
    isRecording = true;
    enforceLimit();
  }

  /** Discards the records that precede {@code checkpointId}. */
  public void discardBefore(long checkpointId) {
    while (!closedGenerations.isEmpty()
        && closedGenerations.getFirst().startCheckpointId < checkpointId) {
      discardGeneration(closedGenerations.removeFirst());
    }
  }

  /** Discards everything, and records nothing until {@link #startGeneration}. */
  public void clear() {
    discardBefore(Long.MAX_VALUE);
    closedTurnover = getTurnover();
    buffer.clear();
    isRecording = false;
  }

  /**
   * Undoes every change since {@code checkpointId}, and keeps the generations before it (M5). If
   * the log does not reach back to it, clears the log and returns false. Nothing is recorded until
   * {@link #startGeneration}.
   */
  public boolean rollBack(
      long checkpointId, IntFunction<@Nullable KeyGroup> groups, KeyListener keyListener) {
    closeGeneration();
    isRecording = false;
    if (closedGenerations.stream().noneMatch(closed -> closed.startCheckpointId == checkpointId)) {
      clear();
      return false;
    }
    var applier = new UndoApplier(schema, groups, keyListener);
    while (!closedGenerations.isEmpty()
        && closedGenerations.getLast().startCheckpointId >= checkpointId) {
      Generation generation = closedGenerations.removeLast();
      generation.segments.reversed().forEach(applier::undoSegment);
      discardGeneration(generation);
    }
    return true;
  }

  /** Returns whether anything has been recorded since the last barrier. */
  public boolean hasOpenRecords() {
    return buffer.getSizeBytes() > 0;
  }

  boolean isRecording() {
    return isRecording;
  }

  /** Returns the output for one change record. The log must be recording. */
  SegmentBuffer beginRecord(KeyGroup group) {
    RecordWriter.writeKeyGroup(buffer, group.getId());
    return buffer;
  }

  SegmentBuffer getBuffer() {
    return buffer;
  }

  void endRecord() {
    buffer.endRecord();
    if (getSizeBytes() > limitBytes) {
      enforceLimit();
    }
  }

  private void enforceLimit() {
    while (getSizeBytes() > limitBytes && !closedGenerations.isEmpty()) {
      discardGeneration(closedGenerations.removeFirst());
    }
    if (getSizeBytes() > limitBytes) {
      clear();
    }
  }

  private void closeGeneration() {
    if (isRecording) {
      closedTurnover = getTurnover();
      long sizeBytes = buffer.getSizeBytes() + GENERATION_OVERHEAD_BYTES;
      closedGenerations.addLast(
          new Generation(startCheckpointId, buffer.takeLastSegments(), sizeBytes));
      closedBytes += sizeBytes;
    }
  }

  private void discardGeneration(Generation generation) {
    generation.segments.forEach(SharedBytes::release);
    closedBytes -= generation.sizeBytes;
  }
}
