package io.keyflow.worker.backup;

import io.keyflow.protocol.control.BackupPlan;
import io.keyflow.protocol.control.ReplicationAcknowledgement;
import io.keyflow.protocol.id.AttemptId;
import io.keyflow.protocol.id.CheckpointId;
import io.keyflow.state.DetachedKeyGroup;
import io.keyflow.worker.task.TaggedOutput;
import java.util.BitSet;
import java.util.List;
import java.util.function.Consumer;

/**
 * The control plane's view of this worker's backups, and of those that it holds for others.
 * Thread-safe. A call for an attempt other than the latest is ignored.
 */
public interface Backups {
  /**
   * A barrier that every task of the worker has passed.
   *
   * @param keyGroups those that the worker owned at the barrier
   * @param outputs all unpublished output up to the barrier, in the order of its tags
   */
  record Checkpoint(
      AttemptId attempt, CheckpointId checkpointId, BitSet keyGroups, List<TaggedOutput> outputs) {}

  void applyPlan(BackupPlan plan);

  /**
   * Suspends the timeouts of transfers with these members for about a second. The leader waits for
   * them or evicts them, and a transfer that gave up earlier would only lose its copies (S3).
   */
  void recordPausedPeers(List<Long> incarnations);

  /**
   * Tells {@code receiver}, on another thread, which backups hold {@code checkpoint}, once each has
   * confirmed it or has failed (M1). It is never called if a later barrier comes first.
   */
  void replicateCheckpoint(
      Checkpoint checkpoint, Consumer<List<ReplicationAcknowledgement.Backup>> receiver);

  /** Frees what the held copies need only for earlier checkpoints than these (M5). Idempotent. */
  void completeCheckpoints(AttemptId attempt, CheckpointId replicatedId, CheckpointId durableId);

  /**
   * Gives {@code receiver}, on another thread and by stage index, those of {@code keyGroups} that
   * are held at the durable checkpoint that {@code attempt} restores (M11). Frees all other copies.
   */
  void takeDurableCopies(
      AttemptId attempt, BitSet keyGroups, Consumer<List<List<DetachedKeyGroup>>> receiver);

  /** Frees the held copies' deltas up to a checkpoint, and keeps later ones (D2). Idempotent. */
  void releaseDeltasUpTo(CheckpointId checkpointId);
}
