package io.keyflow.coordinator.restore;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import io.keyflow.checkpoint.OutputRecords;
import io.keyflow.protocol.manifest.InputPosition;
import io.keyflow.protocol.manifest.SplitPosition;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ReplacedPositionsTest {
  private final RestoreFixture.Services services = new RestoreFixture.Services();

  @ParameterizedTest
  @CsvSource({",5,10,0", "savepoint,5,5,10", "savepoint,15,10,0"})
  void awaitsNothingBeyondTheEndOfATruncatedSplit(
      String uri, long savedOffset, long expectedOffset, long expectedCatchUpOffset)
      throws Exception {
    var source = new ModelSource(/* hasFiles= */ false);
    ModelSource.Split split = addSplit(source, "0");
    RestoreFixture cluster = startCluster(source);
    cluster.completeCheckpoint(savedOffset, "alerts");
    cluster.writeSavepoint("savepoint");
    cluster.completeCheckpoint(20, "alerts");
    split.eventIds.subList(10, 20).clear();

    cluster.restoreState(new RestoreRequest(uri, null, false, true, false, null));

    SplitPosition position = cluster.getMetadata().getInput().getSplits(0);
    assertThat(position.getNextOffset()).isEqualTo(expectedOffset);
    assertThat(position.getCatchUpOffset()).isEqualTo(expectedCatchUpOffset);
  }

  @Test
  void reportsADeletedFileOfASourceThatTheSavepointFoundEmpty() throws Exception {
    var source = new ModelSource(/* hasFiles= */ true);
    RestoreFixture cluster = startCluster(source);
    cluster.writeSavepoint("savepoint");
    addSplit(source, "b.jsonl");
    cluster.runForSeconds(11);
    cluster.completeCheckpoint(20, "alerts");
    source.splitsByName.clear();

    assertThatIOException()
        .isThrownBy(
            () -> cluster.restoreState(RestoreScenario.requestSavepoint("savepoint", false)))
        .withMessageContaining("b.jsonl");
  }

  @Test
  void logEntryDoesNotRepeatNamesOrFingerprints() {
    InputPosition.Builder input = InputPosition.newBuilder();
    input
        .addSplitsBuilder()
        .setIdentity("i".repeat(36))
        .setFingerprint("f".repeat(100))
        .setNextOffset(1000)
        .getIdBuilder()
        .setSplit("n".repeat(200));

    assertThat(ReplacedPositions.listOffsets(input.getSplitsList(), input.build()))
        .singleElement()
        .matches(offsets -> offsets.getNextOffset() == 1000 && offsets.getSerializedSize() < 10);
  }

  @ParameterizedTest
  @CsvSource({"20,replaced", "10,''"})
  void awaitsTheFingerprintOfASplitThatStillHasItsRecords(int eventCount, String expected)
      throws Exception {
    var source = new ModelSource(/* hasFiles= */ true);
    ModelSource.Split split = addSplit(source, "log");
    RestoreFixture cluster = startCluster(source);
    cluster.completeCheckpoint(5, "alerts");
    cluster.writeSavepoint("savepoint");
    cluster.completeCheckpoint(20, "alerts");
    cluster.process.killProcess();
    var log = cluster.getMetadata().toBuilder();
    log.getInputBuilder().getSplitsBuilder(0).setFingerprint("replaced");
    split.eventIds.subList(eventCount, 20).clear();
    cluster = new RestoreFixture(services, "first", "store", log.build(), Map.of());

    cluster.restoreState(RestoreScenario.requestSavepoint("savepoint", true));

    assertThat(cluster.getMetadata().getInput().getSplits(0).getCatchUpFingerprint())
        .isEqualTo(expected);
  }

  @Test
  void reportsUnsavedInputThatATruncationHasRemoved() throws Exception {
    var source = new ModelSource(/* hasFiles= */ false);
    addSplit(source, "0");
    RestoreFixture cluster = startCluster(source);
    cluster.completeCheckpoint(5, "alerts");
    cluster.process.killProcess();
    var log = cluster.getMetadata().toBuilder();
    log.getInputBuilder().getSplitsBuilder(0).setCatchUpOffset(30);
    cluster = new RestoreFixture(services, "first", "store", log.build(), Map.of());

    assertThat(cluster.restoreState(RestoreScenario.LATEST).skippedInput())
        .singleElement()
        .asString()
        .contains("split 0", "offset 30");
  }

  @ParameterizedTest
  @CsvSource({"20,0", "21,1"})
  void looksForUnsavedInputUnderTheNewNameOfARotatedFile(long catchUpOffset, int expectedCount)
      throws Exception {
    var source = new ModelSource(/* hasFiles= */ true);
    addSplit(source, "log");
    RestoreFixture cluster = startCluster(source);
    cluster.completeCheckpoint(5, "alerts");
    cluster.process.killProcess();
    var log = cluster.getMetadata().toBuilder();
    log.getInputBuilder().getSplitsBuilder(0).setCatchUpOffset(catchUpOffset);
    source.splitsByName.put("log.1", source.getSplit("log"));
    source.splitsByName.put("log", new ModelSource.Split("other identity"));

    assertThat(ReplacedPositions.describeUnsavedInput(log.getInput(), Map.of("input", source)))
        .hasSize(expectedCount)
        .allMatch(description -> description.contains("split log.1:"));
  }

  @ParameterizedTest
  @CsvSource({"false", "true"})
  void reportsTruncatedInputAndKeepsItsRecords(boolean isAcceptedFirst) throws Exception {
    var source = new ModelSource(/* hasFiles= */ false);
    ModelSource.Split split = addSplit(source, "0");
    RestoreFixture cluster = startCluster(source);
    cluster.completeCheckpoint(5, "alerts");
    cluster.writeSavepoint("savepoint");
    cluster.heldEventOffsets = List.of(16);
    cluster.completeCheckpoint(
        20,
        OutputRecords.REJECTED_SINK,
        "{\"source\":\"input\",\"partition\":\"0\",\"offset\":15}");
    split.eventIds.subList(10, 20).clear();
    if (isAcceptedFirst) {
      cluster.restoreState(new RestoreRequest(null, null, false, true, false, null));
    }

    assertThatIOException()
        .isThrownBy(
            () -> cluster.restoreState(RestoreScenario.requestSavepoint("savepoint", false)))
        .withMessageContaining("is missing");
    assertThat(
            cluster
                .restoreState(RestoreScenario.requestSavepoint("savepoint", true))
                .keptRecordCount())
        .isEqualTo(2);
  }

  private static ModelSource.Split addSplit(ModelSource source, String name) {
    var split = new ModelSource.Split("identity");
    split.eventIds.addAll(Collections.nCopies(20, 0));
    source.splitsByName.put(name, split);
    return split;
  }

  private RestoreFixture startCluster(ModelSource source) {
    services.sourceFactory = () -> source;
    return new RestoreFixture(services, "first", "store", RestoreScenario.EMPTY_LOG, Map.of());
  }
}
