package io.keyflow.bench.check;

import static org.assertj.core.api.Assertions.assertThat;

import io.keyflow.bench.Json;
import io.keyflow.bench.check.Violations.Promise;
import io.keyflow.bench.workload.Scan;
import io.keyflow.bench.workload.ScanModel;
import io.keyflow.bench.workload.Shard;
import io.keyflow.bench.workload.Workload;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Each case is checked twice: as it happens, and again from the history file. */
class AnswerCheckerTest {
  private static final Workload WORKLOAD = new Workload(3, 1, 2, 1, 1, 1, Workload.Skew.NONE, null);

  private final Oracle oracle = new Oracle(WORKLOAD, Shard.ALL);
  private final Violations violations = new Violations();
  private Path historyFile;
  private HistoryWriter history;
  private AnswerChecker checker;

  @BeforeEach
  void produceFourScans(@TempDir Path directory) throws IOException {
    historyFile = directory.resolve("history");
    history = HistoryWriter.createFile(historyFile, WORKLOAD, Shard.ALL);
    checker = new AnswerChecker(oracle, violations, history);
    oracle.setInitialCount(0, 4);
    history.writeProducedCount(0, 4);
  }

  @Test
  void acceptsReorderingAndARollbackInANewAttempt() throws IOException {
    receiveAnswer(formatAnswer(1, 0));
    receiveAnswer(formatAnswer(1, 5, 1, 3));
    receiveAnswer(formatAnswer(2, 1, 0));

    assertViolationsAfterCatchUp();
    assertThat(checker.getRolledBackReadCount()).isOne();
  }

  @Test
  void acceptsTheAttemptOfAClusterThatStartedFromASavepoint() {
    receiveAnswer(formatAnswer(1_000_240, 4, 0, 1, 2, 3));
    checker.checkFinalState();

    assertThat(violations.getSummary().countAll()).isZero();
  }

  /** R4. The second attempt starts at 5,000 ms. */
  @ParameterizedTest
  @CsvSource({"4900, 5050, true", "4900, 5999, true", "4900, 6000, false", "5010, 5050, false"})
  void detectsAnOlderAnswerBeforeTheReplayCanTimeOut(
      long earlierMillis, long laterMillis, boolean isViolation) {
    checker.checkReply(
        checker.beginRequest(0, 0),
        formatAnswer(1, 2, 0, 1).getBytes(StandardCharsets.UTF_8),
        null,
        earlierMillis);
    checker.checkReply(
        checker.beginRequest(0, 0),
        formatAnswer(2, 1, 0).getBytes(StandardCharsets.UTF_8),
        null,
        laterMillis);

    violations
        .getRolledBackReads()
        .checkReads(
            Event.parseLine(
                    "{\"time_ms\":5000,\"node\":\"a\",\"type\":\"attempt_started\",\"attempt\":2}")
                .toList(),
            violations);

    assertThat(violations.getSummary().counts().containsKey(Promise.P4)).isEqualTo(isViolation);
  }

  @Test
  void acceptsADelayedReplyToAnEarlierRequest() throws IOException {
    var earlierRequest = checker.beginRequest(0, 0);
    receiveAnswer(formatAnswer(2, 2, 0, 1));
    checker.checkReply(
        earlierRequest, formatAnswer(1, 1, 0).getBytes(StandardCharsets.UTF_8), null, 0);

    assertViolationsAfterCatchUp();
  }

  @Test
  void detectsADuplicatedScan() throws IOException {
    receiveAnswer(formatAnswer(1, 1, 0, 1, 1));

    assertViolationsAfterCatchUp(Promise.P3);
  }

  @Test
  void detectsAScanThatWasNeverProduced() throws IOException {
    receiveAnswer(formatAnswer(1, 1, 0, 1, 2, 3, 4));

    assertViolationsAfterCatchUp(Promise.P3);
  }

  @Test
  void detectsALostScan() throws IOException {
    receiveAnswer(formatAnswer(1, 1, 0, 1, 2, 3));
    receiveAnswer(formatAnswer(2, 1, 0, 2, 3));

    assertViolations(Promise.P3);
  }

  @Test
  void detectsAnAlteredField() throws IOException {
    receiveAnswer(formatAnswer(1, 1, 0).replace("\"facility\":\"", "\"facility\":\"x"));

    assertViolationsAfterCatchUp(Promise.P3);
  }

  @Test
  void detectsALatestScanThatIsNotTheLatest() throws IOException {
    Scan first = oracle.getModel().getScan(0, 0);
    receiveAnswer(
        Json.MAPPER.writeValueAsString(
            new LocationAnswer(
                first.parcelId(),
                1,
                1,
                new LocationAnswer.Location(4, oracle.getModel().getChecksum(0, 4), first))));

    assertViolationsAfterCatchUp(Promise.P3);
  }

  @Test
  void detectsADeposedOwner() throws IOException {
    receiveAnswer(formatAnswer(2, 1, 0));
    receiveAnswer(formatAnswer(1, 1, 0));

    assertViolationsAfterCatchUp(Promise.P4);
  }

  @Test
  void detectsTwoOwnersInOneAttempt() throws IOException {
    for (String node : List.of("a:1", "b:1")) {
      checker.checkReply(
          checker.beginRequest(0, 0), formatAnswer(1, 0).getBytes(StandardCharsets.UTF_8), node, 0);
    }

    assertViolationsAfterCatchUp(Promise.P4);
  }

  @Test
  void detectsADecreasingCount() throws IOException {
    receiveAnswer(formatAnswer(1, 1, 0, 1));
    receiveAnswer(formatAnswer(1, 2, 0));

    assertViolationsAfterCatchUp(Promise.P5);
  }

  @Test
  void detectsADecreasingVersion() throws IOException {
    receiveAnswer(formatAnswer(1, 2, 0));
    receiveAnswer(formatAnswer(1, 1, 0));

    assertViolationsAfterCatchUp(Promise.P5);
  }

  @Test
  void detectsAMalformedAnswer() throws IOException {
    receiveAnswer("{\"key\":");

    assertViolationsAfterCatchUp(Promise.P6);
  }

  @Test
  void aNewScanDoesNotHideAMissingOldOne() {
    var answer =
        LocationAnswer.parseJson(formatAnswer(1, 1, 0, 2, 3).getBytes(StandardCharsets.UTF_8));

    assertThat(oracle.reflectsScans(0, answer, 1)).isTrue();
    assertThat(oracle.reflectsScans(0, answer, 2)).isFalse();
  }

  @Test
  void acceptsOnlyHistoriesThatKeepEachPartitionsOrder() {
    oracle.setInitialCount(0, 100);
    List<Scan> lastScans = getScans(IntStream.range(68, 100));
    List<Scan> byPartition =
        getScans(
            IntStream.range(68, 100)
                .boxed()
                .sorted(Comparator.comparingInt(index -> oracle.getModel().getPartition(0, index)))
                .mapToInt(index -> index));

    assertThat(oracle.findHistoryError(0, lastScans)).isEmpty();
    assertThat(oracle.findHistoryError(0, byPartition)).isEmpty();
    assertThat(oracle.findHistoryError(0, lastScans.reversed())).isPresent();
    assertThat(oracle.findHistoryError(0, lastScans.subList(1, 32))).isPresent();
    assertThat(oracle.findHistoryError(0, getScans(IntStream.range(67, 99)))).isPresent();
  }

  @Test
  void detectsADeposedOwnerAcrossMachinesBeyondTheClockTolerance() {
    var spans = new AttemptSpans();
    spans.addSpan(new AttemptSpans.Span(1, 0, 5_050));
    spans.addSpan(new AttemptSpans.Span(2, 5_000, 9_000));

    spans.checkOrder(Duration.ofMillis(50), violations);
    assertThat(violations.getSummary().counts()).isEmpty();

    spans.checkOrder(Duration.ofMillis(49), violations);
    assertThat(violations.getSummary().counts()).containsOnlyKeys(Promise.P4);
  }

  @Test
  void acceptsDelayedPushesAndRollbackInNewAttempt() throws IOException {
    receiveAnswer(formatAnswer(2, 9, 0, 1, 2));
    receivePush(formatAnswer(1, 5, 0, 1));
    receivePush(formatAnswer(2, 1, 0));
    receivePush(formatAnswer(2, 10, 0, 1, 2, 3));

    assertViolationsAfterCatchUp();
  }

  @Test
  void reportsPushesThatGoBackwards() throws IOException {
    receivePush(formatAnswer(2, 5, 0, 1, 2, 3));
    receivePush(formatAnswer(1, 5, 0, 1, 2, 3));
    receivePush(formatAnswer(2, 4, 0, 1, 2));

    assertViolationsAfterCatchUp(Promise.P4, Promise.P5);
  }

  @Test
  void reportsReadThatIsOlderThanEarlierPush() throws IOException {
    receivePush(formatAnswer(1, 5, 0, 1, 2, 3));
    receiveAnswer(formatAnswer(1, 4, 0, 1, 2));

    assertViolationsAfterCatchUp(Promise.P5);
  }

  @Test
  void reportsSubscriptionThatMissedLastChange() throws IOException {
    receivePush(formatAnswer(1, 4, 0, 1, 2));

    assertViolationsAfterCatchUp(Promise.P3);
  }

  /** The first answer arrives at time 0, and the checkpoint completes at 5,000 ms. */
  @ParameterizedTest
  @CsvSource({"100, node_started, 1", "5000, node_started, 0", "100, checkpoint_imported, 0"})
  void detectsARollbackBelowACompletedCheckpoint(
      long durationMillis, String laterEventType, long expectedCount) throws IOException {
    receiveAnswer(formatAnswer(1, 2, 0, 1));
    receiveAnswer(formatAnswer(3, 1, 0));
    history.close();

    EventLogChecker.checkEvents(
        Stream.of(
                "{\"type\":\"checkpoint_replicated\",\"attempt\":1,\"time_ms\":5000,\"duration_ms\":%d}"
                    .formatted(durationMillis),
                "{\"type\":\"%s\",\"attempt\":2}".formatted(laterEventType))
            .map(json -> json.replace("{", "{\"node\":\"leader\","))
            .flatMap(Event::parseLine)
            .toList(),
        violations);

    assertThat(violations.getSummary().countAll()).isEqualTo(expectedCount);
  }

  private void receivePush(String json) {
    checker.checkPush(0, json.getBytes(StandardCharsets.UTF_8), 0);
  }

  private List<Scan> getScans(IntStream scanIndexes) {
    return scanIndexes.mapToObj(index -> oracle.getModel().getScan(0, index)).toList();
  }

  private String formatAnswer(long attempt, long version, int... appliedScanIndexes) {
    List<Scan> scans = getScans(IntStream.of(appliedScanIndexes));
    long checksum = scans.stream().mapToLong(Scan::scanId).sum() & ScanModel.CHECKSUM_MASK;
    var location =
        scans.stream()
            .max(Comparator.comparingLong(Scan::eventTime))
            .map(latest -> new LocationAnswer.Location(scans.size(), checksum, latest));
    return Json.MAPPER.writeValueAsString(
        new LocationAnswer(
            oracle.getModel().getParcelId(0), attempt, version, location.orElse(null)));
  }

  private void receiveAnswer(String json) {
    checker.checkReply(checker.beginRequest(0, 0), json.getBytes(StandardCharsets.UTF_8), null, 0);
  }

  private void assertViolationsAfterCatchUp(Promise... expected) throws IOException {
    receiveAnswer(formatAnswer(9, 1, 0, 1, 2, 3));
    assertViolations(expected);
  }

  private void assertViolations(Promise... expected) throws IOException {
    checker.checkFinalState();
    history.close();
    var replayed = new Violations();
    HistoryChecker.checkFile(historyFile, replayed);
    EventLogChecker.checkEvents(List.of(), violations);
    EventLogChecker.checkEvents(List.of(), replayed);

    assertThat(violations.getSummary().counts().keySet()).containsExactly(expected);
    assertThat(replayed.getSummary()).isEqualTo(violations.getSummary());
  }
}
