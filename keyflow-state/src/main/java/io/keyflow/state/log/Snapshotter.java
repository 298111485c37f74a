package io.keyflow.state.log;

import static java.util.Objects.requireNonNull;

import io.keyflow.state.SnapshotMode;
import io.keyflow.state.StateSnapshot;
import io.keyflow.state.table.KeyGroup;
import io.keyflow.state.table.TableSchema;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Takes the snapshots of one store. Each incremental snapshot replaces the oldest bases with a
 * budget in proportion to its deltas, so that chains stay short under load and a checkpoint that
 * follows another at once is small.
 *
 * <p>Thread ownership: the store's writer.
 */
public final class Snapshotter {
  private static final long NO_CHECKPOINT = -1;
  private static final int BASE_BYTES_PER_DELTA_BYTE = 3;

  /** The budget replaces every base in no fewer than this many checkpoints. */
  private static final int MIN_CHECKPOINTS_PER_CYCLE = 12;

  private final BlockEncoder encoder;
  private final Map<Integer, CheckpointChain> chains = new HashMap<>();
  private long completedCheckpointId = NO_CHECKPOINT;
  private long pendingCheckpointId = NO_CHECKPOINT;

  public Snapshotter(TableSchema schema) {
    encoder = new BlockEncoder(schema);
  }

  public void addKeyGroup(KeyGroup group, ChainSummary summary) {
    chains.put(group.getId(), new CheckpointChain(group, summary));
  }

  public void removeKeyGroup(KeyGroup group) {
    requireNonNull(chains.remove(group.getId())).discardChanges();
  }

  /**
   * Takes a snapshot. It is full, whatever the mode, unless {@code baseCheckpointId} is the last
   * checkpoint given to {@link #completeCheckpoint} or {@link #resetTo} (K3).
   */
  public StateSnapshot takeSnapshot(long checkpointId, long baseCheckpointId, SnapshotMode mode) {
    boolean isFull = mode == SnapshotMode.FULL || baseCheckpointId != completedCheckpointId;
    Set<CheckpointChain> newBases = isFull ? Set.of() : selectNewBases(checkpointId);
    var blocks = new ArrayList<SegmentedBlock>();
    for (CheckpointChain chain : listChains()) {
      if (isFull || newBases.contains(chain)) {
        blocks.add(chain.encodeBase(encoder));
      } else if (chain.estimateDeltaBytes() > 0) {
        blocks.add(chain.encodeDelta(encoder));
      }
    }
    pendingCheckpointId = checkpointId;
    return new RetainedSnapshot(blocks);
  }

  /** Makes the last snapshot the base of later deltas, and returns true, if it has this ID. */
  public boolean completeCheckpoint(long checkpointId) {
    if (checkpointId != pendingCheckpointId) {
      return false;
    }
    chains.values().forEach(chain -> chain.completePendingBlock(checkpointId));
    completedCheckpointId = checkpointId;
    pendingCheckpointId = NO_CHECKPOINT;
    return true;
  }

  /** Continues from {@code checkpointId}, to which every key group has been rolled back. */
  public void resetTo(long checkpointId) {
    completeCheckpoint(checkpointId);
    for (CheckpointChain chain : chains.values()) {
      chain.discardChanges();
      chain.getGroup().resetDirtyIndex();
    }
    completedCheckpointId = checkpointId;
    pendingCheckpointId = NO_CHECKPOINT;
  }

  /** Adds the deletion of {@code entry} to the key group's next delta. */
  void recordDeletion(KeyGroup group, long entry) {
    requireNonNull(chains.get(group.getId())).recordDeletion(entry);
  }

  private Set<CheckpointChain> selectNewBases(long checkpointId) {
    var selected = new HashSet<CheckpointChain>();
    var candidates = new ArrayList<CheckpointChain>();
    long dirtyBytes = 0;
    long candidateBytes = 0;
    for (CheckpointChain chain : listChains()) {
      if (chain.requiresBase(checkpointId)) {
        selected.add(chain);
      } else if (chain.hasDeltas()) {
        candidates.add(chain);
        dirtyBytes += chain.getGroup().getDirtyBytes();
        candidateBytes += chain.getGroup().getEntryBytes();
      }
    }
    long budgetBytes =
        Math.min(
            dirtyBytes * BASE_BYTES_PER_DELTA_BYTE, candidateBytes / MIN_CHECKPOINTS_PER_CYCLE);
    candidates.sort(Comparator.comparingLong(CheckpointChain::getBaseCheckpointId));
    for (CheckpointChain chain : candidates) {
      if (chain.getGroup().getEntryBytes() <= budgetBytes) {
        budgetBytes -= chain.getGroup().getEntryBytes();
        selected.add(chain);
      }
    }
    return selected;
  }

  private List<CheckpointChain> listChains() {
    return chains.values().stream()
        .sorted(Comparator.comparingInt(chain -> chain.getGroup().getId()))
        .toList();
  }
}
