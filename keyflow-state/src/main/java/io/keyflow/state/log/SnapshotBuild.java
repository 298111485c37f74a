package io.keyflow.state.log;

import io.keyflow.state.BarrierSnapshot;
import io.keyflow.state.SnapshotBlock;
import io.keyflow.state.SnapshotRequest;
import io.keyflow.state.table.ChangedEntries;
import io.keyflow.state.table.Prefetcher;
import java.util.ArrayList;
import java.util.List;

/**
 * The snapshot of one barrier while its key groups are encoded. All deltas go to one run and all
 * self-contained blocks to another, which the stored blocks and the changes share.
 *
 * <p>Thread ownership: the store's writer.
 */
final class SnapshotBuild {
  /** The fixed cost of building a block, as a number of encoded bytes. */
  private static final int BLOCK_COST_BYTES = 512;

  /**
   * A key group that has a block.
   *
   * @param earlierBytes the size of its records in {@link #earlierRuns}
   */
  private record Part(
      CheckpointChain chain,
      int entryCount,
      long earlierBytes,
      boolean isStoredBase,
      boolean isSeed) {}

  private final SnapshotRequest request;
  private final List<BlockRun> earlierRuns;
  private final List<Part> parts;
  private final List<CheckpointChain> encodedChains;
  private final BlockRun.Builder deltas;
  private final BlockRun.Builder bases;
  private int nextChainIndex;

  /**
   * Creates a snapshot without key groups.
   *
   * @param earlierRuns the deltas that precede this barrier's in a stored delta; the build releases
   *     them
   */
  SnapshotBuild(SnapshotRequest request, List<BlockRun> earlierRuns, int maxKeyGroupCount) {
    this.request = request;
    this.earlierRuns = earlierRuns;
    parts = new ArrayList<>(maxKeyGroupCount);
    encodedChains = new ArrayList<>(maxKeyGroupCount);
    deltas = new BlockRun.Builder(maxKeyGroupCount);
    boolean mayHaveBases = request.isUploaded() || !request.seedKeyGroups().isEmpty();
    bases = new BlockRun.Builder(mayHaveBases ? maxKeyGroupCount : 0);
  }

  long getCheckpointId() {
    return request.checkpointId();
  }

  /** Marks the barrier in a key group. The calls must be in ascending key group order. */
  void addKeyGroup(CheckpointChain chain, long earlierBytes, boolean isStoredBase) {
    chain.getGroup().recordBarrier();
    boolean isChanged = chain.estimateChangedBytes() > 0;
    boolean isSeed =
        request.needsChanges() && request.seedKeyGroups().get(chain.getGroup().getId());
    if (isChanged || isSeed || isStoredBase) {
      // Only an abort of this checkpoint would need that delta, and the next base replaces it then.
      boolean omitsDelta = isStoredBase && !request.needsChanges();
      if (isChanged && omitsDelta) {
        chain.markDeltaMissing(request.checkpointId());
      }
      chain.startBlock(isChanged && !omitsDelta, isSeed || isStoredBase);
      encodedChains.add(chain);
    } else if (earlierBytes == 0) {
      return;
    }
    parts.add(
        new Part(chain, chain.getGroup().getEntryCount(), earlierBytes, isStoredBase, isSeed));
  }

  /** Encodes about {@code budgetBytes}, and returns true if more remains. */
  boolean continueBlocks(Prefetcher prefetcher, ChangedEntries batch, long budgetBytes) {
    long startCostBytes = getCostBytes();
    while (nextChainIndex < encodedChains.size()) {
      bases.spillIfNeeded();
      if (getCostBytes() - startCostBytes >= budgetBytes) {
        return true;
      }
      if (!encodeSmallDeltas(batch)) {
        if (encodedChains
            .get(nextChainIndex)
            .continueBlock(deltas, bases, prefetcher, budgetBytes)) {
          return true;
        }
        nextChainIndex++;
      }
    }
    return false;
  }

  /** Adds the barrier's deltas to {@code history}, once nothing remains to encode. */
  BarrierSnapshot finishSnapshot(ChangeHistory history) {
    BlockRun deltaRun = deltas.build(request.checkpointId());
    BlockRun baseRun = bases.build(request.checkpointId());
    history.addRun(deltaRun);
    var intervalRuns = new ArrayList<>(earlierRuns);
    intervalRuns.add(deltaRun);
    List<BlockRun> deltaRuns = List.of(deltaRun);
    List<BlockRun> baseRuns = List.of(baseRun);
    var storedBlocks = new ArrayList<SnapshotBlock>();
    var changedBlocks = new ArrayList<SnapshotBlock>(encodedChains.size());
    int deltaIndex = 0;
    for (Part part : parts) {
      int keyGroup = part.chain.getGroup().getId();
      boolean hasDelta =
          deltaIndex < deltaRun.getSliceCount() && deltaRun.getKeyGroup(deltaIndex) == keyGroup;
      long deltaBytes = hasDelta ? deltaRun.getSliceBytes(deltaIndex++) : 0;
      if (request.needsChanges() && hasDelta) {
        changedBlocks.add(createBlock(part, false, deltaRuns, deltaBytes));
      }
      if (part.isSeed) {
        part.chain.recordSeed(baseRun);
        changedBlocks.add(createBlock(part, true, baseRuns, baseRun.getKeyGroupBytes(keyGroup)));
      }
      long intervalBytes = part.earlierBytes + deltaBytes;
      if (part.isStoredBase || (request.isUploaded() && intervalBytes > 0)) {
        SnapshotBlock block =
            part.isStoredBase
                ? createBlock(part, true, baseRuns, baseRun.getKeyGroupBytes(keyGroup))
                : createBlock(part, false, intervalRuns, intervalBytes);
        part.chain.setPendingBlock(request.checkpointId(), part.isStoredBase, block.getSizeBytes());
        storedBlocks.add(block);
      }
    }
    var allRuns = new ArrayList<>(intervalRuns);
    allRuns.add(baseRun);
    boolean hasSeeds = changedBlocks.stream().anyMatch(SnapshotBlock::isSelfContained);
    var snapshot =
        new BarrierSnapshot(
            new RetainedSnapshot(storedBlocks, allRuns),
            new RetainedSnapshot(changedBlocks, hasSeeds ? List.of(deltaRun, baseRun) : deltaRuns));
    allRuns.forEach(BlockRun::release);
    return snapshot;
  }

  /** Frees what has been encoded. A rollback to an earlier barrier must follow. */
  void discardSnapshot() {
    encodedChains.forEach(CheckpointChain::discardBlock);
    deltas.discardRecords();
    bases.discardRecords();
    earlierRuns.forEach(BlockRun::release);
  }

  /** Returns false if the next key group has more than a small delta. */
  private boolean encodeSmallDeltas(ChangedEntries batch) {
    batch.clear();
    int count = 0;
    while (nextChainIndex + count < encodedChains.size()
        && encodedChains.get(nextChainIndex + count).tryJoinBatch(batch)) {
      count++;
    }
    batch.drainIndexes();
    for (int index = 0; index < count; index++) {
      encodedChains.get(nextChainIndex++).finishDelta(deltas, bases, batch, index);
    }
    return count > 0;
  }

  private long getCostBytes() {
    return deltas.getBuffer().getSizeBytes()
        + bases.getBuffer().getSizeBytes()
        + (long) nextChainIndex * BLOCK_COST_BYTES;
  }

  private static SnapshotBlock createBlock(
      Part part, boolean isSelfContained, List<BlockRun> runs, long recordBytes) {
    var header = new BlockHeader(part.chain.getGroup().getId(), isSelfContained, part.entryCount);
    return new GatheredBlock(header, runs, recordBytes);
  }
}
