package io.keyflow.worker.serving;

import io.keyflow.query.backend.ReadOptions;
import io.keyflow.query.backend.ReadWait;
import io.keyflow.routing.InputPosition;
import io.keyflow.worker.task.SplitCatalog;
import io.keyflow.worker.task.keyed.AppliedOffsets;
import io.keyflow.worker.task.keyed.AppliedOffsets.Snapshot;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Waits until one key group reflects one record (Q5). Thread-safe. */
final class PositionWait implements ReadWait {
  /** The number of the position's split in {@code splits}, or -1. */
  private record Resolution(SplitCatalog splits, int split) {}

  /** Covers the difference between two workers' readings of the cluster time. */
  private static final long CLOCK_MARGIN_MILLIS = 20;

  private final AppliedOffsets applied;
  private final long startMillis;
  private final InputPosition position;
  private final long attempt;
  private final int keyGroup;
  private volatile @Nullable Resolution resolution;

  /** The position's partition is the one that has its name at {@code startMillis}, or later. */
  PositionWait(
      AppliedOffsets applied,
      InputPosition position,
      long attempt,
      int keyGroup,
      long startMillis) {
    this.startMillis = startMillis;
    this.applied = applied;
    this.position = position;
    this.attempt = attempt;
    this.keyGroup = keyGroup;
  }

  /** A key group that has left in a handoff no longer follows its task's input. */
  boolean isApplied() {
    Snapshot snapshot = applied.getSnapshot();
    return snapshot != null
        && snapshot.attempt() == attempt
        && snapshot.keyGroups().get(keyGroup)
        && snapshot.offsets().containsRecord(findSplit(snapshot.splits()), position.offset())
        && snapshot
            .offsets()
            .isIdCheckedAfter(findSplit(snapshot.splits()), startMillis + CLOCK_MARGIN_MILLIS);
  }

  @Override
  public ReadOptions continueOptions(ReadOptions options) {
    return options.withStartMillis(startMillis);
  }

  @Override
  public @Nullable CompletableFuture<?> findPendingChange() {
    CompletableFuture<?> change = applied.getNextChange();
    return isApplied() ? null : change;
  }

  @Override
  public String describeCondition() {
    String condition = "the record " + position;
    Snapshot snapshot = applied.getSnapshot();
    if (snapshot == null) {
      return condition;
    }
    int split = findSplit(snapshot.splits());
    if (split < 0) {
      return condition + ", whose partition the source does not have";
    }
    long nextOffset = snapshot.offsets().getNextOffset(split);
    if (!snapshot.offsets().isIdCheckedAfter(split, startMillis + CLOCK_MARGIN_MILLIS)) {
      return condition + ", as the source has not confirmed that the partition still has that name";
    }
    if (nextOffset > position.offset()) {
      return condition + ", which is held after a failure of the job's code";
    }
    return nextOffset < 0
        ? condition
        : condition + ", as the view's stage has applied only the offsets below " + nextOffset;
  }

  private int findSplit(SplitCatalog splits) {
    Resolution known = resolution;
    if (known == null || !known.splits.equals(splits)) {
      known = new Resolution(splits, splits.findPartition(position.source(), position.partition()));
      resolution = known;
    }
    return known.split;
  }
}
