package io.keyflow.worker.task;

import io.keyflow.protocol.id.CheckpointId;
import io.keyflow.state.StateSnapshot;
import java.util.BitSet;

/** Takes the changes of a worker's keyed tasks in one attempt to their backups. Thread-safe. */
public interface BackupFeed {
  /**
   * What one task captured for the backups at a barrier.
   *
   * @param interruptedKeyGroups those whose changes do not continue the task's earlier ones, so
   *     that they need new seeds
   * @param adoptedKeyGroups those of {@code interruptedKeyGroups} whose changes continue from the
   *     state in which a handoff delivered them
   */
  record TaskChanges(
      CheckpointId checkpointId,
      int stageIndex,
      BitSet interruptedKeyGroups,
      BitSet adoptedKeyGroups,
      StateSnapshot changes) {}

  /** For a run whose state no other worker gets. */
  BackupFeed NONE =
      new BackupFeed() {
        @Override
        public boolean hasBackups() {
          return false;
        }

        @Override
        public boolean isInHandoff() {
          return false;
        }

        @Override
        public BitSet getUnseededKeyGroups(int stageIndex) {
          return new BitSet();
        }

        @Override
        public void sendChanges(TaskChanges changes) {
          changes.changes().close();
        }
      };

  boolean hasBackups();

  /** Returns whether a handoff waits for this worker's seeds. */
  boolean isInHandoff();

  /**
   * Returns the key groups whose backup is ready for a seed. The caller must not modify the set.
   */
  BitSet getUnseededKeyGroups(int stageIndex);

  /** Closes the changes once they are sent. A task calls this at each of its barriers, in order. */
  void sendChanges(TaskChanges changes);
}
