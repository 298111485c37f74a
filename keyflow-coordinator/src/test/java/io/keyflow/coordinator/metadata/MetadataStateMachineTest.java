package io.keyflow.coordinator.metadata;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.keyflow.protocol.level.FeatureLevels;
import io.keyflow.protocol.manifest.InputPosition;
import io.keyflow.protocol.manifest.JobDescriptor;
import io.keyflow.protocol.manifest.SplitId;
import io.keyflow.protocol.manifest.SplitPosition;
import io.keyflow.protocol.metadata.AddSplits;
import io.keyflow.protocol.metadata.AllocateCheckpoint;
import io.keyflow.protocol.metadata.ClusterMetadata;
import io.keyflow.protocol.metadata.CompleteCheckpoint;
import io.keyflow.protocol.metadata.CompletedCheckpoint;
import io.keyflow.protocol.metadata.DiscardCheckpoints;
import io.keyflow.protocol.metadata.MetadataCommand;
import io.keyflow.protocol.metadata.StartAttempt;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;

class MetadataStateMachineTest {
  private static final long TERM = 1;

  private final MetadataStateMachine stateMachine = new MetadataStateMachine();

  @Test
  void startsNoAttemptBeforeCheckpointZero() {
    startAttempt(1);

    assertThat(stateMachine.getMetadata().getAttempt().getNumber()).isZero();
  }

  @Test
  void neverAllocatesIdTwice() {
    startJob();
    allocateCheckpoint(1, 5);
    startAttempt(2);

    allocateCheckpoint(2, 5);
    allocateCheckpoint(2, 4);

    assertThat(stateMachine.getMetadata().getPendingCheckpointId()).isZero();
    assertThat(stateMachine.getMetadata().getLastCheckpointId()).isEqualTo(5);
  }

  @Test
  void completesOnlyPendingIdOfCurrentAttemptAndOnlyOnce() {
    startJob();
    allocateCheckpoint(1, 1);
    allocateCheckpoint(1, 2);

    completeCheckpoint(1, 1);
    completeCheckpoint(0, 2);
    assertThat(getCheckpointIds()).containsExactly(0L);
    completeCheckpoint(1, 2);
    completeCheckpoint(1, 2);
    completeCheckpoint(1, 0);

    assertThat(getCheckpointIds()).containsExactly(0L, 2L);
  }

  @Test
  void ordersCompletionAndRecoveryTotally() {
    startJob();
    allocateCheckpoint(1, 1);
    completeCheckpoint(1, 1);
    allocateCheckpoint(1, 2);

    startAttempt(2);
    completeCheckpoint(1, 2);
    completeCheckpoint(2, 2);

    assertThat(stateMachine.getMetadata().getAttempt().getRestoreCheckpoint().getCheckpointId())
        .isEqualTo(1);
    assertThat(getCheckpointIds()).containsExactly(0L, 1L);
  }

  @Test
  void listsTheLastBarrierBeforeEachAttemptUntilACheckpointIsDurable() {
    startJob();
    allocateCheckpoint(1, 3);
    startAttempt(2);
    startAttempt(3);
    allocateCheckpoint(3, 7);
    startAttempt(4);
    allocateCheckpoint(4, 8);
    assertThat(stateMachine.getMetadata().getOwnershipChangeCheckpointIdsList())
        .containsExactly(3L, 7L);

    completeCheckpoint(4, 8);
    startAttempt(5);

    assertThat(stateMachine.getMetadata().getOwnershipChangeCheckpointIdsList()).isEmpty();
  }

  @Test
  void ignoresCommandThatWasDecidedInEarlierTerm() {
    stateMachine.applyCommand(
        TERM + 1,
        MetadataCommand.newBuilder().setTerm(TERM).setSuspended(true).build().toByteArray());

    assertThat(stateMachine.getMetadata().getSuspended()).isFalse();
  }

  @Test
  void keepsLatestAndUnpublishedCheckpoints() {
    startJob();
    for (long checkpointId = 1; checkpointId <= 2; checkpointId++) {
      allocateCheckpoint(1, checkpointId);
      completeCheckpoint(1, checkpointId);
    }
    MetadataCommand.Builder discardAll =
        MetadataCommand.newBuilder()
            .setDiscardCheckpoints(
                DiscardCheckpoints.newBuilder().addAllCheckpointIds(getCheckpointIds()));

    applyCommand(discardAll);
    assertThat(getCheckpointIds()).containsExactly(1L, 2L);
    applyCommand(MetadataCommand.newBuilder().setPublishedCheckpointId(2));
    applyCommand(discardAll);

    assertThat(getCheckpointIds()).containsExactly(2L);
  }

  @Test
  void keepsFirstStartOffsetOfSplitAcrossRediscoveryAndCompletion() {
    startJob();
    allocateCheckpoint(1, 1);
    SplitPosition split =
        SplitPosition.newBuilder()
            .setId(SplitId.newBuilder().setSource("scans").setSplit("scans-0"))
            .setNextOffset(7)
            .build();

    applyCommand(
        MetadataCommand.newBuilder().setAddSplits(AddSplits.newBuilder().addSplits(split)));
    applyCommand(
        MetadataCommand.newBuilder()
            .setAddSplits(AddSplits.newBuilder().addSplits(split.toBuilder().setNextOffset(90))));
    completeCheckpoint(1, 1);

    assertThat(stateMachine.getMetadata().getInput().getSplitsList()).containsExactly(split);
  }

  @Test
  void dropsCatchUpOffsetsAtARestoreOfTheLatestCheckpoint() {
    startJob();
    importPosition(1, "topic", 90);

    assertThat(importPosition(2, "topic", 40).getCatchUpOffset()).isEqualTo(90);
    assertThat(importPosition(3, "topic", 40).hasCatchUpOffset()).isFalse();
  }

  @Test
  void remembersGreatestOffsetOfSameSplitAcrossRestoresOfOlderState() {
    startJob();

    assertThat(importPosition(1, "topic", 90).hasCatchUpOffset()).isFalse();
    assertThat(importPosition(2, "topic", 40).getCatchUpOffset()).isEqualTo(90);
    assertThat(importPosition(3, "topic", 10).getCatchUpOffset()).isEqualTo(90);
    assertThat(importPosition(4, "recreated-topic", 0).hasCatchUpOffset()).isFalse();
  }

  @Test
  void restoresSnapshotOfKnownFormatOnly() throws IOException {
    startJob();
    MetadataStateMachine restored = new MetadataStateMachine();

    restored.restoreSnapshot(stateMachine.createSnapshot());

    assertThat(restored.getMetadata()).isEqualTo(stateMachine.getMetadata());
    assertThatThrownBy(
            () ->
                restored.restoreSnapshot(
                    ClusterMetadata.newBuilder().setFormatVersion(99).build().toByteArray()))
        .hasMessageContaining("format version 99, expected 1 to 6");
  }

  @Test
  void writesSnapshotsAndEntriesThatTheReleaseRefuses() throws IOException {
    stateMachine.restoreSnapshot(
        ClusterMetadata.newBuilder().setFormatVersion(1).build().toByteArray());
    MetadataCommand command = MetadataCommand.newBuilder().setTerm(TERM).setSuspended(true).build();
    byte[] entry = LogEntries.encodeCommand(command, FeatureLevels.getLowestLevel());

    assertThat(ClusterMetadata.parseFrom(stateMachine.createSnapshot()).getFormatVersion())
        .isEqualTo(5);
    assertThatThrownBy(() -> MetadataCommand.parseFrom(entry)).isInstanceOf(IOException.class);
    assertThat(LogEntries.decodeCommand(entry)).isEqualTo(command);
    assertThat(LogEntries.decodeCommand(command.toByteArray())).isEqualTo(command);
  }

  @Test
  void refusesAFeatureLevelThatThisBuildLacks() {
    int level = FeatureLevels.getHighestLevel().number() + 1;
    byte[] entry =
        LogEntries.encodeCommand(
            MetadataCommand.newBuilder().setTerm(TERM).setRaiseFeatureLevel(level).build(),
            FeatureLevels.getLowestLevel());
    byte[] snapshot =
        ClusterMetadata.newBuilder()
            .setFormatVersion(1)
            .setFeatureLevel(level)
            .build()
            .toByteArray();

    assertThatThrownBy(() -> stateMachine.applyCommand(TERM, entry))
        .hasMessageContaining("the cluster is at level " + level);
    assertThatThrownBy(() -> stateMachine.restoreSnapshot(snapshot))
        .isInstanceOf(IOException.class)
        .hasMessageContaining("the cluster is at level " + level);
    assertThat(stateMachine.getMetadata().getFeatureLevel()).isLessThan(level);
  }

  @Test
  void refusesAnEntryOfALaterFormatVersion() {
    assertThatThrownBy(() -> stateMachine.applyCommand(TERM, new byte[] {0, 99}))
        .rootCause()
        .hasMessageContaining("format version 99, expected 1 to 6");
  }

  @Test
  void countsEveryIdOfAVersion2SnapshotAsAllocatedByTheStoresOwner() throws IOException {
    ClusterMetadata.Builder snapshot = ClusterMetadata.newBuilder().setLastCheckpointId(9);

    stateMachine.restoreSnapshot(snapshot.setFormatVersion(2).build().toByteArray());
    assertThat(stateMachine.getMetadata().getLastUploadCheckpointId()).isEqualTo(9);
    stateMachine.restoreSnapshot(snapshot.setFormatVersion(3).build().toByteArray());
    assertThat(stateMachine.getMetadata().getLastUploadCheckpointId()).isZero();
  }

  private List<Long> getCheckpointIds() {
    return stateMachine.getMetadata().getCheckpointsList().stream()
        .map(CompletedCheckpoint::getCheckpointId)
        .toList();
  }

  private SplitPosition importPosition(long checkpointId, String identity, long offset) {
    allocateCheckpoint(1, checkpointId);
    applyCommand(
        MetadataCommand.newBuilder()
            .setCompleteCheckpoint(
                CompleteCheckpoint.newBuilder()
                    .setCheckpoint(
                        CompletedCheckpoint.newBuilder()
                            .setAttempt(1)
                            .setCheckpointId(checkpointId))
                    .setImportedJob(JobDescriptor.getDefaultInstance())
                    .setInput(
                        InputPosition.newBuilder()
                            .addSplits(
                                SplitPosition.newBuilder()
                                    .setIdentity(identity)
                                    .setNextOffset(offset)))));
    return stateMachine.getMetadata().getInput().getSplits(0);
  }

  private void startJob() {
    completeCheckpoint(0, 0);
    startAttempt(1);
  }

  private void startAttempt(long attempt) {
    applyCommand(
        MetadataCommand.newBuilder()
            .setStartAttempt(StartAttempt.newBuilder().setAttempt(attempt)));
  }

  private void allocateCheckpoint(long attempt, long checkpointId) {
    applyCommand(
        MetadataCommand.newBuilder()
            .setAllocateCheckpoint(
                AllocateCheckpoint.newBuilder().setAttempt(attempt).setCheckpointId(checkpointId)));
  }

  private void completeCheckpoint(long attempt, long checkpointId) {
    applyCommand(
        MetadataCommand.newBuilder()
            .setCompleteCheckpoint(
                CompleteCheckpoint.newBuilder()
                    .setCheckpoint(
                        CompletedCheckpoint.newBuilder()
                            .setAttempt(attempt)
                            .setCheckpointId(checkpointId)
                            .setOutputRecordCount(1))));
  }

  private void applyCommand(MetadataCommand.Builder command) {
    stateMachine.applyCommand(TERM, command.setTerm(TERM).build().toByteArray());
  }
}
