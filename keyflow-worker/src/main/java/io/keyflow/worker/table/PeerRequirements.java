package io.keyflow.worker.table;

import io.keyflow.protocol.manifest.SplitPosition;
import io.keyflow.worker.table.ReferenceTables.RequiredOffset;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * The table rows that other workers had when they sent records to this one. Requirements are
 * numbered, and a batch waits only for those that preceded it, so a table that changes all the time
 * does not stop the tasks. Thread-safe.
 */
final class PeerRequirements {
  private static final int MAX_PENDING_COUNT = 256;

  /** {@code offsets} include those of all earlier requirements that were unmet at its time. */
  private record Requirement(long number, List<RequiredOffset> offsets) {}

  private final Deque<Requirement> pending = new ArrayDeque<>();

  /** Offsets that the source has lost. Workers would otherwise pass them to each other forever. */
  private final Set<SplitPosition> lostOffsets = new HashSet<>();

  private volatile long lastNumber;
  private volatile long metNumber;

  long getLastNumber() {
    return lastNumber;
  }

  synchronized void addOffset(RequiredOffset required) {
    List<RequiredOffset> offsets = new ArrayList<>(listUnmetOffsets());
    if (required.isMet()
        || lostOffsets.contains(required.position())
        || offsets.stream().anyMatch(other -> other.includes(required))) {
      return;
    }
    offsets.removeIf(required::includes);
    offsets.add(required);
    if (pending.size() == MAX_PENDING_COUNT) {
      pending.removeLast();
    }
    pending.addLast(new Requirement(lastNumber + 1, offsets));
    lastNumber = pending.getLast().number();
    required.discoverSplit();
  }

  synchronized List<RequiredOffset> listUnmetOffsets() {
    removeMetRequirements();
    return pending.isEmpty()
        ? List.of()
        : pending.getLast().offsets().stream().filter(offset -> !offset.isMet()).toList();
  }

  boolean areMetUpTo(long number) {
    if (number > metNumber) {
      removeMetRequirements();
    }
    return number <= metNumber;
  }

  private synchronized void removeMetRequirements() {
    while (!pending.isEmpty()
        && pending.getFirst().offsets().stream().allMatch(RequiredOffset::isMet)) {
      Requirement met = pending.removeFirst();
      met.offsets().stream()
          .filter(offset -> !offset.isRead())
          .forEach(offset -> lostOffsets.add(offset.position()));
      metNumber = met.number();
    }
  }
}
