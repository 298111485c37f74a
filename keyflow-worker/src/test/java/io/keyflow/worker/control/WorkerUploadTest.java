package io.keyflow.worker.control;

import static org.assertj.core.api.Assertions.assertThat;

import io.keyflow.checkpoint.CheckpointObjectReader;
import io.keyflow.checkpoint.OutputRecords;
import io.keyflow.protocol.control.AbortCheckpoint;
import io.keyflow.protocol.control.CheckpointAcknowledgement;
import io.keyflow.protocol.control.CoordinatorMessage;
import io.keyflow.protocol.control.TriggerCheckpoint;
import io.keyflow.protocol.control.WorkerMessage;
import io.keyflow.protocol.id.AttemptId;
import io.keyflow.protocol.id.CheckpointId;
import io.keyflow.protocol.manifest.InputPosition;
import io.keyflow.state.SnapshotBlock;
import io.keyflow.state.StateSnapshot;
import io.keyflow.worker.dataflow.WorkerSnapshot;
import io.keyflow.worker.shuffle.SavePlan;
import io.keyflow.worker.task.OutputBlock;
import io.keyflow.worker.task.TaggedOutput;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class WorkerUploadTest {
  private final WorkerFixture worker = new WorkerFixture();
  private final List<Long> openSnapshotIds = new ArrayList<>();

  /** C2. */
  @Test
  void acknowledgesOnlyOnceTheObjectIsDurable() throws IOException {
    worker.startServing(1);

    takeSnapshot(1);
    assertThat(getAcknowledgements()).isEmpty();
    worker.runAllTasks();

    CheckpointAcknowledgement acknowledgement = getAcknowledgements().getFirst();
    assertThat(acknowledgement.getRejectedRecordCount()).isOne();
    assertThat(
            new CheckpointObjectReader(worker.store, acknowledgement.getObject())
                .readIndex()
                .getFirst()
                .name())
        .isEqualTo(OutputRecords.REJECTED_SINK);
    assertThat(openSnapshotIds).isEmpty();
  }

  @Test
  void declinesAndKeepsServingDuringAStorageOutage() {
    worker.startServing(1);
    worker.store.getOutage().activate();

    takeSnapshot(1);
    worker.runAllTasks();

    assertThat(worker.getLeaderMessages())
        .filteredOn(WorkerMessage::hasCheckpointDecline)
        .singleElement()
        .satisfies(
            message ->
                assertThat(message.getCheckpointDecline().getMessage()).contains("unavailable"));
    assertThat(getAcknowledgements()).isEmpty();
    assertThat(openSnapshotIds).isEmpty();
    assertThat(worker.answersQuery(0)).isTrue();
  }

  @Test
  void uploadsOnlyTheLatestSnapshotWhenTheStoreIsSlow() throws IOException {
    worker.startServing(1);

    IntStream.rangeClosed(1, 5).forEach(this::takeSnapshot);
    worker.runAllTasks();

    assertThat(getAcknowledgements())
        .extracting(CheckpointAcknowledgement::getCheckpointId)
        .containsExactly(5L);
    assertThat(worker.store.listAllObjects("")).hasSize(1);
    assertThat(openSnapshotIds).isEmpty();
  }

  @Test
  void acknowledgesNeitherAnAbortedCheckpointNorOneOfAnEarlierAttempt() {
    worker.startServing(1);

    takeSnapshot(1);
    worker.sendFromLeader(
        CoordinatorMessage.newBuilder()
            .setAbortCheckpoint(AbortCheckpoint.newBuilder().setAttempt(1).setCheckpointId(1)));
    worker.runAllTasks();
    takeSnapshot(2);
    worker.sendFromLeader(worker.createPlan(2, 0, 0));
    worker.runAllTasks();

    assertThat(getAcknowledgements()).isEmpty();
    assertThat(openSnapshotIds).isEmpty();
  }

  /** M2. */
  @Test
  void anUploadOutlivesLaterReplicatedCheckpointsAndTheirRestore() {
    worker.startServing(1);
    takeSnapshot(1);

    worker.sendFromLeader(
        CoordinatorMessage.newBuilder()
            .setTriggerCheckpoint(TriggerCheckpoint.newBuilder().setAttempt(1).setCheckpointId(3)));
    worker.sendFromLeader(
        CoordinatorMessage.newBuilder()
            .setAbortCheckpoint(AbortCheckpoint.newBuilder().setAttempt(1).setCheckpointId(3)));
    CoordinatorMessage.Builder plan = worker.createPlan(2, 0, 0);
    plan.getAttemptPlanBuilder().getReplicatedRestoreBuilder().setCheckpointId(2);
    worker.sendFromLeader(plan);
    worker.runAllTasks();

    assertThat(getAcknowledgements())
        .extracting(CheckpointAcknowledgement::getCheckpointId)
        .containsExactly(1L);
  }

  @Test
  void startsAnUploadInTheFirstHalfOfItsSpread() {
    worker.startServing(1);
    worker.sendFromLeader(
        CoordinatorMessage.newBuilder()
            .setTriggerCheckpoint(
                TriggerCheckpoint.newBuilder()
                    .setAttempt(1)
                    .setCheckpointId(1)
                    .setBaseCheckpointId(0)
                    .setSnapshotBaseId(0)
                    .setUploadSpreadMillis(1000)));

    takeSnapshot(1);
    worker.runAllTasks();
    assertThat(getAcknowledgements()).isEmpty();
    worker.advanceTime(Duration.ofMillis(500));

    assertThat(getAcknowledgements()).hasSize(1);
  }

  private List<CheckpointAcknowledgement> getAcknowledgements() {
    return worker.getLeaderMessages().stream()
        .filter(WorkerMessage::hasCheckpointAcknowledgement)
        .map(WorkerMessage::getCheckpointAcknowledgement)
        .toList();
  }

  private void takeSnapshot(long checkpointId) {
    openSnapshotIds.add(checkpointId);
    StateSnapshot state =
        new StateSnapshot() {
          @Override
          public List<SnapshotBlock> getBlocks() {
            return List.of();
          }

          @Override
          public void close() {
            openSnapshotIds.remove(checkpointId);
          }
        };
    var rejected = new OutputBlock(OutputBlock.REJECTED_RECORDS, 1, new byte[] {0, 0});
    worker
        .getListener()
        .onSnapshot(
            new WorkerSnapshot(
                new AttemptId(1),
                new CheckpointId(checkpointId),
                SavePlan.ofSnapshot(CheckpointId.INITIAL),
                new BitSet(),
                List.of("stage"),
                List.of(List.of(state)),
                List.of(),
                InputPosition.getDefaultInstance(),
                List.of(
                    new TaggedOutput(
                        new CheckpointId(checkpointId), OutputRecords.REJECTED_SINK, rejected)),
                List.of(),
                0,
                0));
  }
}
