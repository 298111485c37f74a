package io.keyflow.state.log;

import static java.util.Objects.requireNonNull;

import io.keyflow.state.BarrierSnapshot;
import io.keyflow.state.SnapshotMode;
import io.keyflow.state.SnapshotRequest;
import io.keyflow.state.table.ChangedEntries;
import io.keyflow.state.table.KeyGroup;
import io.keyflow.state.table.Prefetcher;
import io.keyflow.state.table.TableSchema;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Takes the snapshots of one store. A barrier only marks the key groups; their blocks are then
 * built in short steps between batches of events.
 *
 * <p>Invariant (K3): a stored delta holds the key group's deltas of every barrier since the durable
 * checkpoint. If one of them is missing, the block is self-contained.
 *
 * <p>Thread ownership: the store's writer, which finishes or discards a snapshot before it starts
 * another or rolls back.
 */
public final class Snapshotter {
  private record RunningSnapshot(SnapshotBuild build, Consumer<BarrierSnapshot> receiver) {}

  private final Prefetcher prefetcher;
  private final ChangedEntries changedEntries;
  private final ChangeHistory history = new ChangeHistory();
  private final DurableCheckpoints durableCheckpoints = new DurableCheckpoints();
  private @Nullable CheckpointChain[] chainsByKeyGroup = new CheckpointChain[0];
  private @Nullable RunningSnapshot running;
  private long historyLimitBytes;

  /** The last stored snapshot, while its checkpoint can still become durable. */
  private long pendingCheckpointId = DurableCheckpoints.NONE;

  public Snapshotter(TableSchema schema, long historyLimitBytes) {
    prefetcher = new Prefetcher(schema);
    changedEntries = new ChangedEntries(prefetcher);
    this.historyLimitBytes = historyLimitBytes;
  }

  /** Limits the deltas that are kept for the next stored snapshot, from the next barrier on. */
  public void setHistoryLimitBytes(long historyLimitBytes) {
    this.historyLimitBytes = historyLimitBytes;
  }

  /** See {@link io.keyflow.state.StateStatistics#unstoredBytes}. */
  public long estimateUnstoredBytes() {
    long storedCheckpointId = Math.max(pendingCheckpointId, durableCheckpoints.getLatestId());
    long sizeBytes = history.sumBytesAfter(storedCheckpointId);
    for (CheckpointChain chain : chainsByKeyGroup) {
      if (chain != null && chain.isIncompleteAfter(storedCheckpointId) && !chain.isRetired()) {
        sizeBytes += chain.getGroup().getEntryBytes();
      }
    }
    return sizeBytes;
  }

  /** Adds a key group as of {@code checkpointId}, whose blocks {@code summary} describes. */
  public void addKeyGroup(KeyGroup group, ChainSummary summary, long checkpointId) {
    if (group.getId() >= chainsByKeyGroup.length) {
      chainsByKeyGroup =
          Arrays.copyOf(chainsByKeyGroup, 2 * Integer.highestOneBit(group.getId() | 1));
    }
    boolean isDurable = checkpointId == durableCheckpoints.getLatestId();
    chainsByKeyGroup[group.getId()] =
        new CheckpointChain(group, isDurable ? summary : ChainSummary.UNUSABLE, checkpointId);
    if (isDurable && summary.baseCheckpointId() >= 0) {
      durableCheckpoints.addId(summary.baseCheckpointId());
    }
  }

  /** Must precede the release of the key group's memory. Finishes a snapshot that needs it. */
  public void removeKeyGroup(KeyGroup group) {
    if (getChain(group).isBuilding()) {
      continueSnapshot(Long.MAX_VALUE);
    }
    getChain(group).discardChanges();
    chainsByKeyGroup[group.getId()] = null;
  }

  /** Excludes a key group from the snapshots after {@code checkpointId}, until a rollback. */
  public void retireKeyGroup(KeyGroup group, long checkpointId) {
    getChain(group).retireAt(checkpointId);
  }

  /** Returns whether the store had the key group at the barrier of {@code checkpointId}. */
  public boolean existedAt(KeyGroup group, long checkpointId) {
    return getChain(group).existedAt(checkpointId);
  }

  /**
   * Starts a snapshot. An uploaded one is full, whatever the mode, unless its base is the latest
   * durable checkpoint.
   */
  public void startSnapshot(SnapshotRequest request, Consumer<BarrierSnapshot> receiver) {
    List<CheckpointChain> chains = listChains();
    if (request.isUploaded()) {
      chains.forEach(CheckpointChain::discardPendingBlock);
      pendingCheckpointId = request.checkpointId();
    }
    chains.removeIf(CheckpointChain::isRetired);
    SnapshotBuild build;
    if (!request.isUploaded()
        || request.mode() == SnapshotMode.FULL
        || request.baseCheckpointId() != durableCheckpoints.getLatestId()) {
      build = new SnapshotBuild(request, List.of(), chains.size());
      for (CheckpointChain chain : chains) {
        build.addKeyGroup(chain, 0, request.isUploaded());
      }
    } else {
      build = new SnapshotBuild(request, history.retainRuns(), chains.size());
      long[] earlierBytes = history.sumBytesByKeyGroup(chainsByKeyGroup.length);
      Set<CheckpointChain> newBases =
          BaseSelector.selectNewBases(chains, earlierBytes, durableCheckpoints);
      for (CheckpointChain chain : chains) {
        build.addKeyGroup(chain, earlierBytes[chain.getGroup().getId()], newBases.contains(chain));
      }
    }
    running = new RunningSnapshot(build, receiver);
  }

  /**
   * Builds blocks of about {@code budgetBytes}, and after the last one passes on the snapshot.
   *
   * @return true if blocks remain
   */
  public boolean continueSnapshot(long budgetBytes) {
    RunningSnapshot current = running;
    if (current == null) {
      return false;
    }
    if (current.build.continueBlocks(prefetcher, changedEntries, budgetBytes)) {
      return true;
    }
    running = null;
    BarrierSnapshot snapshot = current.build.finishSnapshot(history);
    history.enforceLimit(historyLimitBytes, this::markDeltasMissing);
    current.receiver.accept(snapshot);
    return false;
  }

  public boolean isSnapshotInProgress() {
    return running != null;
  }

  /** Discards a snapshot in progress if a rollback to {@code checkpointId} undoes its barrier. */
  public void discardSnapshotAfter(long checkpointId) {
    RunningSnapshot current = running;
    if (current != null && current.build.getCheckpointId() > checkpointId) {
      running = null;
      current.build.discardSnapshot();
    }
  }

  /**
   * Makes a durable checkpoint the base of later stored deltas, unless a later one is known. Only
   * the last stored snapshot can be continued; after any other, all blocks are self-contained.
   */
  public void completeCheckpoint(long checkpointId) {
    if (checkpointId > durableCheckpoints.getLatestId()) {
      setDurableCheckpoint(checkpointId);
    }
  }

  /** Continues from {@code checkpointId}, to which every key group has been rolled back. */
  public void resetTo(long checkpointId, long durableCheckpointId) {
    if (durableCheckpointId != durableCheckpoints.getLatestId()) {
      setDurableCheckpoint(durableCheckpointId);
    }
    history.discardAfter(checkpointId);
    List<CheckpointChain> chains = listChains();
    chains.forEach(chain -> chain.resetTo(checkpointId));
    if (pendingCheckpointId > checkpointId) {
      chains.forEach(CheckpointChain::discardPendingBlock);
      pendingCheckpointId = DurableCheckpoints.NONE;
    }
  }

  /** Frees the deltas of all barriers. The store must have no key group. */
  public void clearHistory() {
    history.discardUpTo(Long.MAX_VALUE);
  }

  /** Adds the deletion of {@code entry} to the key group's next delta. */
  void recordDeletion(KeyGroup group, long entry) {
    getChain(group).recordDeletion(entry);
  }

  long predictDeletionAddress(KeyGroup group) {
    return getChain(group).predictDeletionAddress();
  }

  /** Must precede the first change to an entry while its key group's block is being built. */
  void captureEntry(KeyGroup group, long entry) {
    getChain(group).captureEntry(entry);
  }

  private void setDurableCheckpoint(long checkpointId) {
    if (running != null && running.build.getCheckpointId() <= checkpointId) {
      continueSnapshot(Long.MAX_VALUE);
    }
    listChains()
        .forEach(
            checkpointId == pendingCheckpointId
                ? CheckpointChain::completePendingBlock
                : CheckpointChain::invalidateChain);
    pendingCheckpointId = DurableCheckpoints.NONE;
    durableCheckpoints.setLatestId(checkpointId);
    history.discardUpTo(checkpointId);
  }

  private void markDeltasMissing(BlockRun run) {
    for (int index = 0; index < run.getSliceCount(); index++) {
      CheckpointChain chain = chainsByKeyGroup[run.getKeyGroup(index)];
      if (chain != null) {
        chain.markDeltaMissing(run.getCheckpointId());
      }
    }
  }

  private List<CheckpointChain> listChains() {
    var chains = new ArrayList<CheckpointChain>();
    for (CheckpointChain chain : chainsByKeyGroup) {
      if (chain != null) {
        chains.add(chain);
      }
    }
    return chains;
  }

  private CheckpointChain getChain(KeyGroup group) {
    return requireNonNull(chainsByKeyGroup[group.getId()]);
  }
}
