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
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Takes the snapshots of one store. A barrier only marks the key groups; their blocks are then
 * built in short steps between batches of events.
 *
 * <p>Invariant (K3): a logged delta holds the key group's deltas of every barrier since the durable
 * checkpoint or its kept block (D5), and a stored one those since the latest snapshot. If one of
 * them is missing, the block is self-contained, or the snapshot leaves the key group's blocks in
 * the checkpoint log.
 *
 * <p>Thread ownership: the store's writer, which finishes or discards a snapshot before it starts
 * another or rolls back.
 */
public final class Snapshotter {
  private record RunningSnapshot(SnapshotBuild build, Consumer<BarrierSnapshot> receiver) {}

  private final ChangeHistory history = new ChangeHistory();
  private final SnapshotIds snapshots = new SnapshotIds();
  private Prefetcher prefetcher;
  private ChangedEntries changedEntries;
  private @Nullable CheckpointChain[] chainsByKeyGroup = new CheckpointChain[0];
  private @Nullable RunningSnapshot running;
  private long historyLimitBytes;

  private long durableCheckpointId = SnapshotIds.NONE;

  /** The request of the last stored snapshot, while that can still complete. */
  private @Nullable SnapshotRequest pendingSnapshot;

  public Snapshotter(TableSchema schema, long historyLimitBytes) {
    prefetcher = new Prefetcher(schema);
    changedEntries = new ChangedEntries(prefetcher);
    this.historyLimitBytes = historyLimitBytes;
  }

  /** Prefetches the lists of {@code extendedSchema} from the next snapshot on. */
  public void setSchema(TableSchema extendedSchema) {
    prefetcher = new Prefetcher(extendedSchema);
    changedEntries = new ChangedEntries(prefetcher);
  }

  /** Limits the deltas that are kept for the next stored snapshot, from the next barrier on. */
  public void setHistoryLimitBytes(long historyLimitBytes) {
    this.historyLimitBytes = historyLimitBytes;
  }

  /** See {@link io.keyflow.state.StateStatistics#unstoredBytes}. */
  public long estimateUnstoredBytes() {
    long storedCheckpointId =
        pendingSnapshot == null ? snapshots.getLatestId() : pendingSnapshot.checkpointId();
    long sizeBytes = history.sumBytesAfter(storedCheckpointId);
    for (CheckpointChain chain : chainsByKeyGroup) {
      if (chain != null && chain.isIncompleteAfter(storedCheckpointId) && !chain.isRetired()) {
        sizeBytes += chain.getGroup().getEntryBytes();
      }
    }
    return sizeBytes;
  }

  /**
   * Adds a key group as of {@code checkpointId}, whose blocks {@code summary} describes.
   *
   * @param deltas those that led to {@code checkpointId}, if the key group was a backup copy
   */
  public void addKeyGroup(
      KeyGroup group, ChainSummary summary, CopyDeltas deltas, long checkpointId) {
    if (group.getId() >= chainsByKeyGroup.length) {
      chainsByKeyGroup =
          Arrays.copyOf(chainsByKeyGroup, 2 * Integer.highestOneBit(group.getId() | 1));
    }
    boolean isRestored =
        checkpointId == durableCheckpointId && !summary.equals(ChainSummary.UNUSABLE);
    var chain =
        new CheckpointChain(group, isRestored ? summary : ChainSummary.UNUSABLE, checkpointId);
    chainsByKeyGroup[group.getId()] = chain;
    if (isRestored) {
      chain.markStoredAt(checkpointId);
      if (summary.baseCheckpointId() >= 0) {
        snapshots.addId(summary.baseCheckpointId());
      }
    } else {
      deltas.transferTo(chain);
      chain.releaseInheritedRunsUpTo(durableCheckpointId);
    }
  }

  /** Must precede the release of the key group's memory. Finishes a snapshot that needs it. */
  public void removeKeyGroup(KeyGroup group) {
    if (getChain(group).isBuilding()) {
      continueSnapshot(Long.MAX_VALUE);
    }
    getChain(group).discardChanges();
    getChain(group).releaseInheritedRunsUpTo(Long.MAX_VALUE);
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

  /** Starts a snapshot. Its blocks are self-contained unless their base is the latest one known. */
  public void startSnapshot(SnapshotRequest request, Consumer<BarrierSnapshot> receiver) {
    List<CheckpointChain> chains = listChains();
    if (request.isStored()) {
      chains.forEach(CheckpointChain::discardPendingBlock);
      pendingSnapshot = request;
    }
    chains.removeIf(CheckpointChain::isRetired);
    Function<CheckpointChain, BlockPlan> storedPlans = planStoredBlocks(request, chains);
    Function<CheckpointChain, BlockPlan> loggedPlans = planLoggedBlocks(request);
    var build = new SnapshotBuild(request, chains.size());
    for (CheckpointChain chain : chains) {
      BlockPlan logged = loggedPlans.apply(chain);
      if (logged.isBase()) {
        chain.recordLoggedBase(request.checkpointId());
      }
      build.addKeyGroup(chain, logged.isBase() ? BlockPlan.NONE : storedPlans.apply(chain), logged);
    }
    running = new RunningSnapshot(build, receiver);
  }

  private Function<CheckpointChain, BlockPlan> planStoredBlocks(
      SnapshotRequest request, List<CheckpointChain> chains) {
    long baseId = request.snapshotBaseId();
    if (!request.isStored()) {
      return _ -> BlockPlan.NONE;
    }
    if (request.mode() == SnapshotMode.FULL || baseId != snapshots.getLatestId()) {
      return _ -> BlockPlan.BASE;
    }
    var interval = new DeltaInterval(history, baseId, chainsByKeyGroup.length);
    Set<CheckpointChain> newBases =
        BaseSelector.selectNewBases(chains, interval, snapshots, request.isLogged());
    return chain -> {
      if (newBases.contains(chain)) {
        return BlockPlan.BASE;
      }
      return chain.missesDeltaAfter(baseId) ? BlockPlan.NONE : interval.planDelta(chain);
    };
  }

  private Function<CheckpointChain, BlockPlan> planLoggedBlocks(SnapshotRequest request) {
    if (!request.isLogged()) {
      return _ -> BlockPlan.NONE;
    }
    Map<Long, DeltaInterval> intervalsByBaseId = new HashMap<>();
    return chain -> {
      long baseId = request.getLoggedBaseId(chain.getGroup().getId());
      if (request.baseCheckpointId() != durableCheckpointId || !chain.canContinueLog(baseId)) {
        return BlockPlan.BASE;
      }
      return intervalsByBaseId
          .computeIfAbsent(baseId, id -> new DeltaInterval(history, id, chainsByKeyGroup.length))
          .planDelta(chain);
    };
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

  /** Makes a durable checkpoint the base of later logged deltas, unless a later one is known. */
  public void completeCheckpoint(long checkpointId) {
    if (checkpointId <= durableCheckpointId) {
      return;
    }
    durableCheckpointId = checkpointId;
    listChains().forEach(chain -> chain.releaseInheritedRunsUpTo(checkpointId));
    if (pendingSnapshot != null
        && pendingSnapshot.checkpointId() == checkpointId
        && !pendingSnapshot.isLogged()) {
      completeSnapshot(checkpointId);
    }
  }

  /** Makes a snapshot the base of later stored deltas, unless a later one is known. */
  public void completeSnapshot(long checkpointId) {
    if (checkpointId <= snapshots.getLatestId()) {
      return;
    }
    if (running != null && running.build.getCheckpointId() <= checkpointId) {
      continueSnapshot(Long.MAX_VALUE);
    }
    if (pendingSnapshot != null && pendingSnapshot.checkpointId() <= checkpointId) {
      listChains()
          .forEach(
              pendingSnapshot.checkpointId() == checkpointId
                  ? CheckpointChain::completePendingBlock
                  : CheckpointChain::discardPendingBlock);
      pendingSnapshot = null;
    }
    snapshots.setLatestId(checkpointId);
    history.discardUpTo(checkpointId);
  }

  /** Continues from {@code checkpointId}, to which every key group has been rolled back. */
  public void resetTo(long checkpointId, long newDurableId) {
    List<CheckpointChain> chains = listChains();
    if (newDurableId < durableCheckpointId) {
      interruptChains(durableCheckpointId);
      durableCheckpointId = newDurableId;
      snapshots.clear();
    }
    completeCheckpoint(newDurableId);
    history.discardAfter(checkpointId);
    chains.forEach(chain -> chain.resetTo(checkpointId));
    if (pendingSnapshot != null && pendingSnapshot.checkpointId() > checkpointId) {
      chains.forEach(CheckpointChain::discardPendingBlock);
      pendingSnapshot = null;
    }
  }

  /** Makes each block self-contained whose base precedes {@code checkpointId}. */
  public void interruptChains(long checkpointId) {
    listChains().forEach(chain -> chain.markDeltaMissing(checkpointId));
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
