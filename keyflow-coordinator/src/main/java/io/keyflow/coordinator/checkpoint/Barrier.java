package io.keyflow.coordinator.checkpoint;

import static java.util.Objects.requireNonNull;

import io.keyflow.coordinator.leader.LeaderContext;
import io.keyflow.coordinator.membership.WorkerSession;
import io.keyflow.coordinator.metadata.InputPositions;
import io.keyflow.coordinator.metadata.MetadataQueries;
import io.keyflow.protocol.assignment.KeyGroupSets;
import io.keyflow.protocol.control.ReplicationAcknowledgement;
import io.keyflow.protocol.control.WorkerAssignment;
import io.keyflow.protocol.manifest.InputPosition;
import io.keyflow.protocol.metadata.ClusterMetadata;
import io.keyflow.protocol.metadata.Holding;
import io.keyflow.protocol.metadata.ReplicatedCheckpoint;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** One barrier that the workers have been sent, and its phase. Confined to the control thread. */
final class Barrier {
  private final ReplicatedCheckpoint header;
  private final long triggerNanos;
  private final Map<WorkerSession, WorkerAssignment> shares;
  private final Acknowledgements<ReplicationAcknowledgement> snapshots;
  private final @Nullable Upload upload;
  private final boolean hasSnapshot;
  private BarrierPhase phase = BarrierPhase.ALIGNING;
  private String abortCause = "";
  private @Nullable ReplicatedCheckpoint replicatedCheckpoint;

  /** {@code shares} is what each participant owns up to the barrier, in assignment order. */
  Barrier(
      LeaderContext context,
      long checkpointId,
      long triggerMillis,
      Map<WorkerSession, WorkerAssignment> shares,
      @Nullable Upload upload,
      boolean hasSnapshot) {
    this.hasSnapshot = hasSnapshot;
    this.header =
        ReplicatedCheckpoint.newBuilder()
            .setCheckpointId(checkpointId)
            .setAttempt(context.getAttemptNumber().value())
            .setEpoch(context.getEpoch().value())
            .setTriggerTimeMillis(triggerMillis)
            .build();
    this.triggerNanos = context.getNowNanos();
    this.shares = shares;
    this.snapshots = new Acknowledgements<>(shares.keySet());
    this.upload = upload;
  }

  long getId() {
    return header.getCheckpointId();
  }

  long getAttempt() {
    return header.getAttempt();
  }

  long getTriggerNanos() {
    return triggerNanos;
  }

  Set<WorkerSession> getParticipants() {
    return shares.keySet();
  }

  Acknowledgements<ReplicationAcknowledgement> getSnapshots() {
    return snapshots;
  }

  /** Returns the second stage, or null if the checkpoint is only replicated. */
  @Nullable Upload getUpload() {
    return upload;
  }

  /** Returns whether the workers take a snapshot for the store, alone or beside an entry. */
  boolean hasSnapshot() {
    return hasSnapshot;
  }

  BarrierPhase getPhase() {
    return phase;
  }

  void changePhase(BarrierPhase next) {
    if (!phase.canChangeTo(next)) {
      throw new IllegalStateException(
          "Barrier %d cannot change from %s to %s".formatted(getId(), phase, next));
    }
    phase = next;
  }

  String getAbortCause() {
    return abortCause;
  }

  /** Keeps the first cause. */
  void recordAbortCause(String cause) {
    abortCause = abortCause.isEmpty() ? cause : abortCause;
  }

  /** Describes how the splits in {@code input} differ from those of the worker, if they do. */
  Optional<String> findSplitMismatch(WorkerSession worker, InputPosition input) {
    return InputPositions.findSplitMismatch(input, requireNonNull(shares.get(worker)))
        .map(mismatch -> worker.getName() + " " + mismatch);
  }

  /** Returns what the next entry can build on, if this barrier's upload ends now (D5). */
  KeptParts collectKeptParts(Upload entry) {
    if (entry.mustDiscardObjects()) {
      return KeptParts.NONE;
    }
    if (!snapshots.haveAllAnswered()) {
      return entry.getKeptParts();
    }
    var storedKeyGroups = new BitSet();
    for (WorkerSession worker : entry.listStoredWorkers()) {
      storedKeyGroups.or(KeyGroupSets.decode(snapshots.getReceived(worker).getKeyGroups()));
    }
    return entry
        .getKeptParts()
        .withEntry(Manifests.listObjects(entry.getObjects().listReceived()), storedKeyGroups);
  }

  /** Every worker must have acknowledged its snapshot. */
  ReplicatedCheckpoint getReplicatedCheckpoint(ClusterMetadata metadata) {
    if (replicatedCheckpoint == null) {
      replicatedCheckpoint = mergeSnapshots(metadata);
    }
    return replicatedCheckpoint;
  }

  private ReplicatedCheckpoint mergeSnapshots(ClusterMetadata metadata) {
    ReplicatedCheckpoint.Builder checkpoint = header.toBuilder();
    List<InputPosition> inputs = new ArrayList<>();
    for (WorkerSession worker : shares.keySet()) {
      ReplicationAcknowledgement acknowledgement = snapshots.getReceived(worker);
      inputs.add(acknowledgement.getInput());
      checkpoint.addHoldings(
          Holding.newBuilder()
              .setIncarnation(worker.getIncarnation())
              .setKeyGroups(acknowledgement.getKeyGroups())
              .setLastOutputCheckpointId(acknowledgement.getLastOutputCheckpointId())
              .addAllBackups(acknowledgement.getBackupsList()));
    }
    InputPosition previous =
        MetadataQueries.isReplicatedCheckpointLatest(metadata)
            ? metadata.getReplicatedCheckpoint().getInput()
            : metadata.getInput();
    return checkpoint
        .setInput(InputPositions.mergePositions(previous.toBuilder().clearSplits().build(), inputs))
        .build();
  }
}
