package io.keyflow.worker.dataflow;

import io.keyflow.protocol.control.AttemptFailure;
import io.keyflow.protocol.id.AttemptId;
import io.keyflow.state.DetachedKeyGroup;
import java.util.BitSet;
import java.util.List;
import java.util.function.Consumer;

/** Gives a warm-up empty key groups, and ignores its progress. */
record WarmUpListener(
    JobStages job, KeyGroupReceiver receiver, Consumer<AttemptFailure> failureHandler)
    implements DataflowListener {
  /** See {@link Dataflow#adoptKeyGroups}. */
  @FunctionalInterface
  interface KeyGroupReceiver {
    void adoptKeyGroups(AttemptId attempt, int stageIndex, List<DetachedKeyGroup> keyGroups);
  }

  @Override
  public void onRolledBack(AttemptId attempt, List<BitSet> missingKeyGroups) {
    for (int index = 0; index < missingKeyGroups.size(); index++) {
      int stageIndex = index;
      receiver.adoptKeyGroups(
          attempt,
          stageIndex,
          missingKeyGroups.get(stageIndex).stream()
              .mapToObj(keyGroup -> job.createDetachedKeyGroup(stageIndex, keyGroup))
              .toList());
    }
  }

  @Override
  public void onRestored(AttemptId attempt) {}

  @Override
  public void onSourcesPositioned(AttemptId attempt) {}

  @Override
  public void onCaughtUp(AttemptId attempt) {}

  @Override
  public void onSnapshot(WorkerSnapshot snapshot) {
    snapshot.close();
  }

  @Override
  public void onFailure(AttemptId attempt, AttemptFailure failure) {
    failureHandler.accept(failure);
  }
}
