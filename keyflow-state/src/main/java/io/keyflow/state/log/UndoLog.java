package io.keyflow.state.log;

import io.keyflow.state.UndoSpill;
import io.keyflow.state.table.KeyGroup;
import io.keyflow.state.table.TableSchema;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/**
 * The records that return a store to an earlier barrier (K2). A generation holds the records
 * between one barrier and the next. Records name keys, not addresses, so compaction ignores them.
 *
 * <p>Past its memory limit the log spills its oldest records. It discards its oldest generations if
 * it has no spill, or the disk is too slow, or a restore would be faster. If the current one alone
 * is too large, nothing is recorded until the next barrier.
 *
 * <p>Thread ownership: the store's writer.
 */
public final class UndoLog {
  /** With the memory limit of about a quarter of the state, a restore reads no more than this. */
  private static final int SPILLED_BYTES_PER_MEMORY_BYTE = 4;

  /** Several seconds of a task's maximum rate. */
  private static final long MIN_SPILL_LIMIT_BYTES = 512 << 20;

  private static final long MIN_UNWRITTEN_LIMIT_BYTES = 4 << 20;

  /** Learns which keys a rollback changes. */
  public interface KeyListener {
    /** Is called at least once for each key whose state or held events are undone. */
    void onKeyUndone(KeyGroup group, int keyHash);
  }

  private final ArrayDeque<UndoGeneration> closedGenerations = new ArrayDeque<>();
  private final UndoGeneration.Totals totals = new UndoGeneration.Totals();

  /** The newest records of {@link #openGeneration}. */
  private final SegmentBuffer buffer = new SegmentBuffer();

  private TableSchema schema;
  private @Nullable UndoSpill spill;

  /** Null while nothing is recorded. */
  private @Nullable UndoGeneration openGeneration;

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

  public void setSpill(UndoSpill spill) {
    this.spill = spill;
  }

  /** Limits the memory to the greater argument. The spill's share can lower {@code minBytes}. */
  public void setLimitBytes(long minBytes, long stateShareBytes) {
    limitBytes =
        Math.max(
            stateShareBytes,
            spill == null ? minBytes : Math.min(minBytes, spill.getMemoryShareBytes()));
  }

  /** Returns the size of the records that are not spilled. */
  public long getSizeBytes() {
    return totals.memoryBytes + buffer.getSizeBytes();
  }

  /** Returns the size of all records ever written, in multiples of the limit. */
  public double getTurnover() {
    return closedTurnover + (double) buffer.getSizeBytes() / Math.max(1, limitBytes);
  }

  /** Marks the present state as that of {@code checkpointId}. */
  public void startGeneration(long checkpointId) {
    closeGeneration();
    openGeneration = new UndoGeneration(checkpointId, totals);
    enforceLimit();
  }

  /** Discards the records that precede {@code checkpointId}. */
  public void discardBefore(long checkpointId) {
    while (!closedGenerations.isEmpty()
        && closedGenerations.getFirst().startCheckpointId < checkpointId) {
      closedGenerations.removeFirst().discardRecords();
    }
  }

  /** Discards everything, and records nothing until {@link #startGeneration}. */
  public void clear() {
    closeGeneration();
    discardBefore(Long.MAX_VALUE);
  }

  /**
   * Undoes every change since {@code checkpointId}, and keeps the generations before it (M5). If
   * the log does not reach back to it, clears the log and returns false; the key groups may then be
   * partly undone. Nothing is recorded until {@link #startGeneration}.
   */
  public boolean rollBack(
      long checkpointId, IntFunction<@Nullable KeyGroup> groups, KeyListener keyListener) {
    closeGeneration();
    if (closedGenerations.stream().noneMatch(closed -> closed.startCheckpointId == checkpointId)) {
      clear();
      return false;
    }
    var applier = new UndoApplier(schema, groups, keyListener);
    while (!closedGenerations.isEmpty()
        && closedGenerations.getLast().startCheckpointId >= checkpointId) {
      if (!closedGenerations.getLast().undoRecords(applier)) {
        clear();
        return false;
      }
      closedGenerations.removeLast().discardRecords();
    }
    return true;
  }

  /** Returns whether anything has been recorded since the last barrier. */
  public boolean hasOpenRecords() {
    return buffer.getSizeBytes() > 0 || (openGeneration != null && !openGeneration.isEmpty());
  }

  boolean isRecording() {
    return openGeneration != null;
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
    if (spill != null && getSizeBytes() > limitBytes) {
      spillOldestRecords(spill);
    }
    while (!closedGenerations.isEmpty() && exceedsLimits()) {
      closedGenerations.removeFirst().discardRecords();
    }
    if (exceedsLimits()) {
      clear();
    }
  }

  private void spillOldestRecords(UndoSpill destination) {
    long targetBytes = limitBytes - Math.min(limitBytes / 2, UndoGeneration.RUN_BYTES);
    List<UndoGeneration> generations = new ArrayList<>(closedGenerations);
    if (openGeneration != null) {
      closedTurnover = getTurnover();
      openGeneration.addSegments(buffer.takeSegments());
      generations.add(openGeneration);
    }
    for (UndoGeneration generation : generations) {
      while (generation.hasRecordsInMemory() && getSizeBytes() > targetBytes) {
        generation.spillRun(destination);
      }
    }
  }

  private boolean exceedsLimits() {
    if (getSizeBytes() > limitBytes) {
      return true;
    }
    if (totals.spilledBytes == 0) {
      return false;
    }
    long unwrittenBytes =
        closedGenerations.stream().mapToLong(UndoGeneration::countUnwrittenBytes).sum()
            + (openGeneration == null ? 0 : openGeneration.countUnwrittenBytes());
    return unwrittenBytes > Math.max(MIN_UNWRITTEN_LIMIT_BYTES, limitBytes / 2)
        || totals.spilledBytes / SPILLED_BYTES_PER_MEMORY_BYTE
            > Math.max(MIN_SPILL_LIMIT_BYTES / SPILLED_BYTES_PER_MEMORY_BYTE, limitBytes);
  }

  private void closeGeneration() {
    if (openGeneration != null) {
      closedTurnover = getTurnover();
      openGeneration.addSegments(buffer.takeLastSegments());
      openGeneration.markClosed();
      closedGenerations.addLast(openGeneration);
      openGeneration = null;
    }
  }
}
