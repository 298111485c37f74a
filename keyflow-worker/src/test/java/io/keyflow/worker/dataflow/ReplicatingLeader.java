package io.keyflow.worker.dataflow;

import io.keyflow.protocol.assignment.KeyGroupSets;
import io.keyflow.protocol.control.Assignment;
import io.keyflow.protocol.control.BackupPlan;
import io.keyflow.protocol.control.BackupTarget;
import io.keyflow.protocol.control.ReplicatedRestore;
import io.keyflow.protocol.control.ReplicationAcknowledgement;
import io.keyflow.protocol.control.WorkerAssignment;
import io.keyflow.protocol.id.AttemptId;
import io.keyflow.protocol.id.CheckpointId;
import io.keyflow.protocol.id.OwnershipEpoch;
import io.keyflow.protocol.manifest.InputPosition;
import io.keyflow.worker.backup.Backups;
import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** Plays the coordinator's part in replication. Each member's backup is the next member. */
final class ReplicatingLeader {
  private final TestCluster cluster;
  private final Map<TestWorker, WorkerAssignment> shares = new LinkedHashMap<>();
  private final Map<TestWorker, BackupTarget> confirmedBackups = new HashMap<>();
  private final Map<TestWorker, List<Long>> outputOrigins = new HashMap<>();
  private InputPosition input = InputPosition.getDefaultInstance();
  private long replicatedId;

  ReplicatingLeader(TestCluster cluster) {
    this.cluster = cluster;
    Assignment assignment = cluster.createAssignment();
    for (int index = 0; index < cluster.members.size(); index++) {
      shares.put(cluster.members.get(index), assignment.getWorkers(index));
    }
    sendBackupPlans();
  }

  /** Returns the number of events that the latest replicated checkpoint reflects. */
  long sumOffsets() {
    return input.getSplitsList().stream().mapToLong(split -> split.getNextOffset()).sum();
  }

  boolean hasFullBackup(TestWorker owner) {
    BackupTarget backup = confirmedBackups.getOrDefault(owner, BackupTarget.getDefaultInstance());
    return backup.getHoldsOutput()
        && backup.getKeyGroups().equals(shares.get(owner).getKeyGroups());
  }

  /** Has a barrier confirmed by the backups, but completes no checkpoint. */
  Map<TestWorker, List<ReplicationAcknowledgement.Backup>> sendBarrier() {
    long id = cluster.triggerCheckpoint(cluster.members, CheckpointId.NONE);
    cluster.waitForSnapshots(id);
    Map<TestWorker, List<ReplicationAcknowledgement.Backup>> results = new HashMap<>();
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
              backups -> results.put(worker, backups));
    }
    cluster.waitUntil(() -> results.size() == cluster.members.size());
    return results;
  }

  void replicateCheckpoint() {
    Map<TestWorker, List<ReplicationAcknowledgement.Backup>> results = sendBarrier();
    replicatedId = cluster.checkpointId;
    confirmedBackups.clear();
    outputOrigins.clear();
    InputPosition.Builder merged = InputPosition.newBuilder();
    for (TestWorker worker : cluster.members) {
      merged.mergeFrom(worker.snapshots.get(replicatedId).input());
      for (ReplicationAcknowledgement.Backup backup : results.get(worker)) {
        confirmedBackups.put(
            worker,
            BackupTarget.newBuilder()
                .setHolder(getHolder(worker).descriptor)
                .setKeyGroups(backup.getKeyGroups())
                .setHoldsOutput(backup.getHoldsOutput())
                .build());
      }
      worker
          .dataflow
          .getBackups()
          .completeCheckpoints(
              new AttemptId(cluster.attempt),
              new CheckpointId(replicatedId),
              new CheckpointId(cluster.saved.getLatestId()));
    }
    input = merged.build();
  }

  void replicateUntilAllHaveBackups() {
    for (int count = 0; count < 100; count++) {
      cluster.advanceMillis(250);
      replicateCheckpoint();
      if (cluster.members.stream().allMatch(this::hasFullBackup)) {
        return;
      }
    }
    throw new AssertionError("Only these backups exist: " + confirmedBackups.values());
  }

  /** Gives a member's share to its holder, and restores the replicated checkpoint. */
  void promoteBackupOf(TestWorker lost) {
    moveShareToHolder(lost);
    restoreReplicatedCheckpoint();
  }

  /**
   * Like {@link #promoteBackupOf}, after an attempt that ends while the holder takes its copies.
   */
  void promoteBackupInSecondAttempt(TestWorker lost) {
    TestWorker holder = getHolder(lost);
    moveShareToHolder(lost);
    holder.restoredKeyGroupCount = -1;
    cluster.attempt++;
    startAttempt(holder);
    while (holder.restoredKeyGroupCount < 0) {
      cluster.events.runFor(Duration.ofNanos(1000));
    }
    restoreReplicatedCheckpoint();
  }

  private void moveShareToHolder(TestWorker lost) {
    TestWorker holder = getHolder(lost);
    WorkerAssignment lostShare = shares.remove(lost);
    BitSet keyGroups = KeyGroupSets.decode(lostShare.getKeyGroups());
    keyGroups.or(KeyGroupSets.decode(shares.get(holder).getKeyGroups()));
    shares.put(
        holder,
        shares.get(holder).toBuilder()
            .setKeyGroups(KeyGroupSets.encode(keyGroups))
            .addAllSplits(lostShare.getSplitsList())
            .build());
    outputOrigins
        .computeIfAbsent(holder, _ -> new ArrayList<>())
        .add(lost.descriptor.getIncarnation());
    confirmedBackups.values().removeIf(backup -> backup.getHolder().equals(lost.descriptor));
    cluster.members = List.copyOf(shares.keySet());
  }

  void restoreReplicatedCheckpoint() {
    cluster.attempt++;
    for (TestWorker worker : cluster.members) {
      startAttempt(worker);
      cluster.advanceMillis(cluster.random.nextInt(4));
    }
    sendBackupPlans();
    cluster.advanceMillis(100);
  }

  private void startAttempt(TestWorker worker) {
    Assignment assignment = Assignment.newBuilder().addAllWorkers(shares.values()).build();
    ReplicatedRestore.Builder restore =
        ReplicatedRestore.newBuilder()
            .setCheckpointId(replicatedId)
            .addAllOutputOrigins(outputOrigins.getOrDefault(worker, List.of()));
    if (confirmedBackups.containsKey(worker)) {
      restore.addBackups(confirmedBackups.get(worker));
    }
    worker.failure = null;
    worker.dataflow.startAttempt(
        new DataflowPlan(
            new AttemptId(cluster.attempt),
            new OwnershipEpoch(cluster.attempt),
            assignment,
            new CheckpointId(cluster.saved.getLatestId()),
            restore.build(),
            input.toBuilder()
                .clearSplits()
                .addAllSplits(
                    input.getSplitsList().stream()
                        .filter(split -> shares.get(worker).getSplitsList().contains(split.getId()))
                        .toList())
                .build(),
            cluster.saved.getReadUpToMillis(),
            DataflowPlan.JobChange.NONE));
  }

  private TestWorker getHolder(TestWorker owner) {
    return cluster.members.get((cluster.members.indexOf(owner) + 1) % cluster.members.size());
  }

  private void sendBackupPlans() {
    for (TestWorker worker : cluster.members) {
      worker
          .dataflow
          .getBackups()
          .applyPlan(
              BackupPlan.newBuilder()
                  .setAttempt(cluster.attempt)
                  .addTargets(
                      BackupTarget.newBuilder()
                          .setHolder(getHolder(worker).descriptor)
                          .setKeyGroups(shares.get(worker).getKeyGroups())
                          .setHoldsOutput(true))
                  .build());
    }
  }
}
