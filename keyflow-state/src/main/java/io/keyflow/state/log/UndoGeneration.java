package io.keyflow.state.log;

import io.keyflow.state.ByteQueue;
import io.keyflow.state.SharedBytes;
import io.keyflow.state.UndoSpill;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Optional;

/**
 * The undo records between one barrier and the next. The older ones may be spilled.
 *
 * <p>Thread ownership: the store's writer.
 */
final class UndoGeneration {
  /** The applier reads a run of this size without an overflow array. */
  static final int RUN_BYTES = RecordInput.READ_BYTES;

  /** The heap memory of a generation, which bounds their number while the input is idle. */
  private static final int OVERHEAD_BYTES = 64;

  private record SpilledRun(UndoSpill.Run run, int sizeBytes) {}

  /** The sums over all generations of one log. */
  static final class Totals {
    long memoryBytes;
    long spilledBytes;
  }

  final long startCheckpointId;
  private final Totals totals;
  private final List<SpilledRun> runs = new ArrayList<>();
  private final Deque<SharedBytes> segments = new ArrayDeque<>(0);
  private int writtenRunCount;
  private long unwrittenBytes;
  private boolean isClosed;

  UndoGeneration(long startCheckpointId, Totals totals) {
    this.startCheckpointId = startCheckpointId;
    this.totals = totals;
  }

  boolean isEmpty() {
    return runs.isEmpty() && segments.isEmpty();
  }

  boolean hasRecordsInMemory() {
    return !segments.isEmpty();
  }

  /** Takes ownership of {@code added}. */
  void addSegments(List<SharedBytes> added) {
    for (SharedBytes segment : added) {
      segments.addLast(segment);
      totals.memoryBytes += segment.getLength();
    }
  }

  void markClosed() {
    isClosed = true;
    totals.memoryBytes += OVERHEAD_BYTES;
  }

  /** Spills the oldest segments in memory, of which there must be one. */
  void spillRun(UndoSpill spill) {
    List<SharedBytes> spilled = new ArrayList<>();
    int sizeBytes = 0;
    do {
      spilled.add(segments.removeFirst());
      sizeBytes += spilled.getLast().getLength();
    } while (!segments.isEmpty() && segments.getFirst().getLength() <= RUN_BYTES - sizeBytes);
    runs.add(new SpilledRun(spill.spillSegments(spilled), sizeBytes));
    totals.memoryBytes -= sizeBytes;
    totals.spilledBytes += sizeBytes;
    unwrittenBytes += sizeBytes;
  }

  /** Returns an upper bound of the spilled bytes that are still in memory. */
  long countUnwrittenBytes() {
    while (writtenRunCount < runs.size() && runs.get(writtenRunCount).run().isWritten()) {
      unwrittenBytes -= runs.get(writtenRunCount++).sizeBytes();
    }
    return unwrittenBytes;
  }

  /** Applies all records, newest first. Returns false, having applied some, if a run is lost. */
  boolean undoRecords(UndoApplier applier) {
    for (SharedBytes segment : segments.reversed()) {
      var bytes = new ByteQueue();
      segment.retain();
      bytes.addChunk(segment);
      applier.undoRecords(bytes, segment.getLength());
    }
    for (SpilledRun spilled : runs.reversed()) {
      Optional<ByteQueue> bytes = spilled.run().readBytes();
      if (bytes.isEmpty()) {
        return false;
      }
      applier.undoRecords(bytes.get(), spilled.sizeBytes());
    }
    return true;
  }

  void discardRecords() {
    for (SharedBytes segment : segments) {
      totals.memoryBytes -= segment.getLength();
      segment.release();
    }
    for (SpilledRun spilled : runs) {
      totals.spilledBytes -= spilled.sizeBytes();
      spilled.run().discard();
    }
    totals.memoryBytes -= isClosed ? OVERHEAD_BYTES : 0;
  }
}
