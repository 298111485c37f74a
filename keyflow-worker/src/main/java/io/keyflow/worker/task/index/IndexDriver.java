package io.keyflow.worker.task.index;

import io.keyflow.api.graph.IndexNode;
import io.keyflow.operators.index.StageIndexes;
import io.keyflow.protocol.assignment.KeyGroupSets;
import io.keyflow.protocol.control.WaitCondition;
import io.keyflow.protocol.manifest.IndexFill;
import io.keyflow.protocol.manifest.StageWatermark;
import io.keyflow.routing.KeyGroups;
import io.keyflow.runtime.Clock;
import io.keyflow.worker.shuffle.Progress;
import java.util.BitSet;
import java.util.List;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * The index work of one keyed task in one epoch.
 *
 * <p>Invariant (Q7): a task of a primary stage reports an index as filled only after it has emitted
 * the entries of all its keys. A task of the generated stage answers only after that report has
 * arrived on all inputs, in this epoch or before its checkpoint. Within one definition of an index,
 * the filled key groups only grow, so checkpoints and handoffs take their union.
 *
 * <p>Thread ownership: the keyed task's thread.
 */
public final class IndexDriver {
  /** A slice of a fill or a sweep ends at either limit, and the task then handles its input. */
  private static final long SLICE_NANOS = 2_000_000;

  private static final int MAX_SLICE_STEP_COUNT = 8192;
  private static final int STEPS_PER_CLOCK_READING = 16;

  private final StageIndexes indexes;
  private final Clock clock;
  private final BitSet keyGroups;
  private final boolean isPrimary;

  /** For each definition ID, the key groups that were filled when the epoch began. */
  private final List<BitSet> restoredKeyGroups;

  /** Has a bit for each index of a primary stage that the task has yet to fill. */
  private int unfilledIndexes;

  public IndexDriver(StageIndexes indexes, StageWatermark clocks, BitSet keyGroups, Clock clock) {
    this.indexes = indexes;
    this.clock = clock;
    this.keyGroups = keyGroups;
    restoredKeyGroups =
        indexes.getDefinitionIds().stream().map(id -> findFilledKeyGroups(clocks, id)).toList();
    isPrimary = indexes.getServedIndex() == null && !restoredKeyGroups.isEmpty();
    if (isPrimary) {
      indexes.startEpoch(keyGroups, restoredKeyGroups);
      updateUnfilledIndexes();
    } else if (indexes.getServedIndex() != null) {
      indexes.startServedEpoch(keyGroups, !restoredKeyGroups.getFirst().isEmpty());
    }
  }

  /** Returns whether the stage has indexes, so that the task must call the {@code run} methods. */
  public boolean isPrimary() {
    return isPrimary;
  }

  /** Removes some expired keys, and returns true if the task should call again at once. */
  public boolean runSweepSlice() {
    return runSlice(indexes::runSweepStep);
  }

  /** Fills the entries of some keys, and returns true if the task should call again at once. */
  public boolean runFillSlice() {
    if (unfilledIndexes == 0) {
      return false;
    }
    boolean hasMoreWork = runSlice(indexes::runFillStep);
    updateUnfilledIndexes();
    return hasMoreWork;
  }

  /** Returns the {@link Progress#unfilledIndexes} that the task forwards. */
  public int getUnfilledIndexes() {
    return unfilledIndexes;
  }

  /** Returns null unless a failing function has stopped a fill. */
  public @Nullable WaitCondition findWaitCondition() {
    return indexes
        .findFillFailure()
        .map(
            message ->
                WaitCondition.newBuilder()
                    .setKind(WaitCondition.Kind.KIND_INDEX_FAILING)
                    .setMessage(message)
                    .build())
        .orElse(null);
  }

  public void applyProgress(Progress progress) {
    IndexNode<?, ?> index = indexes.getServedIndex();
    if (index != null && (progress.unfilledIndexes() & (1 << index.ordinal())) == 0) {
      indexes.setReadable(true);
    }
  }

  /** Returns the clocks of a barrier with the present fills, and without those of other jobs. */
  public StageWatermark recordFills(StageWatermark clocks) {
    StageWatermark.Builder recorded = clocks.toBuilder().clearIndexFills();
    for (int ordinal = 0; ordinal < restoredKeyGroups.size(); ordinal++) {
      var filled = new BitSet();
      if (isPrimary) {
        filled.or(keyGroups);
        filled.andNot(indexes.getUnfilledKeyGroups(ordinal));
        filled.or(restoredKeyGroups.get(ordinal));
      } else if (indexes.isReadable()) {
        filled.set(0, KeyGroups.COUNT);
      }
      recorded.addIndexFills(
          IndexFill.newBuilder()
              .setDefinitionId(indexes.getDefinitionIds().get(ordinal))
              .setKeyGroups(KeyGroupSets.encode(filled)));
    }
    return recorded.build();
  }

  private static BitSet findFilledKeyGroups(StageWatermark clocks, String definitionId) {
    var filled = new BitSet();
    clocks.getIndexFillsList().stream()
        .filter(fill -> fill.getDefinitionId().equals(definitionId))
        .forEach(fill -> filled.or(KeyGroupSets.decode(fill.getKeyGroups())));
    return filled;
  }

  private void updateUnfilledIndexes() {
    unfilledIndexes = 0;
    for (int ordinal = 0; ordinal < restoredKeyGroups.size(); ordinal++) {
      unfilledIndexes |= indexes.getUnfilledKeyGroups(ordinal).isEmpty() ? 0 : 1 << ordinal;
    }
  }

  private boolean runSlice(BooleanSupplier step) {
    if (!step.getAsBoolean()) {
      return false;
    }
    long endNanos = clock.getElapsedNanos() + SLICE_NANOS;
    for (int stepCount = 1; stepCount < MAX_SLICE_STEP_COUNT; stepCount++) {
      if (!step.getAsBoolean()) {
        return false;
      }
      if (stepCount % STEPS_PER_CLOCK_READING == 0 && clock.getElapsedNanos() >= endNanos) {
        break;
      }
    }
    return true;
  }
}
