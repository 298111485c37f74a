package io.keyflow.coordinator.savepoint;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.keyflow.checkpoint.ManifestStore;
import io.keyflow.checkpoint.OutputRecords;
import io.keyflow.checkpoint.Savepoints;
import io.keyflow.coordinator.output.RefusedOutput;
import io.keyflow.coordinator.rejected.RecordSelection;
import io.keyflow.coordinator.rejected.RejectedRecordEditor;
import io.keyflow.coordinator.rejected.Removal;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.node.ObjectNode;

/** After any restore, a rejected record is read again, replayed again or listed as replayable. */
class RestoredRecordsTest extends RestoreScenario {
  @Test
  void savepointOfBeforeALostLogBringsBackItsListedAndReplayedRecords() throws Exception {
    rejectOffsets(10, 1, 2);
    cluster.writeSavepoint("savepoint");
    loseLog();
    cluster.restoreState(LATEST);
    replayOffset(1);
    cluster.completeCheckpoint(10, "alerts");

    cluster.restoreState(requestSavepoint("savepoint", false));

    assertOnlyReplayableOffsets(1, 2);
    assertThat(services.deadLetters).hasSize(2);
  }

  @Test
  void recordsMoveWithTheJobToAnotherClusterAndBack() throws Exception {
    rejectOffsets(10, 1, 2);
    cluster.writeSavepoint("savepoint");
    RestoreFixture first = cluster;
    cluster = new RestoreFixture(services, "second", "other", EMPTY_LOG, INITIAL_SAVEPOINT);
    cluster.restoreState(requestSavepoint("savepoint", false));
    assertOnlyReplayableOffsets(1, 2);
    replayOffset(1);
    rejectOffsets(20, 15);
    cluster.writeSavepoint("return");
    cluster = first;

    cluster.restoreState(requestSavepoint("return", false));

    assertThat(listRecords())
        .filteredOn(record -> record.path("replayable").asBoolean())
        .map(record -> record.path("offset").asInt())
        .containsExactlyInAnyOrder(2, 15);
  }

  @Test
  void savepointHasTheRecordsOfAReplayThatItsStateLacks() throws Exception {
    rejectOffsets(10, 1);
    replayOffset(1);
    cluster.writeSavepoint("savepoint");
    cluster = new RestoreFixture(services, "second", "other", EMPTY_LOG, INITIAL_SAVEPOINT);

    cluster.restoreState(requestSavepoint("savepoint", false));

    assertOnlyReplayableOffsets(1);
  }

  @Test
  void keepsTheRecordsBeforeAnotherClustersSavepointThatHasNoList() throws Exception {
    rejectOffsets(10, 1);
    cluster.writeSavepoint("savepoint");
    var manifests = new ManifestStore(services.getStore("savepoint"));
    manifests.writeManifest(
        Savepoints.MANIFEST_NAME,
        manifests.readManifest(Savepoints.MANIFEST_NAME).toBuilder()
            .clearRejectedRecords()
            .setClusterId("other")
            .build());

    cluster.restoreState(requestSavepoint("savepoint", false));

    assertOnlyReplayableOffsets(1);
  }

  @ParameterizedTest
  @CsvSource({"false,false", "false,true", "true,false", "true,true"})
  void keepsEachRecordOfSkippedInputOnce(boolean isEmpty, boolean isLogLost) throws Exception {
    cluster.completeCheckpoint(10, "alerts");
    cluster.writeSavepoint("savepoint");
    rejectOffsets(20, 11, 12, 13);
    replayOffset(11);
    replayOffset(12);
    rejectOffsets(20, 12);
    services.source.setStartOffset(0, 20);
    if (isLogLost) {
      loseLog();
    }

    for (int restoreCount = 0; restoreCount < 2; restoreCount++) {
      cluster.restoreState(isEmpty ? EMPTY : requestSavepoint("savepoint", true));

      assertOnlyReplayableOffsets(11, 12, 13);
    }
  }

  @Test
  void keepsNeitherARecordThatIsReadAgainNorTheResultOfAReplay() throws Exception {
    rejectOffsets(20, 1, 15);
    replayOffset(1);
    cluster.completeCheckpoint(
        20, OutputRecords.REJECTED_SINK, createLine(1).replace("{", "{\"stage\":\"parcels\","));
    services.source.setStartOffset(0, 10);

    cluster.restoreState(EMPTY);

    assertThat(listRecords())
        .filteredOn(record -> record.path("replayable").asBoolean())
        .singleElement()
        .matches(record -> record.path("offset").asInt() == 1 && !record.has("stage"));
  }

  @Test
  void laterSavepointGetsBackTheRecordsThatAnEmptyRestoreHasMoved() throws Exception {
    rejectOffsets(10, 1, 2);
    cluster.writeSavepoint("savepoint");
    services.source.setStartOffset(0, 10);
    cluster.restoreState(EMPTY);
    replayOffset(1);
    cluster.completeCheckpoint(10, "alerts");

    cluster.restoreState(requestSavepoint("savepoint", false));

    assertOnlyReplayableOffsets(1, 2);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void restoreWithoutALogPublishesSavedOutputAndSetsRefusedOutputAside(boolean isEmpty)
      throws IOException {
    cluster.completeCheckpoint(10, "alerts", "a", "oversized", "b", "oversized");
    cluster.completeCheckpoint(20, "alerts", "c");
    services.source.setStartOffset(0, 20);
    loseLog();

    cluster.restoreState(isEmpty ? EMPTY : LATEST);

    assertThat(services.output).containsExactly("a", "b", "c");
    var selection = new RecordSelection(Set.of(), "output", null, null, "alerts", null, null);
    assertThat(cluster.records.listRecords(selection, null, 10, true).records())
        .hasSize(2)
        .allMatch(record -> record.path("replayable").asBoolean());
  }

  @Test
  void newerSavepointGetsAReplayedRecordWhoseOriginalWasDeleted() throws Exception {
    cluster.writeSavepoint("older");
    rejectOffsets(10, 1);
    cluster.writeSavepoint("newer");
    cluster.restoreState(requestSavepoint("older", false));
    cluster.records.deleteRecords(selectOffset(1), new OperationProgress());
    rejectOffsets(10, 1);
    replayOffset(1);
    cluster.completeCheckpoint(10, "alerts");

    cluster.restoreState(requestSavepoint("newer", false));

    assertOnlyReplayableOffsets(1);
  }

  @Test
  void outputThatWasOmittedButNotStoredBeforeALostLogIsListed() throws IOException {
    cluster.completeCheckpoint(10, "alerts", "a", "oversized");
    services.publicationListener = cluster.store.getFullDisk()::activate;
    var _ = new RefusedOutput().setAsideOutput(cluster.coordinator, "alerts");
    cluster.runForSeconds(10);
    assertThat(services.output).containsExactly("a");
    loseLog();

    cluster.restoreState(LATEST);

    assertThat(listRecords())
        .map(record -> record.path("value").asString())
        .containsExactly("oversized");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void keepsARecordOfAnUnknownSplitOnlyIfThatWasDroppedAndNotRenamed(boolean isDropped)
      throws IOException {
    cluster.completeCheckpoint(
        10, OutputRecords.REJECTED_SINK, createLine(1).replace("\"0\"", "\"former name\""));
    cluster.process.killProcess();
    cluster =
        startCluster(
            "first",
            cluster.getMetadata().toBuilder()
                .setDroppedInputCheckpointId(isDropped ? 2 : 0)
                .build());

    assertThat(cluster.restoreState(EMPTY).keptRecordCount()).isEqualTo(isDropped ? 1 : 0);
  }

  @Test
  void deletedRecordsStayDeletedAfterALostLog() throws IOException {
    rejectOffsets(10, 1, 2);
    cluster.records.deleteRecords(selectOffset(1), new OperationProgress());
    loseLog();

    cluster.restoreState(LATEST);

    assertOnlyReplayableOffsets(2);
  }

  @Test
  void copyOfTheLogDeletesNoRecordOfTheOwner() throws IOException {
    rejectOffsets(10, 1);
    RestoreFixture copy = startCluster("second", cluster.getMetadata());

    assertThatThrownBy(
            () -> copy.records.deleteRecords(RecordSelection.ALL, new OperationProgress()))
        .hasMessageContaining("If this is a copy");

    assertOnlyReplayableOffsets(1);
  }

  @Test
  void wallClockThatJumpsAheadExpiresNoReplay() throws IOException {
    rejectOffsets(10, 1);
    replayOffset(1);
    cluster.completeCheckpoint(10, "alerts");

    cluster.process.getClock().setWallOffset(Duration.ofDays(8));
    cluster.runForSeconds(3600);

    assertThat(cluster.getMetadata().getOutput().getReplaysList()).hasSize(1);
  }

  private void rejectOffsets(long nextOffset, int... offsets) throws IOException {
    cluster.completeCheckpoint(
        nextOffset,
        OutputRecords.REJECTED_SINK,
        IntStream.of(offsets).mapToObj(RestoredRecordsTest::createLine).toArray(String[]::new));
  }

  private static String createLine(int offset) {
    return "{\"source\":\"input\",\"partition\":\"0\",\"offset\":%d,\"cause\":\"c\",\"key\":\"%1$d\",\"value\":\"v\"}"
        .formatted(offset);
  }

  private static RecordSelection selectOffset(int offset) {
    return new RecordSelection(Set.of(), null, null, null, null, Integer.toString(offset), null);
  }

  private void replayOffset(int offset) throws IOException {
    Removal removal =
        new RejectedRecordEditor(cluster.store, cluster.process)
            .prepareRemoval(cluster.getMetadata(), selectOffset(offset), true, _ -> {});
    CompletableFuture<Boolean> commit = removal.commitRemoval(cluster.coordinator);
    cluster.runForSeconds(1);
    assertThat(removal.recordCount()).isOne();
    assertThat(commit).isCompletedWithValue(true);
  }

  private List<ObjectNode> listRecords() throws IOException {
    return cluster.records.listRecords(RecordSelection.ALL, null, 100, true).records();
  }

  private void assertOnlyReplayableOffsets(Integer... expectedOffsets) throws IOException {
    assertThat(listRecords())
        .allMatch(record -> record.path("replayable").asBoolean())
        .map(record -> record.path("offset").asInt())
        .containsExactlyInAnyOrder(expectedOffsets);
  }
}
