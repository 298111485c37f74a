package io.keyflow.connectors.kafka;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.keyflow.api.connector.PositionVerifier;
import io.keyflow.api.connector.PositionVerifier.Repair;
import io.keyflow.api.connector.ResumePosition;
import io.keyflow.api.connector.SourceReader;
import io.keyflow.api.connector.SplitPosition;
import io.keyflow.api.connector.SplitUnavailableException;
import io.keyflow.connectors.CollectingHandler;
import java.io.IOException;
import java.util.List;
import java.util.Optional;
import org.apache.kafka.common.Uuid;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Changes a partition's log or topic ID under a running reader, and before a recovery. */
@Timeout(60)
@Tag("long")
class PositionValidationTest {
  private final CollectingHandler handler = new CollectingHandler();
  private FakeCluster cluster;
  private FakePartition partition;
  private SourceReader reader;

  @BeforeEach
  void startCluster() throws IOException {
    cluster = new FakeCluster();
    partition = cluster.getPartition(0);
    reader = cluster.createSource().createReader();
  }

  @AfterEach
  void stopCluster() throws IOException {
    reader.close();
    cluster.close();
  }

  @ParameterizedTest
  @CsvSource({"false, 18", "true, 18", "false, 11", "true, 11"})
  void reportsTheExactRangeOfATruncationAfterWhichTheLogHasGrown(
      boolean isRecovery, int fetchVersion) throws IOException {
    cluster.setMaxFetchVersion(fetchVersion);
    cluster.setTopicId(Uuid.ZERO_UUID);
    readFromStart("a", "b", "c", "d");

    partition.electLeader(1, 1, 2);
    partition.appendValues("w", "x", "y", "z");
    if (isRecovery) {
      recoverOnNewReader(reader.getResumePosition(0));
    }

    assertLossAndRepair("that the job read at offsets 2 to 3", "w", "x", "y", "z");
  }

  @Test
  void reportsATruncationThatLeftIdenticalValues() throws IOException {
    readFromStart("a", "a", "a");

    partition.electLeader(1, 1, 1);
    partition.appendValues("a", "a", "a");

    assertLossAndRepair("offsets 1 to 2", "a", "a", "a");
  }

  @Test
  void readsTheUnreplicatedRecordsOfAFormerLeaderThatReturns() throws IOException {
    readFromStart("a", "b");
    partition.electLeader(1, 1, 2);
    appendAndRead("c", "d", "e");
    ResumePosition checkpoint = reader.getResumePosition(0);

    partition.restoreUnreplicatedTail(0, 2, "x", "y");
    partition.electLeader(0, 2, 4);
    partition.appendValues("z");
    recoverOnNewReader(checkpoint);

    assertLossAndRepair("offsets 2 to 4", "x", "y", "z");
  }

  @ParameterizedTest
  @ValueSource(strings = {"x", "x y", "x y z"})
  void detectsARestoredClusterThatAssignsTheSameEpochAgain(String newValues) throws IOException {
    readFromStart("a");
    partition.electLeader(0, 2, 1);
    appendAndRead("b", "c");
    ResumePosition checkpoint = reader.getResumePosition(0);

    partition.electLeader(0, 2, 1);
    partition.appendValues(newValues.split(" "));
    recoverOnNewReader(checkpoint);

    assertLossAndRepair("offsets 1 to 2", newValues.split(" "));
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void detectsARestoredClusterThatHasLostOnlyAnAbortedTransaction(boolean hasMarker)
      throws IOException {
    readFromStart("a");
    partition.electLeader(0, 2, 1);
    partition.appendAbortedValue("b", hasMarker);
    assertThat(readToEnd()).isEmpty();
    ResumePosition checkpoint = reader.getResumePosition(0);

    partition.electLeader(0, 2, 1);
    partition.appendValues("x", "y", "z");
    recoverOnNewReader(checkpoint);

    assertLossAndRepair("offsets 1 to " + (hasMarker ? 2 : 1), "x", "y", "z");
  }

  @Test
  void continuesAfterAnAbortedTransactionAndALeaderChange() throws IOException {
    readFromStart("a");
    partition.appendAbortedValue("b", /* hasMarker= */ true);
    assertThat(readToEnd()).isEmpty();
    ResumePosition checkpoint = reader.getResumePosition(0);
    partition.electLeader(1, 2, 3);
    partition.appendValues("c");

    assertThat(verifyPosition(checkpoint)).isEmpty();
    recoverOnNewReader(checkpoint);
    assertThat(readToEnd()).containsExactly("c");
  }

  @Test
  void findsTheStartOfAReusedEpochAfterAFurtherLeaderChange() throws IOException {
    readFromStart("a");
    partition.electLeader(0, 2, 1);
    appendAndRead("b", "c", "d");
    ResumePosition checkpoint = reader.getResumePosition(0);

    partition.electLeader(0, 2, 1);
    partition.appendValues("x");
    partition.electLeader(0, 4, 2);
    partition.appendValues("y");
    recoverOnNewReader(checkpoint);

    assertLossAndRepair("offsets 1 to 3", "x", "y");
  }

  @Test
  void runningReaderFollowsARestoredClusterWithALowerEpoch() throws IOException {
    readFromStart("a");
    partition.electLeader(0, 6, 1);
    appendAndRead("b", "c");

    partition.electLeader(0, 2, 1);
    partition.appendValues("x", "y", "z");

    assertLossAndRepair("offsets 1 to 2", "x", "y", "z");
  }

  @Test
  void continuesOnAReplicaThatLacksACompactedEpoch() throws IOException {
    readFromStart("a");
    partition.electLeader(0, 1, 1);
    appendAndRead("b");
    ResumePosition checkpoint = reader.getResumePosition(0);
    partition.electLeader(1, 2, 2);
    partition.appendValues("c");
    partition.compactRecord(1);
    partition.removeEpoch(1);

    assertThat(verifyPosition(checkpoint)).isEmpty();
    recoverOnNewReader(checkpoint);
    assertThat(readToEnd()).containsExactly("c");
  }

  @Test
  void continuesOnAFollowerThatKnowsNoEpoch() throws IOException {
    readFromStart("a");
    partition.deleteRecordsBefore(1);
    partition.preferRebuiltFollower(1);
    recoverOnNewReader(reader.getResumePosition(0));
    assertThat(readToEnd()).isEmpty();
  }

  @Test
  void continuesAfterACorruptBatchThatWasReadBefore() throws IOException {
    readFromStart("a", "b");
    partition.corruptBatch(1);
    recoverOnNewReader(reader.getResumePosition(0));
    appendAndRead("c");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void detectsATruncationByItsEpochIfRetentionHasDeletedTheLastRecord(boolean isOldBroker)
      throws IOException {
    if (isOldBroker) {
      cluster.setMaxFetchVersion(11);
      cluster.setTopicId(Uuid.ZERO_UUID);
    }
    readFromStart("a", "b", "c");
    ResumePosition checkpoint = reader.getResumePosition(0);

    partition.electLeader(0, 1, 1);
    partition.appendValues("x", "y", "z");
    partition.deleteRecordsBefore(3);
    recoverOnNewReader(checkpoint);

    assertLossAndRepair("offsets 1 to 2; of the new records, offsets 1 to 2 were deleted", "z");
  }

  @ParameterizedTest
  @ValueSource(strings = {"leader change", "retention", "compaction"})
  void continuesIfNoUnreadRecordIsLost(String change) throws IOException {
    readFromStart("a", "b");
    ResumePosition checkpoint = reader.getResumePosition(0);
    partition.electLeader(1, 1, 2);
    partition.appendValues("c");

    switch (change) {
      case "retention" -> partition.deleteRecordsBefore(2);
      case "compaction" -> partition.compactRecord(1);
      default -> {}
    }
    recoverOnNewReader(checkpoint);

    assertThat(readToEnd()).containsExactly("c");
    assertThat(verifyPosition(checkpoint)).isEmpty();
  }

  @Test
  void leavesADeposedLeaderThatStillAnswersAndDoesNotTakeItsLogForATruncatedOne()
      throws IOException {
    readFromStart("a");
    var deposedView = new FakePartition(0);
    deposedView.appendValues("a");
    cluster.deposeFirstBroker(deposedView);

    partition.electLeader(1, 1, 1);

    appendAndRead("b");
    // Kafka's client picks its first broker at random.
    for (int count = 0; count < 10; count++) {
      assertThat(verifyPosition(reader.getResumePosition(0))).isEmpty();
    }
  }

  @Test
  void protectsAPositionWithoutAFingerprintFromItsFirstFetch() throws IOException {
    partition.appendValues("a", "b");
    reader.assignSplits(List.of(createPosition(2)));
    assertThat(readToEnd()).isEmpty();
    ResumePosition checkpoint = reader.getResumePosition(0);

    partition.electLeader(0, 1, 1);
    partition.appendValues("x", "y");
    recoverOnNewReader(checkpoint);

    assertLossAndRepair("offsets 1 to 1", "x", "y");
  }

  @ParameterizedTest
  @CsvSource({"1, b c d", "3, d"})
  void acceptsAFingerprintFromAnotherOffset(long offset, String expectedValues) throws IOException {
    readFromStart("a", "b");
    String fingerprint = reader.getResumePosition(0).fingerprint();
    partition.electLeader(0, 1, 2);
    partition.appendValues("c", "d");

    recoverOnNewReader(new ResumePosition(createPosition(offset), fingerprint));

    assertThat(readToEnd()).containsExactly(expectedValues.split(" "));
  }

  @Test
  void limitsTheEpochsInAFingerprint() throws IOException {
    readFromStart("a");
    for (int epoch = 1; epoch <= 9; epoch++) {
      partition.electLeader(0, epoch, epoch);
      appendAndRead("b");
    }

    assertThat(reader.getResumePosition(0).fingerprint())
        .startsWith("v1 end=10 epochs=2@2/2:d280b0c4,3@3/3:d280b0c4,")
        .endsWith(",9@9/9:d280b0c4 record=9:d280b0c4");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void continuesWhenABrokerUpgradeAssignsOrADowngradeHidesTheTopicId(boolean isUpgrade)
      throws IOException {
    Uuid knownId = cluster.getTopicId();
    cluster.setTopicId(isUpgrade ? Uuid.ZERO_UUID : knownId);
    readFromStart("a");
    ResumePosition checkpoint = reader.getResumePosition(0);

    cluster.setTopicId(isUpgrade ? knownId : Uuid.ZERO_UUID);
    partition.electLeader(1, 1, 1);

    appendAndRead("b");
    assertThat(reader.getResumePosition(0).position().identity()).isEqualTo(knownId.toString());
    assertThat(verifyPosition(checkpoint)).isEmpty();
    recoverOnNewReader(checkpoint);
    assertThat(readToEnd()).containsExactly("b");
    assertThat(reader.getResumePosition(0).position().identity()).isEqualTo(knownId.toString());
  }

  @ParameterizedTest
  @CsvSource({"true, it was recreated", "false, offsets 0 to 1"})
  void detectsARecreatedTopicWithOrWithoutAStoredId(boolean hadTopicId, String expectedLoss)
      throws IOException {
    cluster.setTopicId(hadTopicId ? Uuid.randomUuid() : Uuid.ZERO_UUID);
    readFromStart("a", "b");
    ResumePosition checkpoint = reader.getResumePosition(0);

    cluster.setTopicId(Uuid.randomUuid());
    partition.electLeader(0, 0, 0);
    partition.appendValues("x", "y", "z");
    recoverOnNewReader(checkpoint);

    assertLossAndRepair(expectedLoss, "x", "y", "z");
  }

  @Test
  void continuesWhileTieredStorageCannotSupplyTheLastRecord() throws IOException {
    readFromStart("a", "b");
    ResumePosition checkpoint = reader.getResumePosition(0);

    partition.failReadsBefore(2, /* isRemote= */ true);
    partition.appendValues("c");
    recoverOnNewReader(checkpoint);

    assertThat(verifyPosition(checkpoint)).isEmpty();
    assertThat(readToEnd()).containsExactly("c");
  }

  @Test
  void waitsForALastRecordThatIsLocalAndUnreadable() throws IOException {
    readFromStart("a", "b");
    ResumePosition checkpoint = reader.getResumePosition(0);
    partition.electLeader(0, 0, 1);
    partition.appendValues("x", "y");

    partition.failReadsBefore(2, /* isRemote= */ false);
    recoverOnNewReader(checkpoint);
    handler.pollUntil(reader, 1, () -> reader.getSplitFailure(0) != null);
    partition.failReadsBefore(0, /* isRemote= */ false);

    handler.pollUntil(
        reader, 1, () -> reader.getSplitFailure(0) instanceof SplitUnavailableException);
    assertThat(handler.getValues()).isEmpty();
  }

  @Test
  void acceptsAGivenOffsetOnlyWithinTheLog() throws IOException {
    partition.appendValues("a", "b", "c");
    partition.deleteRecordsBefore(1);

    try (var verifier = cluster.createSource().createPositionVerifier()) {
      assertThat(verifier.resolveOffset(createPosition(1), 3).position())
          .isEqualTo(createPosition(3));
      for (long offset : List.of(0L, 4L)) {
        assertThatThrownBy(() -> verifier.resolveOffset(createPosition(1), offset))
            .isInstanceOf(SplitUnavailableException.class)
            .hasMessage("the offset is %d, expected 1 to 3", offset);
      }
    }
  }

  private SplitPosition createPosition(long offset) {
    return new SplitPosition("scans-0", cluster.getTopicId().toString(), offset);
  }

  private void readFromStart(String... values) throws IOException {
    reader.assignSplits(List.of(createPosition(0)));
    appendAndRead(values);
  }

  private void appendAndRead(String... values) throws IOException {
    partition.appendValues(values);
    assertThat(readToEnd()).containsExactly(values);
  }

  private List<String> readToEnd() throws IOException {
    handler.pollUntil(
        reader,
        1,
        () ->
            reader.getPosition(0) == partition.getEndOffset() && reader.estimateLagRecords(0) == 0);
    List<String> values = List.copyOf(handler.getValues());
    handler.getValues().clear();
    return values;
  }

  private void recoverOnNewReader(ResumePosition checkpoint) throws IOException {
    reader.close();
    reader = cluster.createSource().createReader();
    reader.resumeSplits(List.of(checkpoint));
  }

  private Optional<Repair> verifyPosition(ResumePosition position) throws IOException {
    try (PositionVerifier verifier = cluster.createSource().createPositionVerifier()) {
      return verifier.verifyPosition(position);
    }
  }

  private void assertLossAndRepair(String expectedLoss, String... expectedValues)
      throws IOException {
    handler.pollUntil(
        reader,
        1,
        () ->
            reader.getSplitFailure(0) instanceof SplitUnavailableException
                || !handler.getValues().isEmpty());
    assertThat(handler.getValues()).isEmpty();
    assertThat(reader.estimateLagRecords(0)).isEqualTo(-1);
    Repair repair = verifyPosition(reader.getResumePosition(0)).orElseThrow();
    assertThat(reader.getSplitFailure(0))
        .hasMessageContainingAll("scans-0", expectedLoss, repair.description());

    reader.assignSplits(List.of(repair.position()));

    assertThat(readToEnd()).containsExactly(expectedValues);
  }
}
