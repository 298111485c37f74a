package io.keyflow.coordinator.restore;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.keyflow.checkpoint.OutputRecords;
import io.keyflow.coordinator.metadata.MetadataQueries;
import io.keyflow.coordinator.rejected.RecordSelection;
import io.keyflow.coordinator.rejected.RejectedFile;
import io.keyflow.coordinator.rejected.RejectedRecordEditor;
import io.keyflow.coordinator.rejected.Removal;
import io.keyflow.protocol.metadata.ClusterMetadata;
import io.keyflow.testsupport.connector.SimulatedStore;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A leader pauses during an operation, and continues it after its successor has run another. */
class FormerLeaderTest extends RestoreScenario {
  @Test
  void lateInitialRestoreKeepsTheRecordsOfTheRunningCluster() throws Exception {
    cluster.completeCheckpoint(10, "alerts");
    cluster.writeSavepoint("savepoint");
    cluster = new RestoreFixture(services, "second", "other", EMPTY_LOG, INITIAL_SAVEPOINT);
    RestoreRequest request = requestSavepoint("savepoint", false);
    pauseAfterWrite(
        "other",
        name -> name.endsWith(".data"),
        () -> {
          cluster.startNextTerm();
          cluster.restoreState(request);
          rejectOffsets(20, 11, 12);
        });

    assertThatThrownBy(() -> cluster.restoreState(request)).hasMessageContaining("not the leader");

    assertThat(listRecords()).containsExactly("rejected 11", "rejected 12");
  }

  @Test
  void lateRestoreOfAnotherCheckpointNeitherAddsNorRemovesARecord() throws Exception {
    rejectOffsets(10, 1);
    rejectOffsets(20, 11);
    loseLog();
    pauseAfterWrite(
        "store",
        name -> name.endsWith(".data"),
        () -> {
          cluster.startNextTerm();
          cluster.restoreState(new RestoreRequest(null, 1L, false, false, false, null));
          rejectOffsets(20, 11, 12);
        });

    assertThatThrownBy(() -> cluster.restoreState(LATEST)).hasMessageContaining("not the leader");

    assertThat(listRecords()).containsExactly("rejected 1", "rejected 11", "rejected 12");
  }

  @Test
  void restoreOmitsTheCopiesOfAFailedRestoreOfRelease030() throws Exception {
    rejectOffsets(10, 1);
    loseLog();
    String name =
        RejectedFile.getName(cluster.getMetadata().getClusterId(), 1, OutputRecords.REJECTED_SINK);
    cluster.store.writeObject(name, createLine(1).getBytes(UTF_8));

    cluster.restoreState(LATEST);

    assertThat(listRecords()).containsExactly("rejected 1");
    assertThat(cluster.store.getObjectNames()).doesNotContain(name);
  }

  @Test
  void lateRestoreRemovesNoDroppedSplit() throws IOException {
    var store = new SimulatedStore();
    new DroppedSplits(3, Set.of("a", "b")).writeObject(store, "dropped-");

    store.writeObject("dropped-3", "a".getBytes(UTF_8));
    new DroppedSplits(5, Set.of("c")).writeObject(store, "dropped-");

    assertThat(DroppedSplits.readObjects(store, "dropped-"))
        .isEqualTo(new DroppedSplits(5, Set.of("a", "b", "c")));
  }

  /** The operator deletes what the failed command has written, and repeats it. */
  @ParameterizedTest
  @ValueSource(strings = {"write-probe", ".data", ".claim", ".manifest"})
  void lateSavepointDoesNotReplaceAConfirmedOne(String lastNameSuffix) throws Exception {
    cluster.completeCheckpoint(10, "alerts");
    pauseAfterWrite(
        "savepoint",
        name -> name.endsWith(lastNameSuffix),
        () -> {
          cluster.startNextTerm();
          services.getStore("savepoint").getObjectNames().clear();
          cluster.completeCheckpoint(20, "alerts");
          cluster.writeSavepoint("savepoint");
          cluster.completeCheckpoint(30, "alerts");
        });

    try {
      cluster.writeSavepoint("savepoint");
    } catch (IOException e) {
      assertThat(e).hasMessageContaining("Another operation has written a savepoint");
    }

    cluster.restoreState(requestSavepoint("savepoint", false));
    assertThat(cluster.getMetadata().getInput().getSplits(0).getNextOffset()).isEqualTo(20);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void uncommittedReplayChangesNoRecordAfterALostLog(boolean isApplied) throws IOException {
    rejectOffsets(10, 1, 2);
    replayOffsetBeforeAFormerLeader(2, 1);
    if (isApplied) {
      cluster.completeCheckpoint(10, "alerts");
    }
    loseLog();

    cluster.restoreState(LATEST);

    assertThat(listRecords())
        .isEqualTo(isApplied ? List.of("rejected 1") : List.of("rejected 1", "rejected 2"));
  }

  @Test
  void recordOfAnUncommittedReplayIsListedOnceAfterALaterReplay() throws IOException {
    rejectOffsets(10, 1, 2);
    ClusterMetadata outdated = cluster.getMetadata();
    replayOffset(2);
    String name =
        prepareReplay(outdated, 1).command().orElseThrow().getResubmission().getObjectName();
    byte[] content = cluster.store.readObject(name);
    replayOffset(1);
    cluster.store.writeObject(name, content);
    loseLog();

    cluster.restoreState(LATEST);

    assertThat(listRecords()).containsExactlyInAnyOrder("rejected 1", "rejected 2");
  }

  @Test
  void recordIsAmbiguousIfNoMarkerShowsWhichReplayHasCommitted() throws IOException {
    rejectOffsets(10, 1, 2);
    replayOffsetBeforeAFormerLeader(2, 1);
    cluster.completeCheckpoint(10, "alerts");
    cluster.store.getObjectNames().removeIf(name -> name.endsWith(".committed"));
    loseLog();

    cluster.restoreState(LATEST);

    assertThat(listRecords()).containsExactly("ambiguous 1");
  }

  @Test
  void restoreWithoutTheLogPublishesNoManifestThatArrivesAfterItsFence() throws IOException {
    cluster.completeCheckpoint(10, "alerts", "a");
    services.sinkOutage.activate();
    cluster.completeCheckpoint(20, "alerts", "b");
    String name = MetadataQueries.getDurableCheckpoint(cluster.getMetadata()).getManifestName();
    byte[] content = cluster.store.readObject(name);
    cluster.store.deleteObject(name);
    loseLog();
    services.sinkOutage.deactivate();
    cluster.store.setDeletionListener(
        deletedName -> {
          if (deletedName.startsWith("owners/")) {
            assertThatCode(() -> cluster.store.writeObject(name, content))
                .doesNotThrowAnyException();
          }
        });

    cluster.restoreState(LATEST);

    assertThat(cluster.getMetadata().getInput().getSplits(0).getNextOffset()).isEqualTo(10);
    assertThat(services.output).containsExactly("a");
  }

  @ParameterizedTest
  @CsvSource({".data,false", ".manifest,false", ".data,true", ".manifest,true"})
  void restoreWithoutTheLogIgnoresAFailedRestore(String lastNameSuffix, boolean isStopped)
      throws Exception {
    cluster.completeCheckpoint(10, "alerts");
    cluster.writeSavepoint("savepoint");
    cluster.completeCheckpoint(20, "alerts");
    var _ = isStopped ? cluster.coordinator.suspendJob() : cluster.coordinator.resumeJob();
    cluster.runForSeconds(1);
    pauseAfterWrite(
        "store",
        name -> name.endsWith(lastNameSuffix),
        () -> {
          cluster.startNextTerm();
          cluster.runForSeconds(5);
        });
    assertThatThrownBy(() -> cluster.restoreState(requestSavepoint("savepoint", false)))
        .hasMessageContaining("not the leader");
    loseLog();

    cluster.restoreState(LATEST);

    assertThat(cluster.getMetadata().getInput().getSplits(0).getNextOffset()).isEqualTo(20);
  }

  @Test
  void restoreDiscardsOutputInTheEntryThatCommitsIt() throws IOException {
    services.sinkOutage.activate();
    cluster.completeCheckpoint(10, "alerts", "a");
    var request = new RestoreRequest(null, null, false, false, true, null);
    List<ClusterMetadata> committedStates = new ArrayList<>();
    cluster.addMetadataListener(committedStates::add);

    long checkpointId = cluster.restoreState(request).checkpointId();

    assertThat(committedStates)
        .filteredOn(state -> MetadataQueries.getDurableCheckpointId(state).value() == checkpointId)
        .isNotEmpty()
        .allMatch(state -> MetadataQueries.getUnpublishedCheckpoints(state).isEmpty());
  }

  @ParameterizedTest
  @CsvSource({"10,20", "20,10"})
  void savepointThatIsCopiedOverAnotherReplacesIt(long firstOffset, long lastOffset)
      throws Exception {
    writeSavepointsAtOffsets();
    copySavepoint(firstOffset, _ -> true);
    copySavepoint(lastOffset, _ -> true);

    cluster.restoreState(requestSavepoint("copy", false));

    assertThat(cluster.getMetadata().getInput().getSplits(0).getNextOffset()).isEqualTo(lastOffset);
  }

  /** A former leader of that release and a copy leave the same objects. */
  @Test
  void earlierSavepointOfRelease030BesideALaterOneIsRefused() throws Exception {
    writeSavepointsAtOffsets();
    copySavepoint(20, _ -> true);
    copySavepoint(10, name -> !name.startsWith("savepoint-"));

    assertThatThrownBy(() -> cluster.restoreState(requestSavepoint("copy", false)))
        .hasMessageContaining("has two savepoints");
  }

  private void writeSavepointsAtOffsets() throws Exception {
    for (long offset : List.of(10L, 20L)) {
      cluster.completeCheckpoint(offset, "alerts");
      cluster.writeSavepoint("savepoint" + offset);
    }
  }

  private void copySavepoint(long offset, Predicate<String> isCopied) throws IOException {
    SimulatedStore source = services.getStore("savepoint" + offset);
    for (String name : source.getObjectNames()) {
      if (isCopied.test(name)) {
        services.getStore("copy").writeObject(name, source.readObject(name));
      }
    }
  }

  /** Runs {@code successor} after the first write of a matching name to the store {@code uri}. */
  private void pauseAfterWrite(String uri, Predicate<String> isMatch, ThrowingCallable successor) {
    SimulatedStore store = services.getStore(uri);
    store.setWriteListener(
        name -> {
          if (isMatch.test(name)) {
            store.setWriteListener(_ -> {});
            assertThatCode(successor).doesNotThrowAnyException();
          }
        });
  }

  private void replayOffsetBeforeAFormerLeader(int committedOffset, int uncommittedOffset)
      throws IOException {
    ClusterMetadata outdated = cluster.getMetadata();
    replayOffset(committedOffset);
    assertThat(prepareReplay(outdated, uncommittedOffset).recordCount()).isOne();
  }

  private void replayOffset(int offset) throws IOException {
    var commit = prepareReplay(cluster.getMetadata(), offset).commitRemoval(cluster.coordinator);
    cluster.runForSeconds(1);
    assertThat(commit).isCompletedWithValue(true);
  }

  private Removal prepareReplay(ClusterMetadata metadata, int offset) throws IOException {
    var selection =
        new RecordSelection(Set.of(), null, null, null, null, Integer.toString(offset), null);
    return new RejectedRecordEditor(cluster.store, cluster.process)
        .prepareRemoval(metadata, selection, true, _ -> {});
  }

  private void rejectOffsets(long nextOffset, int... offsets) throws IOException {
    cluster.completeCheckpoint(
        nextOffset,
        OutputRecords.REJECTED_SINK,
        IntStream.of(offsets).mapToObj(FormerLeaderTest::createLine).toArray(String[]::new));
  }

  private static String createLine(int offset) {
    return "{\"source\":\"input\",\"partition\":\"0\",\"offset\":%d,\"timestamp\":0,\"cause\":\"c\",\"key\":\"%1$d\",\"value\":\"v\"}"
        .formatted(offset);
  }

  /** Returns the kind and the offset of each listed record. */
  private List<String> listRecords() throws IOException {
    return cluster.records.listRecords(RecordSelection.ALL, null, 100, true).records().stream()
        .map(record -> record.path("kind").asString() + " " + record.path("offset"))
        .toList();
  }
}
