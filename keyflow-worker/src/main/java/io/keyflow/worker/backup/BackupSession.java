package io.keyflow.worker.backup;

import com.google.protobuf.ByteString;
import io.keyflow.protocol.assignment.KeyGroupSets;
import io.keyflow.protocol.backup.CheckpointEnd;
import io.keyflow.protocol.backup.OwnerItem;
import io.keyflow.protocol.id.CheckpointId;
import io.keyflow.state.CorruptBlockException;
import java.io.IOException;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Iterator;
import java.util.List;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * What one owner has sent on one connection in one attempt: copies as of a completed checkpoint,
 * the later blocks, and unpublished output. A backup applies blocks only once their checkpoint has
 * completed, so a copy never needs to roll back.
 *
 * <p>Thread ownership: the transfer thread.
 */
final class BackupSession {
  private static final Logger LOG = LoggerFactory.getLogger(BackupSession.class);

  /**
   * Blocks accumulate while no checkpoint completes. Neither the latest barrier's count, nor the
   * largest set: a large seed outlasts its own barrier.
   */
  private static final long MAX_PENDING_BYTES = 256 << 20;

  /** A promotion first applies the deferred blocks, which for this many takes about 25 ms. */
  private static final long MAX_DEFERRED_BYTES = 8 << 20;

  private static final int MAX_DEFERRED_CHECKPOINT_COUNT = 16;

  /** The parts of one checkpoint that the session holds. */
  private record Coverage(List<BitSet> keyGroupsByStage, boolean hasOutput) {}

  private final long owner;
  private final KeyGroupCopies copies;
  private final GapDetector gapDetector;
  private final List<PendingBlocks> pendingBlocks = new ArrayList<>();
  private final List<OutputCopy> outputs = new ArrayList<>();
  private final NavigableMap<Long, Coverage> coverageByCheckpoint = new TreeMap<>();

  private boolean isEnded;

  /** {@code copies} hold {@code keyGroupsByStage} as of {@code checkpointId}. */
  BackupSession(
      long owner, KeyGroupCopies copies, CheckpointId checkpointId, List<BitSet> keyGroupsByStage) {
    this.owner = owner;
    this.copies = copies;
    gapDetector = new GapDetector(keyGroupsByStage);
    coverageByCheckpoint.put(checkpointId.value(), new Coverage(keyGroupsByStage, false));
  }

  long getOwner() {
    return owner;
  }

  void addItem(OwnerItem item) throws IOException {
    if (isEnded || item.hasContent() != isContentMissing()) {
      throw new IOException("Unexpected backup item " + item.getBodyCase());
    }
    switch (item.getBodyCase()) {
      case BLOCKS_HEADER -> {
        gapDetector.checkBlocks(item.getBlocksHeader());
        addBlocks(new PendingBlocks(item.getBlocksHeader()));
      }
      case OUTPUT_HEADER -> {
        gapDetector.recordOutput(item.getOutputHeader());
        outputs.add(new OutputCopy(item.getOutputHeader()));
      }
      case CONTENT -> addContent(item.getContent());
      case CHECKPOINT_END -> {
        gapDetector.checkEnd(item.getCheckpointEnd());
        addCoverage(item.getCheckpointEnd());
      }
      case SESSION_START, INHERITED_COPIES, PROMOTION, RELEASED, BODY_NOT_SET ->
          throw new IOException("Unexpected backup item " + item.getBodyCase());
    }
  }

  /** Applies the blocks up to a completed checkpoint, and frees the copies that it lacks. */
  void advanceTo(CheckpointId checkpointId) {
    applyBlocksUpTo(checkpointId);
    Coverage coverage = coverageByCheckpoint.get(checkpointId.value());
    if (coverage != null) {
      copies.retainCopies(coverage.keyGroupsByStage());
    }
  }

  /**
   * Advances to {@code durableId}, so that a fallback can use the copies (M11), and further towards
   * {@code completedId} only if too much would otherwise be left for a promotion to apply.
   */
  void advanceToDurable(CheckpointId durableId, CheckpointId completedId) {
    CheckpointId targetId = durableId;
    long deferredBytes = 0;
    for (PendingBlocks blocks : pendingBlocks.reversed()) {
      if (!blocks.getCheckpointId().isAfter(completedId)) {
        deferredBytes += blocks.getSizeBytes();
        if (deferredBytes > MAX_DEFERRED_BYTES) {
          targetId = CheckpointId.max(targetId, blocks.getCheckpointId());
        }
      }
    }
    int deferredCount = 0;
    for (long id : coverageByCheckpoint.headMap(completedId.value(), true).descendingKeySet()) {
      if (++deferredCount > MAX_DEFERRED_CHECKPOINT_COUNT) {
        targetId = CheckpointId.max(targetId, new CheckpointId(id));
      }
    }
    advanceTo(targetId);
  }

  /** Closes the session if a block is corrupt. */
  void applyBlocksUpTo(CheckpointId checkpointId) {
    coverageByCheckpoint.headMap(checkpointId.value(), false).clear();
    try {
      applyBlocks(checkpointId);
    } catch (CorruptBlockException e) {
      LOG.warn("Dropping a backup: {}", e.getMessage());
      close();
    }
  }

  GapDetector getGapDetector() {
    return gapDetector;
  }

  KeyGroupCopies getCopies() {
    return copies;
  }

  /** Returns those of {@code keyGroups} that the session holds at a barrier, in every stage. */
  BitSet selectCoveredKeyGroups(CheckpointId checkpointId, BitSet keyGroups) {
    var covered = new BitSet();
    Coverage coverage = coverageByCheckpoint.get(checkpointId.value());
    if (coverage != null) {
      covered.or(keyGroups);
      coverage.keyGroupsByStage().forEach(covered::and);
    }
    return covered;
  }

  boolean hasCheckpoint(CheckpointId checkpointId) {
    return coverageByCheckpoint.containsKey(checkpointId.value());
  }

  /** Returns whether the session holds any of {@code keyGroups} at a barrier, in any stage. */
  boolean holdsAny(CheckpointId checkpointId, BitSet keyGroups) {
    Coverage coverage = coverageByCheckpoint.get(checkpointId.value());
    if (coverage != null) {
      for (BitSet covered : coverage.keyGroupsByStage()) {
        if (covered.intersects(keyGroups)) {
          return true;
        }
      }
    }
    return false;
  }

  /** Does a bounded step of the copies' compaction. */
  void maintainCopies() {
    copies.maintainCopies();
  }

  /** Returns the off-heap memory that the session holds, in time proportional to its key groups. */
  long computeSizeBytes() {
    return copies.computeSizeBytes()
        + pendingBlocks.stream().mapToLong(PendingBlocks::getSizeBytes).sum()
        + outputs.stream().mapToLong(OutputCopy::getSizeBytes).sum();
  }

  /** Returns the size of the blocks, or parts of blocks, that have arrived and are not applied. */
  long sumUnappliedBytes() {
    return pendingBlocks.stream().mapToLong(PendingBlocks::getReceivedBytes).sum();
  }

  void releaseOutput(CheckpointId durableCheckpointId) {
    takeOutputUpTo(durableCheckpointId).forEach(OutputCopy::close);
  }

  /**
   * Moves the copies that hold {@code checkpointId} to {@code destination}.
   *
   * @return the owner's unpublished output at that checkpoint, if the session holds it. The caller
   *     must close it
   */
  Optional<List<OutputCopy>> restoreCheckpoint(
      CheckpointId checkpointId, KeyGroupCopies destination) {
    if (hasCheckpoint(checkpointId)) {
      advanceTo(checkpointId);
    }
    Coverage coverage = coverageByCheckpoint.get(checkpointId.value());
    if (coverage == null) {
      return Optional.empty();
    }
    copies.moveCopies(coverage.keyGroupsByStage(), destination);
    return coverage.hasOutput() ? Optional.of(takeOutputUpTo(checkpointId)) : Optional.empty();
  }

  /** No more items will arrive. */
  void end() {
    isEnded = true;
  }

  boolean isEnded() {
    return isEnded;
  }

  /** Returns whether the session can never again hold a checkpoint that may be restored. */
  boolean isObsolete() {
    return isEnded && coverageByCheckpoint.isEmpty();
  }

  void close() {
    end();
    coverageByCheckpoint.clear();
    pendingBlocks.forEach(PendingBlocks::close);
    pendingBlocks.clear();
    outputs.forEach(OutputCopy::close);
    outputs.clear();
    copies.close();
  }

  /** Removes and returns the complete blocks. Their tags ascend. */
  private List<OutputCopy> takeOutputUpTo(CheckpointId checkpointId) {
    List<OutputCopy> taken =
        outputs.stream()
            .takeWhile(
                output -> output.isComplete() && !output.getCheckpointId().isAfter(checkpointId))
            .toList();
    outputs.subList(0, taken.size()).clear();
    return taken;
  }

  private boolean isOutputMissing() {
    return !outputs.isEmpty() && !outputs.getLast().isComplete();
  }

  private boolean isContentMissing() {
    return isOutputMissing() || (!pendingBlocks.isEmpty() && !pendingBlocks.getLast().isComplete());
  }

  private void addBlocks(PendingBlocks blocks) throws IOException {
    long earlierBytes = 0;
    long largestBytes = 0;
    for (PendingBlocks earlier : pendingBlocks) {
      if (earlier.getCheckpointId().isBefore(blocks.getCheckpointId())) {
        earlierBytes += earlier.getSizeBytes();
        largestBytes = Math.max(largestBytes, earlier.getSizeBytes());
      }
    }
    if (earlierBytes - largestBytes > MAX_PENDING_BYTES) {
      throw new IOException(earlierBytes + " bytes of a backup wait for a checkpoint to complete");
    }
    pendingBlocks.add(blocks);
  }

  private void addContent(ByteString content) {
    if (isOutputMissing()) {
      outputs.getLast().addContent(content);
    } else {
      pendingBlocks.getLast().addContent(content);
    }
  }

  private void addCoverage(CheckpointEnd end) {
    coverageByCheckpoint.put(
        end.getCheckpointId(),
        new Coverage(
            end.getKeyGroupsByStageList().stream().map(KeyGroupSets::decode).toList(),
            end.getHasOutput()));
  }

  /** The blocks of different tasks can be out of order, but not those of one key group. */
  private void applyBlocks(CheckpointId checkpointId) {
    for (Iterator<PendingBlocks> iterator = pendingBlocks.iterator(); iterator.hasNext(); ) {
      PendingBlocks blocks = iterator.next();
      if (blocks.isComplete() && !blocks.getCheckpointId().isAfter(checkpointId)) {
        blocks.applyTo(copies);
        blocks.close();
        iterator.remove();
      }
    }
  }
}
