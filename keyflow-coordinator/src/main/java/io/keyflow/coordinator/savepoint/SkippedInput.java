package io.keyflow.coordinator.savepoint;

import io.keyflow.protocol.manifest.InputPosition;
import io.keyflow.protocol.manifest.SplitPosition;
import io.keyflow.protocol.rejected.ReplayRecord;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;

/** Tells which input a restored state lacks and the job does not read again. Immutable. */
final class SkippedInput {
  /** Finds a record's split by its name, also under another source after a rename. */
  private record Positions(Map<String, List<SplitPosition>> bySplitName) {
    Positions(List<SplitPosition> positions) {
      this(
          positions.stream()
              .collect(Collectors.groupingBy(position -> position.getId().getSplit())));
    }

    Optional<SplitPosition> findPosition(ReplayRecord record) {
      List<SplitPosition> candidates = bySplitName.getOrDefault(record.getPartition(), List.of());
      return candidates.stream()
          .filter(position -> position.getId().getSource().equals(record.getSource()))
          .findFirst()
          .or(() -> candidates.stream().findFirst());
    }
  }

  private final Positions previous;
  private final Positions reflected;
  private final Positions starts;
  private final Set<String> readIdentities;
  private final boolean isAnySkipped;
  private final long lastDropCheckpointId;

  /**
   * Compares three sets of positions.
   *
   * @param previous those before the restore
   * @param reflected those up to which the restored state accounts for every record
   * @param starts those at which reading continues. The first of a split counts
   * @param lastDropCheckpointId after it, a split can have lost its position only by a rename
   */
  SkippedInput(
      InputPosition previous,
      InputPosition reflected,
      List<SplitPosition> starts,
      boolean isAnySkipped,
      long lastDropCheckpointId) {
    this.lastDropCheckpointId = lastDropCheckpointId;
    this.previous = new Positions(previous.getSplitsList());
    this.reflected = new Positions(reflected.getSplitsList());
    this.starts = new Positions(starts);
    this.readIdentities =
        starts.stream().map(SplitPosition::getIdentity).collect(Collectors.toSet());
    this.isAnySkipped = isAnySkipped;
  }

  /** Output has no origin, so any skipped input can have produced it. */
  boolean includesOrigin(ReplayRecord record) {
    if (record.getPartition().isEmpty()) {
      return isAnySkipped && !record.getSink().isEmpty();
    }
    Optional<SplitPosition> restored = reflected.findPosition(record);
    if (restored.isPresent() && record.getOffset() < restored.get().getNextOffset()) {
      return false;
    }
    Optional<String> identity =
        previous.findPosition(record).or(() -> restored).map(SplitPosition::getIdentity);
    Optional<SplitPosition> start =
        starts
            .findPosition(record)
            .filter(
                position -> identity.orElse(position.getIdentity()).equals(position.getIdentity()));
    if (start.isEmpty() && identity.isEmpty()) {
      return record.getCheckpointId() < lastDropCheckpointId;
    }
    // Without a start, the data is either gone or read under another name.
    return start.isPresent()
        ? record.getOffset() < start.get().getNextOffset()
        : identity.filter(readIdentities::contains).isEmpty();
  }
}
