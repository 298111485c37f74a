package io.keyflow.state.log;

import io.keyflow.state.BarrierSnapshot;
import io.keyflow.state.SnapshotBlock;
import io.keyflow.state.SnapshotRequest;
import io.keyflow.state.table.ChangedEntries;
import io.keyflow.state.table.Prefetcher;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The snapshot of one barrier while its key groups are encoded. All deltas go to one run and all
 * self-contained blocks to another, which the stored blocks, the logged ones and the changes share.
 *
 * <p>Thread ownership: the store's writer.
 */
final class SnapshotBuild {
  /** The fixed cost of building a block, as a number of encoded bytes. */
  private static final int BLOCK_COST_BYTES = 512;

  /** A key group that has a block. */
  private record Part(
      CheckpointChain chain, int entryCount, BlockPlan stored, BlockPlan logged, boolean isSeed) {}

  /** The blocks for one destination, and a reference to each earlier run that they read. */
  private static final class Destination {
    private final List<SnapshotBlock> blocks = new ArrayList<>();
    private final Set<BlockRun> earlierRuns = new LinkedHashSet<>();
    private List<BlockRun> lastRetainedRuns = List.of();

    @SuppressWarnings("ReferenceEquality") // Most key groups share one list.
    void retainRuns(BlockPlan plan) {
      if (plan.earlierBytes() > 0 && plan.earlierRuns() != lastRetainedRuns) {
        lastRetainedRuns = plan.earlierRuns();
        for (BlockRun run : lastRetainedRuns) {
          if (earlierRuns.add(run)) {
            run.retain();
          }
        }
      }
    }

    RetainedSnapshot finishSnapshot(BlockRun deltaRun, BlockRun baseRun) {
      var runs = new ArrayList<>(earlierRuns);
      runs.add(deltaRun);
      if (blocks.stream().anyMatch(SnapshotBlock::isSelfContained)) {
        runs.add(baseRun);
      }
      var snapshot = new RetainedSnapshot(blocks, runs);
      releaseRuns();
      return snapshot;
    }

    void releaseRuns() {
      earlierRuns.forEach(BlockRun::release);
    }
  }

  private final SnapshotRequest request;
  private final Destination stored = new Destination();
  private final Destination logged = new Destination();
  private final List<Part> parts;
  private final List<CheckpointChain> encodedChains;
  private final BlockRun.Builder deltas;
  private final BlockRun.Builder bases;
  private int nextChainIndex;

  /** Creates a snapshot without key groups. */
  SnapshotBuild(SnapshotRequest request, int maxKeyGroupCount) {
    this.request = request;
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
  void addKeyGroup(CheckpointChain chain, BlockPlan storedPlan, BlockPlan loggedPlan) {
    chain.getGroup().recordBarrier();
    boolean isChanged = chain.estimateChangedBytes() > 0;
    boolean isSeed =
        request.needsChanges() && request.seedKeyGroups().get(chain.getGroup().getId());
    boolean hasBase = storedPlan.isBase() || loggedPlan.isBase();
    if (isChanged || isSeed || hasBase) {
      // Only an abort of this checkpoint would need that delta, and the next base replaces it then.
      boolean omitsDelta =
          (request.isLogged() ? loggedPlan : storedPlan).isBase() && !request.needsChanges();
      if (isChanged && omitsDelta) {
        chain.markDeltaMissing(request.checkpointId());
      }
      chain.startBlock(isChanged && !omitsDelta, isSeed || hasBase);
      encodedChains.add(chain);
    } else if (storedPlan.earlierBytes() + loggedPlan.earlierBytes() == 0) {
      return;
    }
    stored.retainRuns(storedPlan);
    logged.retainRuns(loggedPlan);
    parts.add(new Part(chain, chain.getGroup().getEntryCount(), storedPlan, loggedPlan, isSeed));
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
    var changes = new Destination();
    int deltaIndex = 0;
    for (Part part : parts) {
      int keyGroup = part.chain.getGroup().getId();
      boolean hasDelta =
          deltaIndex < deltaRun.getSliceCount() && deltaRun.getKeyGroup(deltaIndex) == keyGroup;
      long deltaBytes = hasDelta ? deltaRun.getSliceBytes(deltaIndex++) : 0;
      if (request.needsChanges() && hasDelta) {
        changes.blocks.add(createDelta(part, List.of(), deltaRun, deltaBytes));
      }
      if (part.isSeed) {
        part.chain.recordSeed(baseRun);
        changes.blocks.add(createBase(part, baseRun));
      }
      SnapshotBlock loggedBlock = createBlock(part, part.logged, deltaRun, deltaBytes, baseRun);
      if (loggedBlock != null) {
        logged.blocks.add(loggedBlock);
      }
      SnapshotBlock block = createBlock(part, part.stored, deltaRun, deltaBytes, baseRun);
      if (block != null) {
        part.chain.setPendingBlock(
            request.checkpointId(), block.isSelfContained(), block.getSizeBytes());
        stored.blocks.add(block);
      }
    }
    var snapshot =
        new BarrierSnapshot(
            stored.finishSnapshot(deltaRun, baseRun),
            logged.finishSnapshot(deltaRun, baseRun),
            changes.finishSnapshot(deltaRun, baseRun));
    deltaRun.release();
    baseRun.release();
    return snapshot;
  }

  /** Frees what has been encoded. A rollback to an earlier barrier must follow. */
  void discardSnapshot() {
    encodedChains.forEach(CheckpointChain::discardBlock);
    deltas.discardRecords();
    bases.discardRecords();
    stored.releaseRuns();
    logged.releaseRuns();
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

  private static @Nullable SnapshotBlock createBlock(
      Part part, BlockPlan plan, BlockRun deltaRun, long deltaBytes, BlockRun baseRun) {
    long intervalBytes = plan.earlierBytes() + deltaBytes;
    return switch (plan.kind()) {
      case NONE -> null;
      case BASE -> createBase(part, baseRun);
      case DELTA ->
          intervalBytes == 0
              ? null
              : createDelta(
                  part,
                  plan.earlierBytes() == 0 ? List.of() : plan.earlierRuns(),
                  deltaRun,
                  intervalBytes);
    };
  }

  private static SnapshotBlock createBase(Part part, BlockRun baseRun) {
    int keyGroup = part.chain.getGroup().getId();
    return new GatheredBlock(
        new BlockHeader(keyGroup, true, part.entryCount),
        List.of(),
        baseRun,
        baseRun.getKeyGroupBytes(keyGroup));
  }

  private static SnapshotBlock createDelta(
      Part part, List<BlockRun> earlierRuns, BlockRun deltaRun, long recordBytes) {
    var header = new BlockHeader(part.chain.getGroup().getId(), false, part.entryCount);
    return new GatheredBlock(header, earlierRuns, deltaRun, recordBytes);
  }
}
