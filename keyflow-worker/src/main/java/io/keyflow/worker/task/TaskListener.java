package io.keyflow.worker.task;

import io.keyflow.protocol.control.AttemptFailure;
import java.util.BitSet;

/** Receives the progress of each task in one attempt, on that task's thread. */
public interface TaskListener {
  /** A keyed task has returned to the restore checkpoint, and waits for these key groups. */
  void onRolledBack(int stageIndex, BitSet missingKeyGroups);

  /** A keyed task has all its key groups. */
  void onRestored();

  /** A source task has sought its offsets. */
  void onPositioned();

  /** A task of either kind has passed the catch-up marker (R2). */
  void onCaughtUp();

  /** A keyed task has applied the input before its replay marker, but maybe not its due timers. */
  void onReplayMarker();

  /** A keyed task has finished its replay (R4), or its lag has dropped sharply. */
  void onLagDropped();

  void onSnapshot(TaskSnapshot snapshot);

  /** The task does nothing more in this attempt. */
  void onFailure(AttemptFailure failure);
}
