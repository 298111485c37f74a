package io.keyflow.coordinator.metadata;

import static org.assertj.core.api.Assertions.assertThat;

import io.keyflow.protocol.assignment.AssignmentUpdates;
import io.keyflow.protocol.assignment.KeyGroupSets;
import io.keyflow.protocol.control.Assignment;
import io.keyflow.protocol.control.WorkerAssignment;
import io.keyflow.protocol.control.WorkerDescriptor;
import io.keyflow.protocol.manifest.InputPosition;
import io.keyflow.protocol.manifest.SplitId;
import io.keyflow.protocol.manifest.SplitPosition;
import io.keyflow.protocol.metadata.AddSplits;
import io.keyflow.protocol.metadata.AllocateCheckpoint;
import io.keyflow.protocol.metadata.ClusterMetadata;
import io.keyflow.protocol.metadata.CompleteCheckpoint;
import io.keyflow.protocol.metadata.CompletedCheckpoint;
import io.keyflow.protocol.metadata.MetadataCommand;
import io.keyflow.protocol.metadata.RegisterWorkers;
import io.keyflow.protocol.metadata.ReplicatedCheckpoint;
import io.keyflow.protocol.metadata.StartAttempt;
import io.keyflow.protocol.metadata.StartHandoff;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/**
 * Workers 1, 2 and 3 own the key group of their number. The next worker holds its backup and the
 * owner's output.
 */
class ReplicationTransitionsTest {
  private static final Assignment INITIAL = assignKeyGroups(1, 2, 3);

  private ClusterMetadata metadata = ClusterMetadata.getDefaultInstance();

  @BeforeEach
  void startJob() {
    completeStored(0, 0);
    startAttempt(INITIAL);
  }

  @Test
  void completesAnAllocatedIdOnceAndReservesTheNext() {
    assertThat(completeReplication(createCheckpoint(1))).isFalse();
    ReplicatedCheckpoint checkpoint = createCheckpoint(allocateId(true));

    assertThat(completeReplication(checkpoint)).isTrue();
    assertThat(completeReplication(checkpoint)).isFalse();

    assertThat(metadata.getReplicatedCheckpoint()).isEqualTo(checkpoint);
    assertThat(metadata.getReservedCheckpointId()).isEqualTo(2);
    assertThat(metadata.getLastCheckpointId()).isEqualTo(2);
    assertThat(MetadataQueries.getDurableCheckpointId(metadata).value()).isZero();
    assertThat(metadata.getInput().getSplits(0).getNextOffset()).isZero();
  }

  @Test
  void completesNoCheckpointOfAnEarlierAttempt() {
    long restoredId = replicate();
    ReplicatedCheckpoint late = createCheckpoint(metadata.getReservedCheckpointId());

    startAttempt(INITIAL);

    assertThat(completeReplication(late)).isFalse();
    assertThat(getRestoredId()).isEqualTo(restoredId);
    assertThat(metadata.getReservedCheckpointId()).isZero();
  }

  @Test
  void promotesABackupAndListsOnlyWhatMembersStillHold() {
    long checkpointId = replicate();

    startAttempt(assignKeyGroups(2, 2, 3));

    assertThat(getRestoredId()).isEqualTo(checkpointId);
    assertThat(MetadataQueries.getRestorableInput(metadata).getSplits(0).getNextOffset())
        .isEqualTo(100 * checkpointId);
    var replicas = new ReplicaIndex(metadata);
    assertThat(IntStream.of(1, 2, 3).mapToLong(replicas::getOwner)).containsExactly(2L, 2L, 3L);
    assertThat(
            IntStream.of(1, 2, 3)
                .mapToLong(
                    keyGroup -> replicas.listBackups(keyGroup).stream().findFirst().orElse(0L)))
        .containsExactly(0L, 3L, 0L);
    assertThat(replicas.canRestore(assignKeyGroups(2, 2, 3))).isTrue();
    assertThat(replicas.canRestore(INITIAL)).isFalse();
    assertThat(replicas.canRestore(assignKeyGroups(3, 3, 3))).isFalse();
  }

  @Test
  void fallsBackIfANewOwnerHasNoCopyAndAwaitsTheReplicatedOffsets() {
    long checkpointId = replicate();

    startAttempt(assignKeyGroups(3, 2, 3));

    assertFallback(0);
    assertThat(metadata.getInput().getSplits(0).getCatchUpOffset()).isEqualTo(100 * checkpointId);
  }

  @Test
  void keepsTheFurthestFingerprintUntilARestore() {
    long checkpointId = allocateId(true);
    ReplicatedCheckpoint.Builder lost = createCheckpoint(checkpointId).toBuilder();
    lost.getInputBuilder().getSplitsBuilder(0).setFingerprint("furthest");
    assertThat(completeReplication(lost.build())).isTrue();
    startAttempt(assignKeyGroups(3, 2, 3));

    InputPosition.Builder replaying = metadata.getInput().toBuilder();
    replaying.getSplitsBuilder(0).setNextOffset(1).setFingerprint("nearer");
    InputPosition input = InputPositions.applyFallback(metadata.getInput(), replaying.build());

    assertThat(input.getSplits(0).getCatchUpFingerprint()).isEqualTo("furthest");
    assertThat(InputPositions.applyRestore(input, input).getSplits(0).getCatchUpFingerprint())
        .isEmpty();
  }

  @Test
  void refusesOnlyAFallbackThatWasPlannedBeforeTheLatestReplicatedCheckpoint() {
    long plannedId = replicate();
    long latestId = replicate();

    assertThat(startPlannedAttempt(assignKeyGroups(3, 2, 3), plannedId, 0)).isFalse();
    assertThat(startPlannedAttempt(assignKeyGroups(2, 2, 3), plannedId, 0)).isTrue();
    assertThat(getRestoredId()).isEqualTo(latestId);
    assertThat(startPlannedAttempt(assignKeyGroups(3, 3, 3), latestId, 0)).isTrue();
    assertFallback(0);
  }

  @Test
  void refusesAFallbackThatWasPlannedBeforeTheLatestDurableCheckpoint() {
    long checkpointId = allocateId(false);
    assertThat(completeReplication(createCheckpoint(checkpointId))).isTrue();
    assertThat(completeStored(1, checkpointId)).isTrue();

    assertThat(startPlannedAttempt(assignKeyGroups(3, 2, 3), checkpointId, 0)).isFalse();
    assertThat(startPlannedAttempt(assignKeyGroups(3, 2, 3), checkpointId, checkpointId)).isTrue();
  }

  @Test
  void fallsBackAfterAMissingCopy() {
    replicate();

    applyCommand(
        MetadataCommand.newBuilder()
            .setStartAttempt(createStart(INITIAL).setDiscardsReplicatedCheckpoint(true)));

    assertFallback(0);
  }

  @Test
  void fallsBackIfTheJobStops() {
    replicate();

    startAttempt(Assignment.getDefaultInstance());

    assertFallback(0);
  }

  @Test
  void restoresNothingOlderThanTheDurableCheckpoint() {
    replicate();
    long durableId = allocateId(false);
    completeStored(1, durableId);

    startAttempt(INITIAL);

    assertFallback(durableId);
    assertThat(metadata.getInput().getSplits(0).hasCatchUpOffset()).isFalse();
  }

  @Test
  void needsTheOutputOfALostWorkerUntilItIsDurable() {
    long checkpointId = allocateId(false);
    ReplicatedCheckpoint.Builder checkpoint = createCheckpoint(checkpointId).toBuilder();
    checkpoint.getHoldingsBuilder(0).getBackupsBuilder(0).setHoldsOutput(false);
    completeReplication(checkpoint.build());

    assertThat(new ReplicaIndex(metadata).canRestore(assignKeyGroups(2, 2, 3))).isFalse();
    completeStored(1, checkpointId);
    assertThat(new ReplicaIndex(metadata).canRestore(assignKeyGroups(2, 2, 3))).isTrue();
  }

  @Test
  void readmitsNoWorkerWhoseOutputWasAdopted() {
    replicate();
    startAttempt(assignKeyGroups(2, 2, 3));

    startAttempt(
        assignKeyGroups(2, 2, 3).toBuilder()
            .addWorkers(WorkerAssignment.newBuilder().setWorker(describeWorker(1)))
            .build());

    assertFallback(0);
  }

  @Test
  void keepsAStoredCheckpointPendingBesideLaterIdsAndAttempts() {
    long uploadedId = allocateId(false);
    long replicatedId = replicate();
    startAttempt(assignKeyGroups(2, 2, 3));
    startAttempt(assignKeyGroups(2, 2, 3));

    assertThat(completeStored(3, uploadedId)).isFalse();
    assertThat(completeStored(1, uploadedId)).isTrue();

    assertThat(getRestoredId()).isEqualTo(replicatedId);
    assertThat(metadata.getInput().getSplits(0).getNextOffset()).isEqualTo(100 * uploadedId);
    assertThat(completeStored(3, allocateId(false))).isTrue();
  }

  @Test
  void cancelsAStoredCheckpointAboveTheRestoredOne() {
    replicate();
    long uploadedId = allocateId(false);

    startAttempt(INITIAL);

    assertThat(completeStored(1, uploadedId)).isFalse();
  }

  @Test
  void cancelsAStoredCheckpointInAFallback() {
    long uploadedId = allocateId(false);
    replicate();

    startAttempt(assignKeyGroups(3, 3, 3));

    assertThat(completeStored(1, uploadedId)).isFalse();
  }

  @Test
  void addsSplitsThatWereDiscoveredAfterTheBarrier() {
    replicate();

    applyCommand(
        MetadataCommand.newBuilder()
            .setAddSplits(
                AddSplits.newBuilder()
                    .addSplits(
                        SplitPosition.newBuilder()
                            .setId(SplitId.newBuilder().setSplit("new"))
                            .setNextOffset(7))));

    assertThat(MetadataQueries.getRestorableInput(metadata).getSplitsList())
        .extracting(SplitPosition::getNextOffset)
        .containsExactly(100L, 7L);
  }

  @Test
  void followsTheFormerOwnersOnlyUntilTheirHandoffEnds() {
    Assignment target = assignKeyGroups(3, 2, 3);
    applyCommand(
        MetadataCommand.newBuilder()
            .setRegisterWorkers(
                RegisterWorkers.newBuilder().setAttempt(1).addAllWorkerIndexes(List.of(0, 1, 2))));
    applyCommand(
        MetadataCommand.newBuilder()
            .setStartHandoff(
                StartHandoff.newBuilder()
                    .setEpoch(2)
                    .setTarget(AssignmentUpdates.createFullUpdate(target))));
    applyCommand(
        MetadataCommand.newBuilder()
            .setAllocateCheckpoint(
                AllocateCheckpoint.newBuilder()
                    .setAttempt(1)
                    .setCheckpointId(1)
                    .setHandoffEpoch(2)));
    completeReplication(createCheckpoint(1));
    assertThat(metadata.getLastCheckpointId()).as("H3").isEqualTo(1);

    applyCommand(MetadataCommand.newBuilder().setSwitchOwnership(2));
    completeStored(1, 1);
    assertThat(new ReplicaIndex(metadata).canRestore(INITIAL)).isTrue();
    assertThat(new ReplicaIndex(metadata).canRestore(target)).isFalse();

    assertThat(applyCommand(MetadataCommand.newBuilder().setFinishHandoff(2))).isTrue();
    assertThat(new ReplicaIndex(metadata).canRestore(assignKeyGroups(2, 2, 3))).isFalse();
  }

  private void assertFallback(long durableId) {
    assertThat(metadata.getAttempt().getReplicatedCheckpointId()).isZero();
    assertThat(metadata.hasReplicatedCheckpoint()).isFalse();
    assertThat(getRestoredId()).isEqualTo(durableId);
    assertThat(MetadataQueries.getRestorableInput(metadata).getSplits(0).getNextOffset())
        .isEqualTo(100 * durableId);
  }

  private long getRestoredId() {
    return MetadataQueries.getRestoredCheckpointId(metadata).value();
  }

  private long replicate() {
    long checkpointId = allocateId(true);
    assertThat(completeReplication(createCheckpoint(checkpointId))).isTrue();
    return checkpointId;
  }

  private long allocateId(boolean isOnlyReplicated) {
    applyCommand(
        MetadataCommand.newBuilder()
            .setAllocateCheckpoint(
                AllocateCheckpoint.newBuilder()
                    .setAttempt(metadata.getAttempt().getNumber())
                    .setCheckpointId(metadata.getLastCheckpointId() + 1)
                    .setOnlyReplicated(isOnlyReplicated)));
    return metadata.getLastCheckpointId();
  }

  private boolean completeReplication(ReplicatedCheckpoint checkpoint) {
    return applyCommand(
        MetadataCommand.newBuilder()
            .setCompleteReplication(
                CheckpointDifferences.createCompletion(
                    metadata.getReplicatedCheckpoint(), checkpoint)));
  }

  private boolean completeStored(long attempt, long checkpointId) {
    return applyCommand(
        MetadataCommand.newBuilder()
            .setCompleteCheckpoint(
                CompleteCheckpoint.newBuilder()
                    .setCheckpoint(
                        CompletedCheckpoint.newBuilder()
                            .setAttempt(attempt)
                            .setCheckpointId(checkpointId))
                    .setInput(createInput(checkpointId))));
  }

  private void startAttempt(Assignment assignment) {
    assertThat(applyCommand(MetadataCommand.newBuilder().setStartAttempt(createStart(assignment))))
        .isTrue();
  }

  private boolean startPlannedAttempt(Assignment assignment, long replicatedId, long durableId) {
    return applyCommand(
        MetadataCommand.newBuilder()
            .setStartAttempt(
                createStart(assignment)
                    .setPlannedReplicatedCheckpointId(replicatedId)
                    .setPlannedDurableCheckpointId(durableId)));
  }

  private StartAttempt.Builder createStart(Assignment assignment) {
    return StartAttempt.newBuilder()
        .setAttempt(MetadataQueries.getNextAttempt(metadata).value())
        .setAssignment(AssignmentUpdates.createFullUpdate(assignment));
  }

  /** Returns whether the command had an effect. */
  private boolean applyCommand(MetadataCommand.Builder command) {
    Optional<ClusterMetadata> next = MetadataTransitions.applyCommand(metadata, command.build());
    metadata = next.orElse(metadata);
    return next.isPresent();
  }

  private static ReplicatedCheckpoint createCheckpoint(long checkpointId) {
    ReplicatedCheckpoint.Builder checkpoint =
        ReplicatedCheckpoint.newBuilder()
            .setCheckpointId(checkpointId)
            .setAttempt(1)
            .setEpoch(1)
            .setInput(createInput(checkpointId));
    for (WorkerAssignment share : INITIAL.getWorkersList()) {
      long owner = share.getWorker().getIncarnation();
      checkpoint
          .addHoldingsBuilder()
          .setIncarnation(owner)
          .setKeyGroups(share.getKeyGroups())
          .setLastOutputCheckpointId(checkpointId)
          .addBackupsBuilder()
          .setHolderIncarnation(owner % 3 + 1)
          .setKeyGroups(share.getKeyGroups())
          .setHoldsOutput(true);
    }
    return checkpoint.build();
  }

  private static InputPosition createInput(long checkpointId) {
    return InputPosition.newBuilder()
        .addSplits(
            SplitPosition.newBuilder()
                .setId(SplitId.newBuilder().setSplit("0"))
                .setNextOffset(100 * checkpointId))
        .build();
  }

  /** Takes the owners of key groups 1, 2 and 3. */
  private static Assignment assignKeyGroups(long... owners) {
    Map<Long, BitSet> keyGroupsByOwner = new TreeMap<>();
    for (int index = 0; index < owners.length; index++) {
      keyGroupsByOwner.computeIfAbsent(owners[index], _ -> new BitSet()).set(index + 1);
    }
    Assignment.Builder assignment = Assignment.newBuilder();
    keyGroupsByOwner.forEach(
        (owner, keyGroups) ->
            assignment
                .addWorkersBuilder()
                .setWorker(describeWorker(owner))
                .setKeyGroups(KeyGroupSets.encode(keyGroups)));
    return assignment.build();
  }

  private static WorkerDescriptor describeWorker(long incarnation) {
    return WorkerDescriptor.newBuilder().setIncarnation(incarnation).build();
  }

  @Test
  void continuesFromTheJobTimeOfALostCheckpoint() {
    InputPosition.Builder restored = InputPosition.newBuilder();
    restored.addWatermarksBuilder().setJobTimeMillis(5000).setSourceTimeMillis(4000);
    InputPosition.Builder lost = InputPosition.newBuilder();
    lost.addWatermarksBuilder().setJobTimeMillis(9000).setSourceTimeMillis(8000);

    InputPosition result = InputPositions.advanceJobTime(restored.build(), lost.build());

    assertThat(result.getWatermarks(0).getJobTimeMillis()).isEqualTo(9000);
    assertThat(result.getWatermarks(0).getSourceTimeMillis()).isEqualTo(4000);
  }

  @Test
  void awaitsTheLostOffsetOfASplitWhoseIdentityWasLearnedLater() {
    InputPosition.Builder restored = InputPosition.newBuilder();
    restored.addSplitsBuilder().setNextOffset(10);
    InputPosition.Builder lost = InputPosition.newBuilder();
    lost.addSplitsBuilder().setNextOffset(20).setIdentity("topic-id");

    assertThat(
            InputPositions.applyFallback(restored.build(), lost.build())
                .getSplits(0)
                .getCatchUpOffset())
        .isEqualTo(20);

    restored.getSplitsBuilder(0).setIdentity("other-topic-id");
    assertThat(
            InputPositions.applyFallback(restored.build(), lost.build())
                .getSplits(0)
                .hasCatchUpOffset())
        .isFalse();
  }
}
