package io.keyflow.state.log;

import static java.util.Objects.requireNonNull;

import io.keyflow.state.SharedBytes;
import io.keyflow.state.memory.Allocator;
import io.keyflow.state.memory.Memory;
import io.keyflow.state.table.ChangedEntries;
import io.keyflow.state.table.KeyGroup;
import io.keyflow.state.table.Prefetcher;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The checkpoint history of one key group in one store: since when the store has it, its stored
 * blocks, its block in the snapshot that has no known outcome yet, and the changes since the last
 * barrier that its entries no longer show.
 *
 * <p>Thread ownership: the store's writer.
 */
final class CheckpointChain {
  /** A base is replaced after 1 to 2 times this many snapshots, so that old objects can expire. */
  static final int MIN_FORCED_BASE_AGE = 32;

  /**
   * A base that is mostly stubs may become this many times as old, if they take at least {@link
   * #MIN_LONG_LIVED_STUB_BYTES}. They rarely change, so a new base would mostly repeat the old one.
   */
  static final int STUB_BASE_AGE_FACTOR = 4;

  private static final int MIN_LONG_LIVED_STUB_BYTES = 256 << 10;

  /** Neighboring key groups share a forced age, so that their blocks stay in one ranged read. */
  private static final int KEY_GROUPS_PER_AGE = 16;

  private static final long NOT_RETIRED = Long.MAX_VALUE;

  private final KeyGroup group;
  private final long adoptionCheckpointId;
  private long retirementCheckpointId = NOT_RETIRED;
  private ChainSummary durable;
  private @Nullable ChainSummary pending;

  /** The latest barrier whose delta is missing from the {@link ChangeHistory}. */
  private long missingDeltaCheckpointId = Long.MIN_VALUE;

  /** The latest barrier at which the store restored the key group, or logged all of it. */
  private long loggedCheckpointId = Long.MIN_VALUE;

  /** Deltas of a previous owner that no durable checkpoint has, oldest first (D2). */
  private final List<BlockRun> inheritedRuns = new ArrayList<>(0);

  private @Nullable BlockBuilder builder;
  private @Nullable SegmentBuffer deletions;

  /** Holds the latest seed, if that was huge. */
  private @Nullable BlockRun hugeSeedRun;

  CheckpointChain(KeyGroup group, ChainSummary durable, long adoptionCheckpointId) {
    this.group = group;
    this.durable = durable;
    this.adoptionCheckpointId = adoptionCheckpointId;
  }

  KeyGroup getGroup() {
    return group;
  }

  long getAdoptionCheckpointId() {
    return adoptionCheckpointId;
  }

  long getBaseCheckpointId() {
    return durable.baseCheckpointId();
  }

  /** Returns whether the store had the key group at the barrier of {@code checkpointId}. */
  boolean existedAt(long checkpointId) {
    return adoptionCheckpointId <= checkpointId && checkpointId <= retirementCheckpointId;
  }

  /** Returns whether another store now takes the key group's snapshots. */
  boolean isRetired() {
    return retirementCheckpointId != NOT_RETIRED;
  }

  void retireAt(long checkpointId) {
    retirementCheckpointId = checkpointId;
  }

  /** Returns the probable address of the next deletion record. */
  long predictDeletionAddress() {
    return deletions == null ? Memory.NULL : deletions.ensureWritable(0);
  }

  void recordDeletion(long entry) {
    if (deletions == null) {
      deletions = new SegmentBuffer();
    }
    RecordWriter.writeDeletion(deletions, group.getSchema(), entry);
    deletions.endRecord();
  }

  /** Returns the estimated size of the changes since the last barrier; 0 only if there are none. */
  long estimateChangedBytes() {
    return group.getDirtyBytes();
  }

  /** Returns true if a restore would apply a delta, once one of {@code deltaBytes} is stored. */
  boolean hasDeltas(long deltaBytes) {
    return durable.deltaBytes() + deltaBytes > 0;
  }

  /**
   * Returns true if the chain is incomplete, too old, or too large for the key group to be
   * continued with a delta of {@code deltaBytes}.
   */
  boolean requiresBase(SnapshotIds snapshots, long deltaBytes, boolean isLogged) {
    if (missesDeltaAfter(snapshots.getLatestId()) && !(isLogged && isCompleteInLog())) {
      return true;
    }
    if (durable.baseCheckpointId() < 0) {
      return hasDeltas(deltaBytes) || durable.equals(ChainSummary.UNUSABLE);
    }
    if (hugeSeedRun != null && !hugeSeedRun.isReleased()) {
      return false; // The memory limit has room for one copy of the key group, not for two (L9).
    }
    return snapshots.countAfter(durable.baseCheckpointId()) + 1 >= computeMaxBaseAge()
        || durable.deltaBytes() + 2 * deltaBytes > group.getEntryBytes() * 3 / 2;
  }

  private int computeMaxBaseAge() {
    int maxAge = MIN_FORCED_BASE_AGE + group.getId() / KEY_GROUPS_PER_AGE % MIN_FORCED_BASE_AGE;
    long stubBytes = group.getEntryBytes() - group.getHotBytes();
    return stubBytes >= Math.max(MIN_LONG_LIVED_STUB_BYTES, group.getHotBytes())
        ? maxAge * STUB_BASE_AGE_FACTOR
        : maxAge;
  }

  /** Returns true if the snapshot after the one with this ID would need a base. */
  boolean isIncompleteAfter(long snapshotId) {
    return (missesDeltaAfter(snapshotId) && !isCompleteInLog())
        || (pending == null && durable.equals(ChainSummary.UNUSABLE));
  }

  boolean missesDeltaAfter(long checkpointId) {
    return missingDeltaCheckpointId > checkpointId;
  }

  /** Returns whether an entry of the checkpoint log can be a delta on this durable checkpoint. */
  boolean canContinueLog(long durableCheckpointId) {
    return !missesDeltaAfter(durableCheckpointId);
  }

  /** Records that the checkpoint store has the key group as of a barrier, but the history not. */
  void markStoredAt(long checkpointId) {
    markDeltaMissing(checkpointId);
    loggedCheckpointId = checkpointId;
  }

  /** Records that the entry of this barrier has a self-contained block. */
  void recordLoggedBase(long checkpointId) {
    markStoredAt(checkpointId);
    durable = new ChainSummary(checkpointId, 0);
    pending = null;
  }

  /** Returns whether a snapshot can leave the key group's blocks in the checkpoint log. */
  private boolean isCompleteInLog() {
    return missingDeltaCheckpointId == loggedCheckpointId;
  }

  List<BlockRun> getInheritedRuns() {
    return inheritedRuns;
  }

  /** Takes over a reference to {@code run}. */
  void inheritRun(BlockRun run) {
    inheritedRuns.add(run);
  }

  void releaseInheritedRunsUpTo(long checkpointId) {
    while (!inheritedRuns.isEmpty() && inheritedRuns.getFirst().getCheckpointId() <= checkpointId) {
      BlockRun run = inheritedRuns.removeFirst();
      markDeltaMissing(run.getCheckpointId());
      run.release();
    }
  }

  void markDeltaMissing(long checkpointId) {
    missingDeltaCheckpointId = Math.max(missingDeltaCheckpointId, checkpointId);
  }

  /** Marks a barrier. Without {@code encodesDelta}, the changes before it are discarded. */
  void startBlock(boolean encodesDelta, boolean encodesBase) {
    if (!encodesDelta) {
      discardChanges();
    }
    builder = new BlockBuilder(group, encodesDelta, encodesBase, takeDeletions());
  }

  boolean isBuilding() {
    return builder != null;
  }

  void captureEntry(long entry) {
    requireNonNull(builder).captureEntry(entry);
  }

  /** See {@link BlockBuilder#continueBlock}. */
  boolean continueBlock(
      BlockRun.Builder deltas, BlockRun.Builder bases, Prefetcher prefetcher, long budgetBytes) {
    if (!requireNonNull(builder).continueBlock(deltas, bases, prefetcher, budgetBytes)) {
      builder = null;
    }
    return builder != null;
  }

  /** See {@link BlockBuilder#tryJoinBatch}. */
  boolean tryJoinBatch(ChangedEntries batch) {
    return builder != null && builder.tryJoinBatch(batch);
  }

  /** See {@link BlockBuilder#finishDelta}. */
  void finishDelta(
      BlockRun.Builder deltas, BlockRun.Builder bases, ChangedEntries batch, int groupIndex) {
    requireNonNull(builder).finishDelta(deltas, bases, batch, groupIndex);
    builder = null;
  }

  void discardBlock() {
    if (builder != null) {
      builder.discardBlock();
      builder = null;
    }
  }

  void recordSeed(BlockRun run) {
    hugeSeedRun = run.getKeyGroupBytes(group.getId()) >= Allocator.MIN_HUGE_BYTES ? run : null;
  }

  void setPendingBlock(long checkpointId, boolean isSelfContained, int sizeBytes) {
    pending = durable.withBlock(checkpointId, isSelfContained, sizeBytes);
  }

  void discardPendingBlock() {
    pending = null;
  }

  void completePendingBlock() {
    if (pending != null) {
      durable = pending;
      pending = null;
    }
  }

  /** Continues from {@code checkpointId}, to which the key group has been rolled back. */
  void resetTo(long checkpointId) {
    discardChanges();
    group.resetDirtyTracking();
    retirementCheckpointId = NOT_RETIRED;
    missingDeltaCheckpointId = Math.min(missingDeltaCheckpointId, checkpointId);
  }

  /** Frees the records of the changes since the last barrier. */
  void discardChanges() {
    takeDeletions().forEach(SharedBytes::release);
  }

  private List<SharedBytes> takeDeletions() {
    List<SharedBytes> segments = deletions == null ? List.of() : deletions.takeLastSegments();
    deletions = null;
    return segments;
  }
}
