package io.keyflow.coordinator.restore;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import io.keyflow.api.connector.Source;
import io.keyflow.checkpoint.OutputRecords;
import io.keyflow.coordinator.metadata.MetadataQueries;
import io.keyflow.coordinator.rejected.RecordSelection;
import io.keyflow.protocol.metadata.ClusterMetadata;
import java.io.IOException;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.NullSource;
import org.junit.jupiter.params.provider.ValueSource;

/** State continues on another topic only at positions that an operator gives (R3). */
class GivenPositionsTest {
  private final RestoreFixture.Services services = new RestoreFixture.Services();
  private final ModelSource source = new ModelSource(/* hasFiles= */ false);
  private RestoreFixture cluster;

  /** The savepoint and the latest checkpoint have read both partitions up to offset 10. */
  GivenPositionsTest() throws Exception {
    createTopic("events", "original", 2);
    services.sourceFactory = () -> source;
    cluster = new RestoreFixture(services, "first", "store", RestoreScenario.EMPTY_LOG, Map.of());
    cluster.heldRecordOffsets = List.of(4);
    cluster.completeCheckpoint(10, "alerts");
    cluster.liveOffset = 10;
    cluster.writeSavepoint("savepoint");
    cluster.heldRecordOffsets = List.of();
  }

  @ParameterizedTest
  @CsvSource({"events, savepoint", "events,", "primary.events, savepoint", "primary.events,"})
  void refusesToSkipToTheStartOfAnotherTopic(String topicName, @Nullable String uri) {
    createTopic(topicName, "mirror", 2);

    assertRefused(
        new RestoreRequest(uri, null, false, true, false, null),
        "`keyflow restore %s--positions FILE`".formatted(uri == null ? "" : uri + " "));
  }

  @ParameterizedTest
  @NullSource
  @ValueSource(strings = "savepoint")
  void continuesOnAMirrorWithTheHeldRecords(@Nullable String uri) throws IOException {
    createTopic("events", "mirror", 2);

    RestoreResult result = cluster.restoreState(requestOffsets(uri, "events-0=3 1=7"));

    assertThat(listPositions()).containsExactly("events-0 mirror 3", "events-1 mirror 7");
    assertThat(cluster.getMetadata().getInput().getSplits(0).getHeldRecordsCount()).isOne();
    assertThat(result.skippedInput()).isEmpty();
    assertThat(result.movedPositions())
        .contains("source input, split events-0: offset 3, instead of 10 of its predecessor");
  }

  @Test
  void continuesOnAMirrorWithAnotherNameAndRejectsTheHeldRecords() throws IOException {
    createTopic("primary.events", "mirror", 2);
    cluster =
        new RestoreFixture(
            services,
            "standby",
            "copy",
            RestoreScenario.EMPTY_LOG,
            RestoreScenario.INITIAL_SAVEPOINT);

    RestoreResult result = cluster.restoreState(requestOffsets("savepoint", "0=3 1=7"));

    assertThat(listPositions())
        .containsExactly("primary.events-0 mirror 3", "primary.events-1 mirror 7");
    assertThat(result.keptRecordCount()).isOne();
  }

  @Test
  void repeatsTheRestoreWithCorrectedOffsets() throws IOException {
    createTopic("events", "mirror", 2);
    cluster.restoreState(requestOffsets("savepoint", "0=0 1=0"));
    cluster.completeCheckpoint(15, "alerts");

    cluster.restoreState(requestOffsets("savepoint", "0=3 1=7"));

    assertThat(listPositions()).containsExactly("events-0 mirror 3", "events-1 mirror 7");
    assertThat(cluster.getMetadata().getInput().getSplits(0).getCatchUpOffset()).isEqualTo(15);
  }

  @Test
  void savepointUndoesAMoveToALowerOffset() throws IOException {
    cluster.restoreState(requestOffsets(null, "1=2"));

    RestoreResult result =
        cluster.restoreState(RestoreScenario.requestSavepoint("savepoint", false));

    assertThat(result.skippedInput()).isEmpty();
    assertThat(listPositions()).containsExactly("events-0 original 10", "events-1 original 10");
  }

  /** Q3: the record at offset 2 has the timestamp 2 s. */
  @Test
  void countsTheLagOfALowerOffsetFromItsRecord() throws IOException {
    cluster.restoreState(requestOffsets(null, "1=2"));

    assertThat(MetadataQueries.getReadUpToMillis(cluster.getMetadata())).isLessThanOrEqualTo(2000);
  }

  @Test
  void movesOnePartitionOfTheLatestCheckpoint() throws IOException {
    cluster.restoreState(requestOffsets(null, "1=11"));

    assertThat(listPositions()).containsExactly("events-0 original 10", "events-1 original 11");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "mirror   |           | 0=3                 | events-1: it is missing",
        "original | savepoint | 0=3                 | events-1: it is missing",
        "mirror   | savepoint | 0=3 1=7 2=0         | no partition '2', expected one of [events-0,",
        "mirror   | savepoint | 0=3 1=7 events-0=3  | events-0: it is listed twice",
        "mirror   | savepoint | 0=3 1=21            | events-1: it was truncated",
      })
  void refusesInvalidOffsets(String topicId, @Nullable String uri, String offsets, String problem) {
    createTopic("events", topicId, 2);

    assertRefused(requestOffsets(uri, offsets), problem);
  }

  @Test
  void refusesAnUnknownSource() {
    List<SplitOffset> offsets = List.of(new SplitOffset("scans", "0", 0));

    assertRefused(
        new RestoreRequest(null, null, false, false, false, null, offsets, null, null),
        "no source 'scans', expected one of [input]");
  }

  @Test
  void needsAPositionForEachPartitionThatTheMirrorHasGained() {
    createTopic("events", "mirror", 3);

    assertRefused(requestOffsets(null, "0=3 1=7"), "events-2: it is missing");
  }

  @Test
  void needsAConfirmationForAPartitionThatTheMirrorLacks() {
    createTopic("events", "mirror", 1);

    assertRefused(requestOffsets(null, "0=3"), "events-1: it no longer exists");
  }

  @Test
  void continuesAtTheFirstRecordsSinceATime() throws IOException {
    createTopic("events", "mirror", 2);

    cluster.restoreState(requestTime("1970-01-01T01:00:05+01:00"));

    assertThat(listPositions()).containsExactly("events-0 mirror 5", "events-1 mirror 5");
  }

  @Test
  void refusesATimeThatPrecedesTheRemainingRecordsOrFollowsThePresent() {
    source.getSplit("events-1").startOffset = 8;

    assertRefused(requestTime("1970-01-01T00:00:05Z"), "the offsets before 8 were deleted");
    assertRefused(requestTime("9999-01-01T00:00:00Z"), "expected a time up to");
    assertThatIllegalArgumentException()
        .isThrownBy(() -> requestTime("2027-01-09T14:30:00"))
        .withMessageContaining("with its zone");
  }

  @Test
  void movesOnlyTheNamedOneOfSeveralSourcesToItsStart() throws IOException {
    Map<String, Source> sources = Map.of("input", source, "other", source);
    var named =
        new RestoreRequest(
            null, null, false, false, false, null, null, "earliest", List.of("other"));

    assertThat(PositionResolver.resolvePositions(named, sources, Instant.EPOCH).positions())
        .map(position -> position.getId().getSource())
        .containsExactly("other", "other");
    assertThatIOException()
        .isThrownBy(
            () ->
                PositionResolver.resolvePositions(requestTime("earliest"), sources, Instant.EPOCH))
        .withMessageContaining("--source");
  }

  @Test
  void recordThatAMirrorMayRepeatIsNotReplayable() throws IOException {
    String line = "{\"source\":\"input\",\"partition\":\"events-0\",\"offset\":12,\"value\":\"v\"}";
    cluster.completeCheckpoint(15, OutputRecords.REJECTED_SINK, line);
    createTopic("events", "mirror", 2);

    cluster.restoreState(requestOffsets("savepoint", "0=3 1=7"));

    assertThat(cluster.records.listRecords(RecordSelection.ALL, null, 10, true).records())
        .filteredOn(record -> record.path("offset").asLong() == 12)
        .map(record -> record.path("kind").asString() + " " + record.path("replayable"))
        .containsExactly("ambiguous false");
  }

  private void assertRefused(RestoreRequest request, String expectedText) {
    ClusterMetadata metadata = cluster.getMetadata();

    assertThatIOException()
        .isThrownBy(() -> cluster.restoreState(request))
        .withMessageContaining(expectedText);

    assertThat(cluster.getMetadata().getCheckpointsList()).isEqualTo(metadata.getCheckpointsList());
    assertThat(cluster.getMetadata().getAttempt()).isEqualTo(metadata.getAttempt());
  }

  /** Replaces the topic by one with 20 records in each partition. */
  private void createTopic(String name, String identity, int partitionCount) {
    source.splitsByName.clear();
    for (int partition = 0; partition < partitionCount; partition++) {
      var split = new ModelSource.Split(identity);
      IntStream.range(0, 20).forEach(split.eventIds::add);
      source.splitsByName.put(name + "-" + partition, split);
    }
  }

  private List<String> listPositions() {
    return cluster.getMetadata().getInput().getSplitsList().stream()
        .map(
            split ->
                split.getId().getSplit() + " " + split.getIdentity() + " " + split.getNextOffset())
        .toList();
  }

  /** {@code offsets} has the form {@code PARTITION=OFFSET PARTITION=OFFSET}. */
  private static RestoreRequest requestOffsets(@Nullable String uri, String offsets) {
    List<SplitOffset> positions =
        Stream.of(offsets.split(" "))
            .map(entry -> entry.split("=", 2))
            .map(parts -> new SplitOffset("input", parts[0], Long.parseLong(parts[1])))
            .toList();
    return new RestoreRequest(uri, null, false, false, false, null, positions, null, null);
  }

  private static RestoreRequest requestTime(String time) {
    return new RestoreRequest("savepoint", null, false, false, false, null, null, time, null);
  }
}
