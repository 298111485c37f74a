package io.keyflow.worker.dataflow;

import io.keyflow.protocol.control.AttemptFailure;
import java.util.BitSet;
import java.util.List;

/** Gives a warm-up empty key groups, and ignores its progress and its failures. */
record WarmUpListener(Dataflow dataflow) implements DataflowListener {
  @Override
  public void onRolledBack(long attempt, List<BitSet> missingKeyGroups) {
    for (int index = 0; index < missingKeyGroups.size(); index++) {
      int stageIndex = index;
      dataflow.adoptKeyGroups(
          attempt,
          stageIndex,
          missingKeyGroups.get(stageIndex).stream()
              .mapToObj(keyGroup -> dataflow.createDetachedKeyGroup(stageIndex, keyGroup))
              .toList());
    }
  }

  @Override
  public void onRestored(long attempt) {}

  @Override
  public void onSourcesPositioned(long attempt) {}

  @Override
  public void onCaughtUp(long attempt) {}

  @Override
  public void onSnapshot(WorkerSnapshot snapshot) {
    snapshot.close();
  }

  @Override
  public void onFailure(long attempt, AttemptFailure failure) {}
}
