package io.keyflow.worker.task.keyed;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.keyflow.operators.KeyedOperator;
import io.keyflow.state.SnapshotMode;
import io.keyflow.state.SnapshotRequest;
import io.keyflow.state.StateSnapshot;
import io.keyflow.worker.memory.MemoryQuota;
import io.keyflow.worker.shuffle.Barrier;
import io.keyflow.worker.task.BackupFeed;
import java.util.BitSet;
import java.util.function.Consumer;

/**
 * Decides what a keyed task captures for its backups at each barrier. It seeds them at a pace that
 * leaves the processor to events and queries.
 *
 * <p>Thread ownership: the keyed task's thread.
 */
final class BackupCapture {
  /** A request to the store, and what passes the resulting changes on. */
  record Capture(SnapshotRequest request, Consumer<StateSnapshot> changesReceiver) {}

  /** The two limits are for all tasks of a stage together. */
  private static final double MIN_SEED_BYTES_PER_SECOND = 2 << 20;

  private static final double MAX_SEED_BYTES_PER_SECOND = 64 << 20;

  /** Small workers share a machine, so the rate follows the size of the state. */
  private static final double SEED_STATE_SHARE_PER_SECOND = 0.1;

  /** An operator or a shutdown waits for a handoff, so its seeds are faster. */
  private static final int HANDOFF_RATE_FACTOR = 4;

  private static final double MIN_HANDOFF_BYTES_PER_SECOND = 32 << 20;

  /** With the rates, bounds the memory of one barrier's seeds. */
  private static final long MAX_INTERVAL_NANOS = MILLISECONDS.toNanos(500);

  private final KeyedTask.Definition<?> definition;
  private final KeyedOperator operator;
  private BitSet adoptedKeyGroups = new BitSet();
  private long previousBarrierNanos;

  BackupCapture(KeyedTask.Definition<?> definition, KeyedOperator operator) {
    this.definition = definition;
    this.operator = operator;
  }

  /** A backup of an earlier ownership of these key groups lacks the changes since. */
  void recordHandoff(BitSet previousKeyGroups, BitSet keyGroups) {
    adoptedKeyGroups.or(keyGroups);
    adoptedKeyGroups.andNot(previousKeyGroups);
  }

  Capture planCapture(Barrier barrier, BackupFeed feed, MemoryQuota quota, BitSet keyGroups) {
    boolean needsChanges = feed.hasBackups();
    quota.setHasBackups(needsChanges);
    BitSet interruptedKeyGroups = needsChanges ? adoptedKeyGroups : keyGroups;
    BitSet continuedKeyGroups = needsChanges ? adoptedKeyGroups : new BitSet();
    adoptedKeyGroups = new BitSet();
    int stageIndex = definition.stageIndex();
    return new Capture(
        new SnapshotRequest(
            barrier.checkpointId().value(),
            barrier.savePlan().baseCheckpointId().value(),
            barrier.savePlan().isLogged(),
            barrier.savePlan().snapshotBaseId().value(),
            barrier.savePlan().hasSnapshot() ? SnapshotMode.INCREMENTAL : SnapshotMode.NONE,
            needsChanges,
            selectSeeds(
                feed.getUnseededKeyGroups(stageIndex), keyGroups, quota, feed.isInHandoff()),
            barrier.savePlan().decodeKeptKeyGroups()),
        changes ->
            feed.sendChanges(
                new BackupFeed.TaskChanges(
                    barrier.checkpointId(),
                    stageIndex,
                    interruptedKeyGroups,
                    continuedKeyGroups,
                    changes)));
  }

  /** Returns at least one of the owned key groups that are unseeded, if any fits in memory. */
  private BitSet selectSeeds(
      BitSet unseeded, BitSet owned, MemoryQuota quota, boolean isInHandoff) {
    long nowNanos = definition.clock().getElapsedNanos();
    long intervalNanos = Math.clamp(nowNanos - previousBarrierNanos, 0, MAX_INTERVAL_NANOS);
    previousBarrierNanos = nowNanos;
    double budgetBytes =
        unseeded.isEmpty() ? 0 : computeSeedBytesPerSecond(isInHandoff) * intervalNanos / 1e9;
    var seeds = new BitSet();
    for (int keyGroup = unseeded.nextSetBit(0);
        keyGroup >= 0 && budgetBytes >= 0;
        keyGroup = unseeded.nextSetBit(keyGroup + 1)) {
      if (owned.get(keyGroup)
          && quota.hasRoomForSeed(operator.getStateBytes(keyGroup), isInHandoff)) {
        seeds.set(keyGroup);
        budgetBytes -= (double) operator.getStateBytes(keyGroup);
      }
    }
    return seeds;
  }

  private double computeSeedBytesPerSecond(boolean isInHandoff) {
    double backupRate =
        Math.clamp(
            operator.getStatistics().stateBytes() * SEED_STATE_SHARE_PER_SECOND,
            MIN_SEED_BYTES_PER_SECOND / definition.taskCount(),
            MAX_SEED_BYTES_PER_SECOND / definition.taskCount());
    return isInHandoff
        ? Math.max(
            backupRate * HANDOFF_RATE_FACTOR, MIN_HANDOFF_BYTES_PER_SECOND / definition.taskCount())
        : backupRate;
  }
}
