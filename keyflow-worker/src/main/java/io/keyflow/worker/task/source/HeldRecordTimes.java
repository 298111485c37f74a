package io.keyflow.worker.task.source;

import static java.util.Objects.requireNonNull;

import io.keyflow.protocol.assignment.SplitTimes;
import io.keyflow.protocol.manifest.HeldRecord;
import io.keyflow.protocol.manifest.SplitPosition;
import io.keyflow.runtime.Clock;
import io.keyflow.worker.shuffle.Progress;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * The times up to which one split had been read when later records passed its held ones (Q3).
 *
 * <p>Thread ownership: the source task's thread.
 */
final class HeldRecordTimes {
  private final List<HeldRecord> heldRecords;

  /** Each time holds for the held records after the previous entry's offset, up to its own. */
  private final NavigableMap<Long, Long> nanosByLastOffset = new TreeMap<>();

  /** {@code heldRecords} is the split's mutable list, which has those of {@code start}. */
  HeldRecordTimes(SplitPosition start, List<HeldRecord> heldRecords, Clock clock) {
    this.heldRecords = heldRecords;
    if (!heldRecords.isEmpty()) {
      nanosByLastOffset.put(
          heldRecords.getLast().getOffset(),
          clock.convertToElapsedNanos(SplitTimes.getHeldReadUpToMillis(start)));
    }
  }

  /**
   * Returns the time of the first held record, or {@link Progress#NO_INPUT}. A call must precede
   * each advance of the split's {@code readUpToNanos}.
   */
  long updateLimitNanos(long readUpToNanos) {
    if (heldRecords.isEmpty()) {
      nanosByLastOffset.clear();
      return Progress.NO_INPUT;
    }
    long lastOffset = heldRecords.getLast().getOffset();
    if (nanosByLastOffset.ceilingKey(lastOffset) == null) {
      nanosByLastOffset.put(lastOffset, readUpToNanos);
    }
    nanosByLastOffset.headMap(Math.min(lastOffset, heldRecords.getFirst().getOffset())).clear();
    return requireNonNull(nanosByLastOffset.firstEntry()).getValue();
  }
}
