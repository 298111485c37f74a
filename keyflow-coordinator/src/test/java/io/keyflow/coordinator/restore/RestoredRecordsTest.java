package io.keyflow.coordinator.restore;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.keyflow.api.codec.ByteWriter;
import io.keyflow.checkpoint.BlockContent;
import io.keyflow.checkpoint.CheckpointObjectWriter;
import io.keyflow.checkpoint.ManifestStore;
import io.keyflow.checkpoint.OutputRecords;
import io.keyflow.checkpoint.Savepoints;
import io.keyflow.coordinator.metadata.OutputQueries;
import io.keyflow.coordinator.operation.OperationProgress;
import io.keyflow.coordinator.output.RefusedOutput;
import io.keyflow.coordinator.rejected.RecordSelection;
import io.keyflow.coordinator.rejected.RejectedFile;
import io.keyflow.coordinator.rejected.RejectedRecordEditor;
import io.keyflow.coordinator.rejected.Removal;
import io.keyflow.coordinator.store.OwnerCheck;
import io.keyflow.protocol.metadata.ClusterMetadata;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.node.ObjectNode;

/**
 * After any restore, a rejected record is read again, resubmitted again or listed as replayable.
 */
class RestoredRecordsTest extends RestoreScenario {
  private static final String TIMER_EVENT = "{\"stage\":\"stock\",\"key\":\"1\",\"value\":\"v\"}";

  @Test
  void savepointOfBeforeALostLogBringsBackItsListedAndResubmittedRecords() throws Exception {
    rejectOffsets(10, 1, 2);
    cluster.writeSavepoint("savepoint");
    loseLog();
    cluster.restoreState(LATEST);
    resubmitOffset(1);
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
    resubmitOffset(1);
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
  void savepointHasTheRecordsOfAResubmissionThatItsStateLacks() throws Exception {
    rejectOffsets(10, 1);
    resubmitOffset(1);
    cluster.writeSavepoint("savepoint");
    cluster = new RestoreFixture(services, "second", "other", EMPTY_LOG, INITIAL_SAVEPOINT);

    cluster.restoreState(requestSavepoint("savepoint", false));

    assertOnlyReplayableOffsets(1);
  }

  @ParameterizedTest
  @CsvSource({"false,rejected true", "true,ambiguous false"})
  void keepsTheRecordsBeforeAnotherClustersSavepointThatHasNoList(
      boolean isResubmitted, String expectedKind) throws Exception {
    rejectOffsets(10, 1);
    if (isResubmitted) {
      resubmitOffset(1);
      cluster.completeCheckpoint(10, "alerts");
    }
    cluster.writeSavepoint("savepoint");
    var manifests = new ManifestStore(services.getStore("savepoint"));
    manifests.writeManifest(
        Savepoints.findManifestName(services.getStore("savepoint")),
        manifests.readManifest(Savepoints.MANIFEST_NAME).toBuilder()
            .clearRejectedRecords()
            .setClusterId("other")
            .build());

    cluster.restoreState(requestSavepoint("savepoint", false));

    assertThat(listRecords())
        .map(record -> record.path("kind").asString() + " " + record.path("replayable"))
        .containsExactly(expectedKind);
  }

  @ParameterizedTest
  @CsvSource({"false,false", "false,true", "true,false", "true,true"})
  void keepsEachRecordOfSkippedInputOnce(boolean isEmpty, boolean isLogLost) throws Exception {
    cluster.completeCheckpoint(10, "alerts");
    cluster.writeSavepoint("savepoint");
    rejectOffsets(20, 11, 12, 13);
    resubmitOffset(11);
    resubmitOffset(12);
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
  void keepsNeitherARecordThatIsReadAgainNorTheResultOfAResubmission() throws Exception {
    rejectOffsets(20, 1, 15);
    resubmitOffset(1);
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
    resubmitOffset(1);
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
  void newerSavepointGetsAResubmittedRecordWhoseOriginalWasDeleted() throws Exception {
    cluster.writeSavepoint("older");
    rejectOffsets(10, 1);
    cluster.writeSavepoint("newer");
    cluster.restoreState(requestSavepoint("older", false));
    cluster.records.deleteRecords(selectOffset(1), new OperationProgress());
    rejectOffsets(10, 1);
    resubmitOffset(1);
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
  void wallClockThatJumpsAheadExpiresNoResubmission() throws IOException {
    rejectOffsets(10, 1);
    resubmitOffset(1);
    cluster.completeCheckpoint(10, "alerts");

    cluster.process.getClock().setWallOffset(Duration.ofDays(8));
    cluster.runForSeconds(3600);

    assertThat(cluster.getMetadata().getOutput().getResubmissionsList()).hasSize(1);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void keepsOneRecordOfAnEventThatWasReadAgainAndRejectedElsewhere(boolean areBothSuperseded)
      throws Exception {
    cluster.writeSavepoint("savepoint");
    rejectOffsets(10, 1);
    cluster.restoreState(requestSavepoint("savepoint", false));
    rejectInStage("stock", "input");
    if (areBothSuperseded) {
      cluster.restoreState(requestSavepoint("savepoint", false));
    }
    services.source.setStartOffset(0, 10);

    assertThat(cluster.restoreState(requestSavepoint("savepoint", true)).keptRecordCount()).isOne();
  }

  @ParameterizedTest
  @CsvSource({"audit,input,2", "stock,input other,1"})
  void keepsASiblingStagesRecordButNotAResubmissionThatAnUpgradedStageRejected(
      String stage, String inputNames, int expectedCount) throws IOException {
    rejectInStage("stock", "input");
    resubmitOffset(1);
    rejectInStage(stage, inputNames);
    services.source.setStartOffset(0, 10);

    assertThat(cluster.restoreState(EMPTY).keptRecordCount()).isEqualTo(expectedCount);
  }

  @Test
  void keepsARecordOfASplitWhoseNameWasReused() throws Exception {
    cluster.completeCheckpoint(10, "alerts");
    cluster.writeSavepoint("savepoint");
    rejectOffsets(20, 11, 12);
    resubmitOffset(11);
    cluster.completeCheckpoint(20, "alerts");
    services.splitIdentity = "recreated";
    cluster.restoreState(requestNewTopic(null));

    cluster.restoreState(requestNewTopic("savepoint"));

    assertOnlyReplayableOffsets(11, 12);
  }

  @Test
  void emptyRestoreKeepsOutputWhoseSplitNoLongerExists() throws IOException {
    cluster.completeCheckpoint(
        10, OutputRecords.REJECTED_SINK, "{\"sink\":\"alerts\",\"value\":\"v\"}");
    services.splitIdentity = "recreated";

    assertThat(cluster.restoreState(EMPTY).keptRecordCount()).isOne();
  }

  @Test
  void jobWithoutASinkOfUnpublishedOutputIsNotRestored() throws IOException {
    services.sinkOutage.activate();
    cluster.completeCheckpoint(10, "alerts", "a");
    cluster.process.killProcess();
    services.sinkName = "other";
    cluster = startCluster("first", cluster.getMetadata());

    assertThatThrownBy(() -> cluster.restoreState(EMPTY)).hasMessageContaining("no sink 'alerts'");
    assertThat(
            cluster
                .restoreState(new RestoreRequest(null, null, true, false, true, null))
                .checkpointId())
        .isGreaterThan(1);
  }

  @Test
  void restoreSkipsACorruptResubmissionOnlyAsMissingInput() throws IOException {
    rejectOffsets(10, 1, 2);
    resubmitOffset(1);
    resubmitOffset(2);
    var resubmissions = cluster.getMetadata().getOutput().getResubmissionsList();
    cluster.store.writeObject(
        resubmissions.getFirst().getObjectName(),
        new byte[(int) resubmissions.getFirst().getSizeBytes()]);

    assertThatThrownBy(() -> cluster.restoreState(LATEST))
        .hasMessageContaining(resubmissions.getFirst().getObjectName());
    cluster.restoreState(new RestoreRequest(null, null, false, true, false, null));

    assertThat(OutputQueries.listPendingResubmissions(cluster.getMetadata()))
        .containsExactly(resubmissions.getLast());
  }

  @Test
  void savepointFailsIfAQueuedResubmissionIsCorrupt() throws IOException {
    rejectOffsets(10, 1, 2);
    resubmitOffset(1);
    var resubmission = cluster.getMetadata().getOutput().getResubmissions(0);
    cluster.store.writeObject(
        resubmission.getObjectName(), new byte[(int) resubmission.getSizeBytes()]);

    assertThatThrownBy(() -> cluster.writeSavepoint("savepoint"))
        .hasMessageContaining("queued replay " + resubmission.getObjectName());
  }

  @Test
  void deletedRecordStaysDeletedAfterALateWriteAndALostLog() throws IOException {
    rejectOffsets(10, 1, 2);
    String name =
        RejectedFile.getName(cluster.getMetadata().getClusterId(), 1, OutputRecords.REJECTED_SINK);
    try (var original = cluster.store.openRange(name, 0, Long.MAX_VALUE)) {
      byte[] content = original.readAllBytes();
      cluster.records.deleteRecords(selectOffset(1), new OperationProgress());
      cluster.runForSeconds(10);
      cluster.store.writeObject(name, content);
    }
    loseLog();

    cluster.restoreState(LATEST);

    assertThat(listRecords()).as("records after the late write").hasSize(1);
  }

  @Test
  void replacedClusterIsFencedAlthoughItsSuccessorsRecordIsCorrupt() throws IOException {
    cluster.completeCheckpoint(10, "alerts");
    var replaced = cluster.getMetadata();
    cluster.process.killProcess();
    cluster = startCluster("second", replaced);
    cluster.restoreState(requestTakeover());
    for (var object : cluster.store.listAllObjects("owners/")) {
      cluster.store.writeObject(object.name(), new byte[64]);
    }

    assertThatThrownBy(() -> OwnerCheck.checkOwner(cluster.store, replaced))
        .isInstanceOf(IOException.class);
  }

  @Test
  void keepsAnEventThatATimerOfSkippedInputHasEmitted() throws IOException {
    cluster.completeCheckpoint(
        10, OutputRecords.REJECTED_SINK, "{\"stage\":\"stock\",\"key\":\"k\",\"value\":\"v\"}");
    services.source.setStartOffset(0, 10);

    assertThat(cluster.restoreState(EMPTY).keptRecordCount()).as("kept records").isOne();
  }

  @Test
  void keepsARecordOfSkippedInputThatWasResubmittedBeforeALostLog() throws IOException {
    rejectOffsets(10, 1);
    resubmitOffset(1);
    cluster.completeCheckpoint(10, "alerts");
    services.source.setStartOffset(0, 10);
    loseLog();
    cluster.restoreState(LATEST);

    assertThat(cluster.restoreState(EMPTY).keptRecordCount()).as("kept records").isOne();
  }

  @Test
  void savepointOmitsARecordWithDamagedBase64() throws Exception {
    cluster.completeCheckpoint(
        10,
        OutputRecords.REJECTED_SINK,
        createLine(1).replace("value", "value_base64"),
        createLine(2));
    cluster.writeSavepoint("savepoint");
    cluster = new RestoreFixture(services, "second", "other", EMPTY_LOG, INITIAL_SAVEPOINT);

    cluster.restoreState(requestSavepoint("savepoint", false));

    assertOnlyReplayableOffsets(2);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void resubmittedRecordSurvivesTwoLostLogsAndIsNotAppliedAgain(boolean restoresSavepoint)
      throws Exception {
    rejectOffsets(10, 1);
    resubmitOffset(1);
    cluster.completeCheckpoint(10, "alerts");
    cluster.writeSavepoint("savepoint");
    for (int lossCount = 0; lossCount < 2; lossCount++) {
      loseLog();
      cluster.restoreState(restoresSavepoint ? requestSavepoint("savepoint", false) : LATEST);
      assertThat(OutputQueries.listPendingResubmissions(cluster.getMetadata())).isEmpty();
      assertThat(listRecords()).isEmpty();
    }
    services.source.setStartOffset(0, 10);

    cluster.restoreState(EMPTY);

    assertOnlyReplayableOffsets(1);
  }

  @ParameterizedTest
  @CsvSource({"false,false", "false,true", "true,false", "true,true"})
  void keepsWhatTheReplacedStateHoldsOfSkippedInput(boolean isEmpty, boolean isLogLost)
      throws Exception {
    cluster.heldEventOffsets = List.of(5);
    cluster.completeCheckpoint(10, "alerts");
    cluster.writeSavepoint("savepoint");
    cluster.heldEventOffsets = List.of(5, 11, 25);
    cluster.heldRecordOffsets = List.of(12, 26);
    cluster.completeCheckpoint(30, "alerts");
    services.source.setStartOffset(0, 20);
    if (isLogLost) {
      loseLog();
    }

    for (int restoreCount = 0; restoreCount < 2; restoreCount++) {
      cluster.restoreState(isEmpty ? EMPTY : requestSavepoint("savepoint", true));

      assertOnlyReplayableOffsets(isEmpty ? new Integer[] {5, 11, 12} : new Integer[] {11, 12});
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void keepsARecordOnceWhoseResubmissionsALostLogHasInterrupted(boolean restoresLatestFirst)
      throws IOException {
    rejectOffsets(10, 1);
    for (int tryCount = 0; tryCount < 2; tryCount++) {
      var _ =
          new RejectedRecordEditor(cluster.store, cluster.process)
              .prepareRemoval(cluster.getMetadata(), selectOffset(1), true, _ -> {});
    }
    services.source.setStartOffset(0, 10);
    loseLog();
    if (restoresLatestFirst) {
      cluster.restoreState(LATEST);
    }

    cluster.restoreState(EMPTY);

    assertOnlyReplayableOffsets(1);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void keepsTheRecordsAndHeldEventsOfARecreatedTopic(boolean isEmpty) throws Exception {
    cluster.writeSavepoint("savepoint");
    recreateTopicOfAHeldEvent();

    cluster.restoreState(isEmpty ? EMPTY : requestSavepoint("savepoint", true));

    assertThat(listRecords())
        .map(record -> record.path("kind").asString() + " " + record.path("replayable"))
        .containsExactly("rejected true", "ambiguous false");
  }

  @Test
  void keepsTheHeldEventOfATopicThatWasRecreatedBeforeALostLog() throws IOException {
    recreateTopicOfAHeldEvent();
    loseLog();

    assertThat(cluster.restoreState(EMPTY).keptRecordCount()).as("kept records").isEqualTo(2);
  }

  @Test
  void recordOfASplitThatWasDroppedBeforeAFormerClustersSavepointIsNotReplayable()
      throws Exception {
    rejectOffsets(10, 1);
    resubmitOffset(1);
    cluster.completeCheckpoint(10, "alerts");
    services.splitIdentity = "recreated";
    cluster.restoreState(requestNewTopic(null));
    cluster.writeSavepoint("savepoint");
    loseLog();
    cluster.restoreState(LATEST);
    services.source.setStartOffset(0, 5);

    cluster.restoreState(requestSavepoint("savepoint", true));

    assertThat(listRecords())
        .map(record -> record.path("kind").asString())
        .containsExactly("ambiguous");
  }

  @Test
  void newerSavepointDoesNotRepeatWhatAnOlderOneHasListedOfADroppedSplit() throws Exception {
    cluster.writeSavepoint("older");
    rejectOffsets(10, 1);
    resubmitOffset(1);
    cluster.completeCheckpoint(10, "alerts");
    services.splitIdentity = "recreated";
    cluster.restoreState(requestNewTopic(null));
    cluster.writeSavepoint("newer");
    cluster.restoreState(requestSavepoint("older", true));
    assertOnlyReplayableOffsets(1);
    services.source.setStartOffset(0, 5);

    cluster.restoreState(requestSavepoint("newer", true));

    assertThat(listRecords())
        .as("after the newer savepoint")
        .noneMatch(record -> record.path("replayable").asBoolean());
  }

  @Test
  void keepsOneRecordThatWasRejectedUnderTwoNamesOfADroppedFile() throws Exception {
    services.hasFiles = true;
    cluster.writeSavepoint("savepoint");
    for (String name : List.of("a.jsonl", "a.jsonl.1")) {
      cluster.restoreState(requestSavepoint("savepoint", false));
      cluster.completeCheckpoint(
          10,
          OutputRecords.REJECTED_SINK,
          createLine(1).replace("\"0\"", "\"%s\",\"split_identity\":\"file\"".formatted(name)));
    }

    cluster.restoreState(EMPTY);

    assertThat(
            listRecords().stream().filter(record -> record.path("replayable").asBoolean()).count())
        .as("replayable records")
        .isOne();
  }

  private void recreateTopicOfAHeldEvent() throws IOException {
    cluster.heldEventOffsets = List.of(2);
    rejectOffsets(10, 1);
    services.splitIdentity = "recreated";
    cluster.restoreState(requestNewTopic(null));
    cluster.completeCheckpoint(10, "alerts");
  }

  @Test
  void keepsAResubmittedRecordButNotItsHeldEvent() throws IOException {
    rejectOffsets(10, 1);
    resubmitOffset(1);
    cluster.heldEventOffsets = List.of(1);
    cluster.completeCheckpoint(10, "alerts");
    services.source.setStartOffset(0, 10);

    cluster.restoreState(EMPTY);

    assertOnlyReplayableOffsets(1);
  }

  @Test
  void keepsOneRecordThatWasRejectedUnderTwoNamesOfItsSource() throws IOException {
    cluster.completeCheckpoint(
        10, OutputRecords.REJECTED_SINK, createLine(1).replace("input", "former name"));
    resubmitOffset(1);
    rejectOffsets(10, 1);
    services.source.setStartOffset(0, 10);

    cluster.restoreState(EMPTY);

    assertOnlyReplayableOffsets(1);
  }

  @Test
  void eventWhoseTimerMayFireAgainIsResubmittedOnlyByItsKind() throws IOException {
    cluster.completeCheckpoint(20, OutputRecords.REJECTED_SINK, TIMER_EVENT);
    services.source.setStartOffset(0, 10);

    cluster.restoreState(EMPTY);

    var editor = new RejectedRecordEditor(cluster.store, cluster.process);
    var ambiguous = new RecordSelection(Set.of(), "ambiguous", null, null, null, null, null);
    assertThat(editor.prepareRemoval(cluster.getMetadata(), RecordSelection.ALL, true, _ -> {}))
        .isEqualTo(new Removal(Optional.empty(), 0, 1));
    assertThat(editor.prepareRemoval(cluster.getMetadata(), ambiguous, true, _ -> {}).recordCount())
        .isOne();
  }

  @Test
  void savepointOfBeforeAnAmbiguityEndsIt() throws Exception {
    cluster.completeCheckpoint(20, OutputRecords.REJECTED_SINK, TIMER_EVENT);
    cluster.writeSavepoint("savepoint");
    services.source.setStartOffset(0, 10);
    cluster.restoreState(EMPTY);

    cluster.restoreState(requestSavepoint("savepoint", false));

    assertOnlyReplayableOffsets(0);
  }

  @ParameterizedTest
  @ValueSource(strings = {"stage", "sink"})
  void onlyOneCopyOfARecordWithoutAnOriginThatFailedTwiceIsReplayable(String field)
      throws IOException {
    String line = TIMER_EVENT.replace("stage", field);
    cluster.completeCheckpoint(10, OutputRecords.REJECTED_SINK, line);
    resubmitOffset(1);
    cluster.completeCheckpoint(10, OutputRecords.REJECTED_SINK, line);
    services.source.setStartOffset(0, 10);

    cluster.restoreState(EMPTY);

    assertThat(listRecords())
        .filteredOn(record -> record.path("replayable").asBoolean())
        .hasSize(1);
  }

  @Test
  void ownSavepointsBringTheirRecordsToAStoreThatHasLostThem() throws Exception {
    rejectOffsets(10, 1, 2, 3);
    cluster.writeSavepoint("older");
    resubmitOffset(1);
    cluster.completeCheckpoint(10, "alerts");
    cluster.writeSavepoint("newer");
    deleteObjects("rejected/", "");
    deleteObjects("replays/", "");

    cluster.restoreState(requestSavepoint("newer", false));
    assertOnlyReplayableOffsets(2, 3);
    cluster.restoreState(requestSavepoint("older", false));
    assertOnlyReplayableOffsets(1, 2, 3);
  }

  @Test
  void savepointReplacesTheRecordsOfAnEarlierBackupOfTheStore() throws Exception {
    rejectOffsets(10, 2);
    for (var object : cluster.store.listAllObjects("")) {
      services
          .getStore("backup")
          .writeObject(object.name(), cluster.store.readObject(object.name()));
    }
    resubmitOffset(2);
    rejectOffsets(20, 13);
    cluster.writeSavepoint("savepoint");
    String clusterId = cluster.getMetadata().getClusterId();
    cluster.process.killProcess();
    cluster = new RestoreFixture(services, "second", "backup", EMPTY_LOG, Map.of());

    cluster.restoreState(new RestoreRequest("savepoint", null, false, false, false, clusterId));

    assertOnlyReplayableOffsets(13);
  }

  @Test
  void restoreEndsTheNeedForAMissingCatalog() throws IOException {
    rejectOffsets(10, 1, 2);
    cluster.records.deleteRecords(selectOffset(1), new OperationProgress());
    deleteObjects("replays/", ".catalog");
    assertThatThrownBy(this::listRecords).hasMessageContaining("keyflow restore");

    cluster.restoreState(LATEST);

    assertOnlyReplayableOffsets(2);
  }

  /** Parsing 8 million records took most of a minute. Parsing this one would throw. */
  @Test
  void newClusterCopiesASavepointsRecordsWithoutParsingThem() throws Exception {
    cluster.completeCheckpoint(10, "alerts");
    cluster.writeSavepoint("savepoint");
    var savepoint = services.getStore("savepoint");
    String line = "{\"kept_by_restore\":true,  \"value_base64\":\"?\"}";
    var block = new ByteWriter();
    OutputRecords.appendRecord(block, null, 0, line.getBytes(UTF_8), line.length());
    try (var writer = new CheckpointObjectWriter(savepoint, "records.data", 1)) {
      writer.writeOutputBlock(
          OutputRecords.REJECTED_SINK,
          1,
          1,
          BlockContent.wrapArray(block.getArray()),
          block.getPosition());
      var manifests = new ManifestStore(savepoint);
      manifests.writeManifest(
          Savepoints.findManifestName(savepoint),
          manifests.readManifest(Savepoints.MANIFEST_NAME).toBuilder()
              .setRejectedRecords(writer.commitObject())
              .build());
    }
    cluster = new RestoreFixture(services, "second", "other", EMPTY_LOG, INITIAL_SAVEPOINT);

    long checkpointId = cluster.restoreState(requestSavepoint("savepoint", false)).checkpointId();

    assertThat(
            cluster.store.readObject(
                RejectedFile.getName(
                    cluster.getMetadata().getClusterId(),
                    checkpointId,
                    OutputRecords.REJECTED_SINK)))
        .asString(UTF_8)
        .isEqualTo(line + "\n");
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void keepsTheRecordsAndHeldEventsThatCompactionHasRemoved(boolean hasCompactPolicy)
      throws Exception {
    services.hasCompactPolicy = hasCompactPolicy;
    cluster.writeSavepoint("savepoint");
    cluster.heldEventOffsets = List.of(2);
    rejectOffsets(10, 1);
    services.source.compactAllRecords(0);

    assertThat(cluster.restoreState(requestSavepoint("savepoint", true)).keptRecordCount())
        .as("kept records")
        .isEqualTo(2);
  }

  @Test
  void listsRecordsAsAmbiguousIfCompactionCanPrecedeTheirReading() throws Exception {
    services.hasCompactPolicy = true;
    cluster.writeSavepoint("savepoint");
    cluster.heldEventOffsets = List.of(2);
    rejectOffsets(10, 1);

    var _ = cluster.restoreState(requestSavepoint("savepoint", false));

    assertThat(cluster.records.listRecords(RecordSelection.ALL, null, 10, true).records())
        .map(record -> record.path("kind").asString() + " " + record.path("offset").asLong())
        .containsExactlyInAnyOrder("ambiguous 1", "ambiguous 2");
  }

  @Test
  void restoreNeedsLittleHeapForEachRecord() throws Exception {
    int recordCount = 50_000;
    cluster.completeCheckpoint(
        10,
        OutputRecords.REJECTED_SINK,
        IntStream.range(0, recordCount)
            .mapToObj(index -> createLine(1).replace("\"v\"", "\"" + index + "\""))
            .toArray(String[]::new));
    cluster.writeSavepoint("savepoint");
    loseLog();
    cluster.restoreState(LATEST);
    long initialBytes = measureHeapBytes();
    var heapBytes = new LongSummaryStatistics();
    services.getStore("savepoint").setReadListener(_ -> heapBytes.accept(measureHeapBytes()));

    var result = cluster.restoreState(requestSavepoint("savepoint", false));

    assertThat(result.keptRecordCount()).isEqualTo(recordCount);
    assertThat((heapBytes.getMax() - initialBytes) / recordCount)
        .as("heap bytes per record")
        .isLessThan(200);
  }

  @Test
  void commandsWaitUntilTheKeptRecordsAreStored() throws Exception {
    rejectOffsets(10, 1, 2);
    cluster.writeSavepoint("savepoint");
    cluster = new RestoreFixture(services, "second", "other", EMPTY_LOG, INITIAL_SAVEPOINT);
    cluster.restoreState(requestSavepoint("savepoint", false));
    ClusterMetadata.Builder unpublished = cluster.getMetadata().toBuilder();
    unpublished.clearPublishedCheckpointId().getOutputBuilder().clearSinks();

    cluster.staleMetadata.addAll(Collections.nCopies(3, unpublished.build()));
    assertOnlyReplayableOffsets(1, 2);
    cluster.staleMetadata.addAll(Collections.nCopies(3, unpublished.build()));
    assertThat(
            cluster
                .records
                .deleteRecords(RecordSelection.ALL, new OperationProgress())
                .recordCount())
        .isEqualTo(2);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void restoreAfterALostLogSkipsACorruptCatalog(boolean isSwept) throws IOException {
    rejectOffsets(10, 1, 2);
    String name =
        RejectedFile.getName(cluster.getMetadata().getClusterId(), 1, OutputRecords.REJECTED_SINK);
    byte[] content = cluster.store.readObject(name);
    resubmitOffset(1);
    cluster.completeCheckpoint(10, "alerts");
    cluster.runForSeconds(10);
    if (!isSwept) {
      deleteObjects("replays/", ".committed");
      cluster.store.writeObject(name, content);
    }
    cluster.store.writeObject(cluster.getMetadata().getOutput().getCatalogName(), new byte[64]);
    loseLog();

    cluster.restoreState(LATEST);

    assertOnlyReplayableOffsets(2);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 64})
  void restoreAfterALostLogSkipsACorruptResubmissionOnlyAsMissingInput(int sizeBytes)
      throws IOException {
    rejectOffsets(10, 1, 2, 3);
    resubmitOffset(1);
    resubmitOffset(2);
    cluster.runForSeconds(10);
    String name = cluster.getMetadata().getOutput().getResubmissions(0).getObjectName();
    cluster.store.writeObject(name, new byte[sizeBytes]);
    loseLog();

    assertThatThrownBy(() -> cluster.restoreState(LATEST)).hasMessageContaining(name);
    var result = cluster.restoreState(new RestoreRequest(null, null, false, true, false, null));

    assertThat(result.skippedInput()).singleElement().asString().contains(name);
    assertOnlyReplayableOffsets(2, 3);
  }

  private static long measureHeapBytes() {
    System.gc();
    return ManagementFactory.getMemoryMXBean().getHeapMemoryUsage().getUsed();
  }

  private void deleteObjects(String prefix, String suffix) throws IOException {
    for (var object : cluster.store.listAllObjects(prefix)) {
      if (object.name().endsWith(suffix)) {
        cluster.store.deleteObject(object.name());
      }
    }
  }

  private void rejectInStage(String stage, String inputNames) throws IOException {
    cluster.completeCheckpoint(
        10,
        OutputRecords.REJECTED_SINK,
        createLine(1)
            .replace(
                "}", ",\"stage\":\"%s\",\"input_names\":\"%s\"}".formatted(stage, inputNames)));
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

  private void resubmitOffset(int offset) throws IOException {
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
