package io.keyflow.worker.dataflow;

import io.keyflow.protocol.control.Assignment;
import io.keyflow.protocol.id.AttemptId;
import io.keyflow.protocol.id.CheckpointId;
import io.keyflow.protocol.id.OwnershipEpoch;
import io.keyflow.protocol.manifest.InputPosition;
import io.keyflow.worker.backup.Backups;
import io.keyflow.worker.shuffle.SavePlan;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;

/** Plays the coordinator's part in a handoff of everything to one worker. */
final class TestHandoff implements Handoff.Listener {
  final List<String> failures = new ArrayList<>();

  private final TestCluster cluster;
  private final TestWorker receiver;
  private final List<Handoff> handoffs = new ArrayList<>();
  private int preparedCount;
  private int transferredCount;

  /**
   * Returns once the handoff is prepared or has failed. Every worker must be a member or the
   * receiver.
   */
  TestHandoff(TestCluster cluster, TestWorker receiver) {
    this.cluster = cluster;
    this.receiver = receiver;
    List<TestWorker> members = cluster.members;
    Assignment previous = cluster.createAssignment();
    cluster.members = List.of(receiver);
    var plan =
        new DataflowPlan(
            new AttemptId(cluster.attempt),
            new OwnershipEpoch(cluster.attempt + ++cluster.handoffCount),
            cluster.createAssignment(),
            new CheckpointId(cluster.saved.getLatestId()),
            InputPosition.getDefaultInstance(),
            cluster.saved.getReadUpToMillis());
    cluster.members = members;
    cluster.workers.forEach(
        worker -> handoffs.add(worker.dataflow.startHandoff(previous, plan, this)));
    for (int barrierCount = 0;
        barrierCount < 10 && !isPrepared() && failures.isEmpty();
        barrierCount++) {
      cluster.advanceMillis(100);
      replicateCheckpoint();
    }
  }

  boolean isPrepared() {
    return preparedCount == handoffs.size();
  }

  void switchOwnership() {
    var barrierId = new CheckpointId(++cluster.checkpointId);
    handoffs.forEach(handoff -> handoff.sendBarrier(barrierId, SavePlan.NONE));
    cluster.waitUntil(() -> transferredCount == handoffs.size());
    handoffs.forEach(Handoff::releaseKeyGroups);
    cluster.members = List.of(receiver);
  }

  /** Ends a handoff whose ownership has switched. */
  void completeHandoff() {
    cluster.takeCheckpoint();
    handoffs.forEach(Handoff::close);
  }

  private void replicateCheckpoint() {
    long id = cluster.triggerCheckpoint(cluster.members, CheckpointId.NONE);
    cluster.waitForSnapshots(id);
    for (TestWorker worker : cluster.members) {
      WorkerSnapshot snapshot = worker.snapshots.get(id);
      worker
          .dataflow
          .getBackups()
          .replicateCheckpoint(
              new Backups.Checkpoint(
                  snapshot.attempt(),
                  snapshot.checkpointId(),
                  snapshot.keyGroups(),
                  snapshot.outputs()),
              _ -> {});
    }
    cluster.advanceMillis(100);
  }

  @Override
  public void onCopied() {
    preparedCount++;
  }

  @Override
  public long computeLagMillis(long readUpToNanos) {
    return 0;
  }

  @Override
  public void onSenderLag(long lagMillis) {}

  @Override
  public void onTransferred() {
    transferredCount++;
  }

  @Override
  public void onReleased(BitSet keyGroups) {}

  @Override
  public void onFailure(long peerIncarnation, String cause) {
    failures.add(cause);
  }
}
