package io.keyflow.coordinator.output;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.keyflow.checkpoint.CheckpointReader;
import io.keyflow.checkpoint.ManifestStore;
import io.keyflow.checkpoint.OutputRecords;
import io.keyflow.checkpoint.Resubmissions;
import io.keyflow.coordinator.metadata.OutputQueries;
import io.keyflow.coordinator.rejected.PredecessorRecords;
import io.keyflow.coordinator.rejected.RecordPage;
import io.keyflow.coordinator.rejected.RecordSelection;
import io.keyflow.coordinator.rejected.RejectedRecordEditor;
import io.keyflow.coordinator.rejected.RejectedRecordLister;
import io.keyflow.coordinator.rejected.Removal;
import io.keyflow.protocol.manifest.CheckpointObject;
import io.keyflow.protocol.manifest.Manifest;
import io.keyflow.protocol.metadata.ClusterMetadata;
import io.keyflow.protocol.metadata.CompletedCheckpoint;
import io.keyflow.protocol.rejected.Resubmission;
import io.keyflow.protocol.rejected.ResubmissionPosition;
import io.keyflow.protocol.rejected.ResubmittedRecord;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The lines are in the format of version 0.1.0, of which today's is a superset. */
class RejectedRecordStoreTest {
  private static final String FIRST_FILE = "rejected/cluster/000000000001.jsonl";

  private final OutputFixture leader = new OutputFixture(Map.of());
  private final RejectedRecordLister lister =
      new RejectedRecordLister(leader.store, leader.environment);
  private final RejectedRecordEditor editor =
      new RejectedRecordEditor(leader.store, leader.environment);

  @Test
  void listsEachRecordOnceAlthoughItsFileIsCompactedBetweenPages() throws IOException {
    rejectRecords(
        1, createLine(0, "a"), createLine(1, "b"), createLine(2, "a"), createLine(3, "b"));
    rejectRecords(2, createLine(4, "b"));
    RecordPage first = lister.listRecords(leader.getMetadata(), RecordSelection.ALL, null, 1, true);
    RecordPage second =
        lister.listRecords(leader.getMetadata(), RecordSelection.ALL, first.nextCursor(), 1, true);
    assertThat(getIds(first)).containsExactly("1-1");
    assertThat(getIds(second)).containsExactly("1-2");

    assertThat(removeRecords(selectCause("a"), false).recordCount()).isEqualTo(2);
    leader.runForSeconds(1);

    assertThat(leader.store.readObject(FIRST_FILE))
        .asString(UTF_8)
        .isEqualTo("\n" + createLine(1, "b") + "\n\n" + createLine(3, "b") + "\n");
    assertThat(
            getIds(
                lister.listRecords(
                    leader.getMetadata(), RecordSelection.ALL, second.nextCursor(), 10, true)))
        .containsExactly("1-4", "2-1");
  }

  @Test
  void resubmitsEachRecordOnceWhenCommandsAreRepeatedOrConcurrent() throws IOException {
    rejectRecords(1, createLine(0, "a"), createLine(1, "b"));
    Removal concurrent =
        editor.prepareRemoval(leader.getMetadata(), RecordSelection.ALL, true, _ -> {});
    var byId = new RecordSelection(Set.of("1-2"), null, null, null, null, null, null);

    assertThat(removeRecords(byId, true).recordCount()).isEqualTo(1);
    assertThat(removeRecords(byId, true).recordCount()).isZero();
    assertThat(concurrent.commitRemoval(leader.operations)).isCompletedWithValue(false);
    assertThat(removeRecords(RecordSelection.ALL, true).recordCount()).isEqualTo(1);
    leader.runForSeconds(1);

    assertThat(readResubmissions())
        .extracting(ResubmittedRecord::getOffset)
        .containsExactly(1L, 0L);
    assertThat(leader.store.listAllObjects("rejected/")).isEmpty();
    assertThat(leader.store.listAllObjects("replays/"))
        .map(object -> object.name().substring(object.name().lastIndexOf('.')))
        .as("two replays, a catalog, its marker, and a start marker for each sink")
        .containsExactlyInAnyOrder(
            ".replay", ".replay", ".catalog", ".committed", ".started", ".started");
  }

  @Test
  void ignoresARemovedFileThatADeposedLeaderWritesAgain() throws IOException {
    rejectRecords(1, createLine(0, "a"));
    byte[] content = leader.store.readObject(FIRST_FILE);
    removeRecords(RecordSelection.ALL, true);
    leader.runForSeconds(1);
    leader.store.writeObject(FIRST_FILE, content);
    rejectRecords(2, createLine(1, "a"));

    assertThat(listIds()).containsExactly("2-1");
    assertThat(removeRecords(RecordSelection.ALL, true).recordCount()).isEqualTo(1);
  }

  @Test
  void resubmitsOnlyCompleteRecordsAndDeletesAny() throws IOException {
    rejectRecords(
        1,
        "{\"source\":\"s\",\"partition\":\"p\",\"offset\":0,\"cause\":\"c\",\"value_base64\":\"/w==\"}",
        "{\"cause\":\"Late event: timestamp -5 is not after watermark 9\",\"stage\":\"t\",\"key\":\"\",\"value\":\"1\"}",
        "{\"cause\":\"The key is null\",\"stage\":\"t\",\"value\":\"Event[]\"}",
        createLine(1, "The line has 20000000 bytes, the limit is 16777216"),
        "{\"source\":\"s\",\"cause\":\"c\",\"value\":\"prefix\",\"truncated\":true}",
        "{\"cause\":\"c\",\"stage\":\"t\",\"timer\":\"EVENT_TIME\",\"key\":\"k\",\"value\":\"{}\"}",
        "damaged");

    assertThat(removeRecords(RecordSelection.ALL, true).skippedCount()).isEqualTo(5);
    assertThat(readResubmissions())
        .satisfiesExactly(
            binary -> assertThat(binary.getValue().toByteArray()).containsExactly(0xFF),
            late -> assertThat(late.getTimestampMillis()).isEqualTo(-5));
    assertThat(removeRecords(RecordSelection.ALL, false).recordCount()).isEqualTo(5);
    assertThat(listIds()).isEmpty();
  }

  @Test
  void doesNotResubmitRecordsWhoseInputARestoreReadsAgain() throws IOException {
    rejectRecords(1, createLine(0, "a"));
    rejectRecords(2, createLine(1, "a"));
    Manifest restored = new ManifestStore(leader.store).readManifest("1.manifest");
    leader.completeCheckpoint(
        CompletedCheckpoint.newBuilder().setCheckpointId(3),
        OutputQueries.computeRestoredPosition(leader.getMetadata(), restored, 3));
    rejectRecords(4, createLine(1, "a"));

    assertThat(removeRecords(RecordSelection.ALL, true).skippedCount()).isEqualTo(1);
    assertThat(readResubmissions())
        .extracting(ResubmittedRecord::getCheckpointId)
        .containsExactly(1L, 4L);
  }

  @Test
  void expiresOnlyFinishedResubmissionsAndThenRefusesToRestoreEarlierState() throws IOException {
    rejectRecords(1, createLine(0, "a"));
    Manifest earlier = new ManifestStore(leader.store).readManifest("1.manifest");
    removeRecords(RecordSelection.ALL, true);
    leader.events.runFor(Duration.ofDays(8));
    leader.runForSeconds(1);
    assertThat(readResubmissions()).hasSize(1);
    assertThat(OutputQueries.hasExpiredResubmissions(leader.getMetadata(), earlier)).isFalse();

    leader.completeCheckpoint(
        CompletedCheckpoint.newBuilder().setCheckpointId(2),
        ResubmissionPosition.newBuilder().setSequence(2).build());
    leader.runForSeconds(1);

    assertThat(leader.store.listAllObjects("replays/"))
        .noneMatch(object -> object.name().endsWith(".replay"));
    assertThat(OutputQueries.hasExpiredResubmissions(leader.getMetadata(), earlier)).isTrue();
  }

  /**
   * Offset 0 was never resubmitted, 1 is in the state, 2 waits in a resubmission, and 3 in two that
   * did not commit.
   */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void listsEachUnappliedRecordOnceAfterTheLogIsLost(boolean isSwept) throws IOException {
    rejectRecords(
        1, createLine(0, "a"), createLine(1, "b"), createLine(2, "c"), createLine(3, "d"));
    rejectRecords(5, createLine(4, "x"));
    removeRecords(selectCause("b"), true);
    removeRecords(selectCause("c"), true);
    if (isSwept) {
      leader.runForSeconds(1);
    }
    for (int tryCount = 0; tryCount < 2; tryCount++) {
      var _ = editor.prepareRemoval(leader.getMetadata(), selectCause("d"), true, _ -> {});
    }
    Manifest.Builder restored =
        Manifest.newBuilder().setClusterId(OutputFixture.CLUSTER_ID).setCheckpointId(4);
    restored.getInputBuilder().getResubmissionBuilder().setSequence(2);

    CheckpointObject copies =
        new PredecessorRecords(leader.store, leader.environment.getRandom(), restored.build(), 6)
            .copyRecords("copies");

    List<String> lines = new ArrayList<>();
    new CheckpointReader(leader.store, Manifest.newBuilder().addObjects(copies).build())
        .readOutput(OutputRecords.REJECTED_SINK, (_, line) -> lines.add(new String(line, UTF_8)));
    rejectRecords(6, lines.toArray(String[]::new));
    assertThat(
            lister.listRecords(leader.getMetadata(), RecordSelection.ALL, null, 10, true).records())
        .filteredOn(record -> record.path("id").asString().startsWith("6-"))
        .allMatch(record -> record.path("replayable").asBoolean())
        .map(record -> record.path("offset").asLong())
        .containsExactlyInAnyOrder(0L, 2L, 3L);
  }

  @Test
  void resubmitsNoRecordWithoutItsHeadersAndMarksOnlyLateEvents() throws IOException {
    rejectRecords(
        1,
        createLine(0, "a").replace("}", ",\"headers_truncated\":true}"),
        "{\"cause\":\"Late event: timestamp 5 is not counted\",\"stage\":\"t\",\"key\":\"\",\"value\":\"1\"}",
        "{\"cause\":\"java.lang.IllegalStateException\",\"stage\":\"t\",\"key\":\"\",\"value\":\"1\"}");

    assertThat(removeRecords(RecordSelection.ALL, true).skippedCount()).isOne();

    assertThat(readResubmissions())
        .allMatch(ResubmittedRecord::hasLate)
        .map(ResubmittedRecord::getLate)
        .containsExactly(true, false);
  }

  @Test
  void marksARecordWhosePartitionHasThePositionsOfTwoSources() throws IOException {
    rejectRecords(1, createLine(0, "a"));
    ClusterMetadata.Builder metadata = leader.getMetadata().toBuilder();
    for (String source : List.of("s", "other")) {
      metadata.getInputBuilder().addSplitsBuilder().getIdBuilder().setSource(source).setSplit("p");
    }

    assertThat(
            editor
                .prepareRemoval(metadata.build(), RecordSelection.ALL, true, _ -> {})
                .commitRemoval(leader.operations))
        .isCompletedWithValue(true);

    assertThat(readResubmissions()).singleElement().matches(ResubmittedRecord::getPartitionShared);
  }

  @Test
  void resubmitsOutputToTheSinkThatHasItsTopicNow() throws IOException {
    rejectRecords(
        1, "{\"sink\":\"a\",\"sink_uri\":\"kafka:first\",\"cause\":\"c\",\"value\":\"v\"}");
    var swapped =
        new RejectedRecordEditor(
            leader.store,
            leader.environment,
            () -> Map.of("a", "kafka:second", "b", "kafka:first"));

    assertThat(
            swapped
                .prepareRemoval(leader.getMetadata(), RecordSelection.ALL, true, _ -> {})
                .commitRemoval(leader.operations))
        .isCompletedWithValue(true);

    assertThat(readResubmissions()).map(ResubmittedRecord::getSink).containsExactly("b");
  }

  @Test
  void resubmitsARecordOnceThatARestoreOfThatVersionHasRejectedAgain() throws IOException {
    rejectRecords(3, createLine(0, "a"));
    rejectRecords(8, createLine(0, "a"), createLine(1, "a"));

    removeRecords(RecordSelection.ALL, true);

    assertThat(readResubmissions()).map(ResubmittedRecord::getOffset).containsExactly(0L, 1L);
    assertThat(listIds()).isEmpty();
  }

  private static String createLine(long offset, String cause) {
    return "{\"source\":\"s\",\"partition\":\"p\",\"offset\":%d,\"cause\":\"%s\",\"value\":\"v\"}"
        .formatted(offset, cause);
  }

  private static RecordSelection selectCause(String cause) {
    return new RecordSelection(Set.of(), null, null, null, null, null, cause);
  }

  private static List<String> getIds(RecordPage page) {
    return page.records().stream().map(record -> record.path("id").asString()).toList();
  }

  private List<String> listIds() throws IOException {
    return getIds(lister.listRecords(leader.getMetadata(), RecordSelection.ALL, null, 10, true));
  }

  private void rejectRecords(long checkpointId, String... lines) throws IOException {
    leader.completeCheckpoint(checkpointId, Map.of(OutputRecords.REJECTED_SINK, List.of(lines)));
    leader.runForSeconds(1);
  }

  private Removal removeRecords(RecordSelection selection, boolean isResubmission)
      throws IOException {
    Removal removal =
        editor.prepareRemoval(leader.getMetadata(), selection, isResubmission, _ -> {});
    assertThat(removal.commitRemoval(leader.operations)).isCompletedWithValue(true);
    return removal;
  }

  private List<ResubmittedRecord> readResubmissions() throws IOException {
    List<ResubmittedRecord> records = new ArrayList<>();
    for (Resubmission resubmission : leader.getMetadata().getOutput().getResubmissionsList()) {
      var reader = Resubmissions.openResubmission(leader.store, resubmission);
      reader.readBlocks(
          reader.readIndex(),
          (_, entry, block) ->
              records.addAll(Resubmissions.decodeBlock(block, entry.rawSizeBytes())));
    }
    return records;
  }
}
