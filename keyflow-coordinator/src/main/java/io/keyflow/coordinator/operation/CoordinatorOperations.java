package io.keyflow.coordinator.operation;

import io.keyflow.coordinator.level.FeatureLevelStatus;
import io.keyflow.coordinator.status.CheckpointStatus;
import io.keyflow.coordinator.status.ClusterStatus;
import io.keyflow.protocol.control.HeldEvent;
import io.keyflow.protocol.control.HeldEventsRequest;
import io.keyflow.protocol.metadata.ClusterMetadata;
import io.keyflow.protocol.metadata.CompletedCheckpoint;
import io.keyflow.protocol.rejected.OutputCommand;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;

/**
 * The coordinator's facade. Every method may be called from any thread and does not block.
 *
 * <p>Futures complete on the coordinator's control thread, so dependent actions must not block.
 * They fail with {@link OperationException}; its reason is {@code NOT_LEADER} if this coordinator
 * is not, or ceases to be, the leader.
 */
public interface CoordinatorOperations {
  /** Returns this member's copy of the replicated state, which on a follower can be stale. */
  ClusterMetadata getMetadata();

  /** Returns the leader's view of the cluster. */
  CompletableFuture<ClusterStatus> getStatus();

  /** Returns the recent checkpoints, oldest first. */
  CompletableFuture<List<CheckpointStatus>> getCheckpoints();

  /**
   * Moves everything off the worker with this name or address; completes when its successors serve.
   */
  CompletableFuture<Void> drainWorker(String worker);

  /** Drains all workers of a machine in one handoff, and returns their names. */
  CompletableFuture<List<String>> drainMachine(String machine);

  /**
   * Takes a checkpoint that is triggered after this call, and pins it. Fails if that checkpoint is
   * aborted.
   */
  CompletableFuture<PinnedCheckpoint> takeCheckpoint();

  /** Pins one of {@code ClusterMetadata.checkpoints}. */
  CompletableFuture<PinnedCheckpoint> pinCheckpoint(long checkpointId);

  /**
   * Stops the job durably with an attempt that has no workers, and pins the final checkpoint. If
   * the result is cancelled before that checkpoint, the job keeps running.
   */
  CompletableFuture<PinnedCheckpoint> suspendJob();

  CompletableFuture<FeatureLevelStatus> getFeatureLevel();

  /** Raises the feature level to the highest that a node supports, or fails if another lacks it. */
  CompletableFuture<FeatureLevelStatus> raiseFeatureLevel();

  /** Restarts a suspended job from the latest completed checkpoint. */
  CompletableFuture<Void> resumeJob();

  /**
   * Completes once the cluster owns its checkpoint store, or fails with the conflict (C8).
   *
   * @param isTakeover whether to replace another owner, which the caller has found to be stopped
   */
  CompletableFuture<Void> claimStore(boolean isTakeover);

  /** Like {@code claimStore(true)}, and applies {@code takeover} only if the claim succeeds. */
  CompletableFuture<Void> takeOverStore(Takeover takeover);

  /**
   * Replaces the job's state: stops the current attempt, allocates a checkpoint ID of at least
   * {@code minimumCheckpointId}, runs {@code importer}, commits its manifest under that ID and
   * resumes the job from it. On failure the previous checkpoint remains the latest. It waits until
   * the cluster owns its store, and ends a {@code STORE_NOT_EMPTY} wait (C7).
   */
  CompletableFuture<CompletedCheckpoint> importCheckpoint(
      long minimumCheckpointId, CheckpointImporter importer);

  /** Records that no sink waits for the output of this or a lower checkpoint. */
  CompletableFuture<Void> markPublished(long checkpointId);

  /**
   * Proposes {@code command} until {@code isSettled} holds, and returns a state in which it does.
   */
  CompletableFuture<ClusterMetadata> updateOutput(
      OutputCommand command, Predicate<ClusterMetadata> isSettled);

  /** Executes {@code request} on every member, and returns the events that it lists. */
  CompletableFuture<List<HeldEvent>> submitHeldEventsRequest(HeldEventsRequest request);
}
