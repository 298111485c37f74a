package io.keyflow.worker.dataflow;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.keyflow.api.JobBuilder;
import io.keyflow.api.ReferenceTable;
import io.keyflow.api.codec.Codecs;
import io.keyflow.api.connector.SplitUnavailableException;
import io.keyflow.api.evolution.JobSchema;
import io.keyflow.api.format.Formats;
import io.keyflow.api.graph.JobGraph;
import io.keyflow.api.metrics.JobCounter;
import io.keyflow.operators.view.ViewReader;
import io.keyflow.protocol.control.JobStatus;
import io.keyflow.routing.KeyGroups;
import io.keyflow.testsupport.ExpectedFailure;
import io.keyflow.worker.dataflow.CountingJob.Event;
import io.keyflow.worker.shuffle.TaskPartitioner;
import io.keyflow.worker.task.WorkerJob;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Reference tables (K9) and the job's metrics. Each event adds the weight that its row has. */
class DataflowTableTest {
  private static final String KEY = TestCluster.KEYS.getFirst();

  private static final long OVERFLOWING_WEIGHT = -1;
  private static final long UNDECODABLE_WEIGHT = -2;

  @AutoClose private final TestCluster cluster = new TestCluster(1, 1);
  private boolean isDecoderFailing;
  private int missingRowCount;

  DataflowTableTest() {
    cluster.table.addSplit();
  }

  @Test
  void loadsTheWholeTableBeforeTheFirstEventAndFollowsItsChanges() {
    for (int weight = 1; weight <= 5000; weight++) {
      cluster.table.appendKeyedRecord(0, "row", Integer.toString(weight));
    }
    cluster.table.setFailure(new IOException("no broker"));
    startJob(Map.of());
    assertSumAfterEvent(0);
    assertThat(describeWaitConditions()).contains("Cannot read table", "no broker");

    cluster.table.setFailure(null);
    cluster.waitUntil(() -> cluster.readCount(0, KEY) > 0);
    assertThat(cluster.readCount(0, KEY)).isEqualTo(5000);

    updateRow(0, "7");
    assertSumAfterEvent(5007);
    updateRow(0, null);
    assertSumAfterEvent(5007);
    assertThat(sumMeters("keyflow.job.counter")).as("events without a row").isEqualTo(1);
    assertThat(sumMeters("keyflow.stage.events")).isEqualTo(2);
  }

  @Test
  void eventsThatARecoveryReplaysFromMemoryWaitForTheTable() {
    cluster.table.appendKeyedRecord(0, "row", "1");
    startJob(Map.of());
    assertSumAfterEvent(1);
    cluster.takeCheckpoint();
    assertSumAfterEvent(2);
    cluster.table.setFailure(new IOException("no broker"));
    updateRow(0, "10");

    cluster.startAttempt(cluster.workers);
    cluster.advanceMillis(1000);
    assertThat(cluster.readCount(0, KEY)).isEqualTo(1);

    cluster.table.setFailure(null);
    cluster.advanceMillis(1000);
    assertThat(cluster.readCount(0, KEY)).isEqualTo(11);
  }

  /** J2. The job of the log must start anyway, because its queries need no table. */
  @ParameterizedTest
  @CsvSource({"true, true, STATE_FAILED", "true, false, STATE_READY", "false, true, STATE_READY"})
  void candidateIsReadyOnlyWithItsTables(
      boolean isCandidate, boolean isUnreadable, JobStatus.State expectedState) {
    cluster.table.appendKeyedRecord(0, "row", "1");
    startJob(Map.of());
    assertSumAfterEvent(1);
    if (isUnreadable) {
      cluster.table.setFailure(new IOException("no topic"));
    }
    Dataflow dataflow = cluster.workers.getFirst().dataflow;
    JobGraph graph = JobBuilder.buildGraph(this::defineJob);

    JobPreparation preparation =
        dataflow.prepareJob(
            new WorkerJob(graph, "next", dataflow.getJob().getCode().sources()),
            JobSchema.of(graph),
            new JobPreparation.Plan(isCandidate, List.of(), Duration.ZERO, () -> {}));
    cluster.advanceMillis(1000);

    assertThat(preparation.getState()).isEqualTo(expectedState);
    assertThat(preparation.getError().contains("no topic"))
        .isEqualTo(expectedState == JobStatus.State.STATE_FAILED);
    assertSumAfterEvent(2);
  }

  @Test
  void handoffDoesNotWaitForAnUnreachableTable() {
    cluster.table.appendKeyedRecord(0, "row", "1");
    startJob(Map.of());
    updateRow(0, "2");
    assertSumAfterEvent(2);
    cluster.table.setFailure(new IOException("no leader"));

    new TestHandoff(cluster, cluster.workers.getLast()).switchOwnership();

    assertSumAfterEvent(4);
  }

  @Test
  void nextOwnerWaitsForARowThatThePreviousOneHasSeen() {
    cluster.table.appendKeyedRecord(0, "row", "1");
    startJob(Map.of());
    assertSumAfterEvent(1);
    var handoff = new TestHandoff(cluster, cluster.workers.getLast());
    cluster.tableOutages.getLast().activateFor(Duration.ofSeconds(3));
    updateRow(0, "10");

    handoff.switchOwnership();

    assertSumAfterEvent(1);
    cluster.advanceMillis(3000);
    assertThat(cluster.readCount(0, KEY)).isEqualTo(11);
  }

  @Test
  void workerThatCannotReadTheTableDoesNotJoin() {
    cluster.table.appendKeyedRecord(0, "row", "1");
    cluster.createWorkers(this::defineJob, 2, Map.of());
    cluster.tableOutages.getLast().activate();
    cluster.startAttempt(cluster.workers.subList(0, 1));
    assertSumAfterEvent(1);

    var handoff = new TestHandoff(cluster, cluster.workers.getLast());

    assertThat(handoff.isPrepared()).isFalse();
    assertThat(handoff.failures.getFirst()).contains("Cannot read table 'table'");
    assertSumAfterEvent(2);
  }

  @Test
  void inputPausesOnlyAfterTheMaximumLag() {
    cluster.table.appendKeyedRecord(0, "row", "1");
    startJob(Map.of("source.max-table-lag", "6s"));
    assertSumAfterEvent(1);
    isDecoderFailing = true;
    updateRow(0, "10");
    assertSumAfterEvent(2);
    cluster.advanceMillis(6000);
    assertSumAfterEvent(2);
    cluster.takeCheckpoint();

    isDecoderFailing = false;
    assertSumAfterEvent(22);
  }

  @Test
  void keyThatMovesToAnAddedPartitionKeepsItsLatestRecordAfterAReload() {
    cluster.table.appendKeyedRecord(0, "row", "1");
    startJob(Map.of());
    for (int count = 0; count < 100; count++) {
      cluster.table.appendKeyedRecord(0, "row", "1");
    }
    cluster.advanceMillis(100);
    cluster.table.addSplit();
    updateRow(1, "10");
    cluster.advanceMillis(10_000);
    assertSumAfterEvent(10);

    cluster.table.setFailure(new SplitUnavailableException("the topic was created again"));
    cluster.advanceMillis(100);
    cluster.table.setFailure(null);
    cluster.advanceMillis(1000);
    assertSumAfterEvent(20);
  }

  @Test
  void invalidRowDelaysItsEventsUntilItIsReplaced() {
    cluster.table.appendKeyedRecord(0, "row", "heavy");
    startJob(Map.of());
    assertSumAfterEvent(0);
    assertThat(describeWaitConditions()).contains("has an invalid record");

    updateRow(0, "3");
    cluster.waitUntil(() -> cluster.readCount(0, KEY) == 3);
  }

  @Test
  void tableOverItsLimitIsReported() {
    cluster.table.appendKeyedRecord(0, "row", "1");
    startJob(Map.of("source.max-table-size", "10B"));

    assertSumAfterEvent(0);
    assertThat(describeWaitConditions()).contains("source.max-table-size");
  }

  @Test
  void rowWhoseDecoderThrowsAnErrorIsInvalid() {
    cluster.table.appendKeyedRecord(0, "other", Long.toString(OVERFLOWING_WEIGHT));
    cluster.table.appendKeyedRecord(0, "row", "1");
    startJob(Map.of());
    assertSumAfterEvent(1);
  }

  /** The simulation has one thread, so a stall stands for a connector that does not return. */
  @Test
  void namesATableWhoseLoaderThreadIsBlocked() {
    cluster.table.appendKeyedRecord(0, "row", "1");
    startJob(Map.of("source.max-table-lag", "6s", "worker.function-timeout", "1s"));
    assertSumAfterEvent(1);

    cluster.workers.getFirst().environment.stallThread("table-table", Duration.ofHours(1));
    cluster.advanceMillis(10_000);

    assertSumAfterEvent(1);
    assertThat(describeWaitConditions())
        .as("wait conditions of a blocked loader")
        .contains("table 'table'");
  }

  @Test
  void recordThatCannotBeDecodedYetAffectsOnlyItsKey() {
    cluster.table.appendKeyedRecord(0, "other", Long.toString(UNDECODABLE_WEIGHT));
    cluster.table.appendKeyedRecord(0, "row", "1");
    startJob(Map.of());
    cluster.advanceMillis(70_000);
    assertSumAfterEvent(1);
    assertThat(describeWaitConditions()).contains("at offset 0 yet", "no registry");

    cluster.table.appendKeyedRecord(0, "other", "2");
    assertSumAfterEvent(2);
    assertThat(describeWaitConditions()).doesNotContain("no registry");
  }

  @Test
  void viewIsRetryableOnlyWhileItsRowMayStillBeDecoded() {
    cluster.table.appendKeyedRecord(0, "row", "1");
    startJob(Map.of());
    assertSumAfterEvent(1);
    TestWorker owner = cluster.workers.getLast();
    isDecoderFailing = true;
    updateRow(0, "10");
    cluster.advanceMillis(10_000);
    assertThat(readWeightView(owner, KEY)).isEqualTo("AWAITS_TABLE");

    isDecoderFailing = false;
    cluster.advanceMillis(10_000);
    assertThat(readWeightView(owner, KEY)).isEqualTo("10");

    updateRow(0, "invalid");
    assertThatThrownBy(() -> readWeightView(owner, KEY)).hasMessageContaining("invalid record");
  }

  @Test
  void firstEventWaitsForACommittedRowBehindAnOpenTransaction() {
    cluster.table.appendKeyedRecord(0, "row", "1");
    cluster.table.stallSplit(0);
    cluster.table.appendKeyedRecord(0, "row", "10");
    startJob(Map.of());
    cluster.advanceMillis(5000);
    assertSumAfterEvent(0);
    assertThat(describeWaitConditions()).contains("open transaction");

    cluster.table.resumeSplit(0);
    assertSumAfterEvent(20);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void stageSeesNoOlderRowThanItsSourceDid(int delayedWorkerIndex) {
    startJob(Map.of());
    cluster.advanceMillis(1000);
    cluster.tableOutages.get(delayedWorkerIndex).activateFor(Duration.ofSeconds(3));
    updateRow(0, "1");
    TestCluster.KEYS.forEach(
        key -> cluster.source.appendRecord(0, new Event(key, "row", 0).toJson()));
    cluster.advanceMillis(5000);

    assertThat(missingRowCount).isZero();
    assertThat(cluster.sumCounts(0) + (long) sumMeters("keyflow.job.counter"))
        .isEqualTo(TestCluster.KEYS.size());
  }

  @Test
  void viewOfTheNextOwnerWaitsForARowThatThePreviousOneHasShown() {
    cluster.table.appendKeyedRecord(0, "row", "1");
    startJob(Map.of());
    assertSumAfterEvent(1);
    TestWorker receiver = cluster.workers.getLast();
    var handoff = new TestHandoff(cluster, receiver);
    cluster.tableOutages.getLast().activateFor(Duration.ofSeconds(3));
    updateRow(0, "10");
    handoff.switchOwnership();

    assertThat(readWeightView(receiver, KEY)).isEqualTo("AWAITS_TABLE");
    assertThat(cluster.readCount(0, KEY)).as("a view without a lookup").isEqualTo(1);
    cluster.advanceMillis(4000);
    assertThat(readWeightView(receiver, KEY)).isEqualTo("10");
  }

  @Test
  void viewOfTheNextOwnerShowsNoRowThatRetentionHasRemovedAtThePreviousOne() {
    cluster.table.appendKeyedRecord(0, "row", "1");
    cluster.table.appendKeyedRecord(0, "other", "2");
    startJob(Map.of());
    assertSumAfterEvent(1);
    TestWorker receiver = cluster.workers.getLast();
    var handoff = new TestHandoff(cluster, receiver);
    cluster.tableOutages.getLast().activateFor(Duration.ofSeconds(15));
    cluster.table.setStartOffset(0, 1);
    cluster.advanceMillis(11_000);
    handoff.switchOwnership();

    assertThat(readWeightView(receiver, KEY)).isEqualTo("AWAITS_TABLE");
    cluster.advanceMillis(6000);
    assertThat(readWeightView(receiver, KEY)).isNotIn("BUSY", "AWAITS_TABLE", "1");
  }

  @Test
  void viewWaitsForATableThatHasBeenUnreadableForTheMaximumLag() {
    cluster.table.appendKeyedRecord(0, "row", "1");
    startJob(Map.of("source.max-table-lag", "6s"));
    assertSumAfterEvent(1);
    TestWorker owner =
        cluster.workers.stream()
            .filter(worker -> worker.readCount(0, KEY) == 1)
            .findFirst()
            .orElseThrow();
    cluster.tableOutages.forEach(outage -> outage.activateFor(Duration.ofSeconds(10)));
    updateRow(0, "10");
    assertThat(readWeightView(owner, KEY)).isEqualTo("1");

    cluster.advanceMillis(7000);
    assertThat(readWeightView(owner, KEY)).isEqualTo("AWAITS_TABLE");
    cluster.advanceMillis(5000);
    assertThat(readWeightView(owner, KEY)).isEqualTo("10");
  }

  @Test
  void viewOfThePreviousOwnerShowsNoRowThatTheNextOneMayLack() {
    cluster.table.appendKeyedRecord(0, "row", "1");
    startJob(Map.of());
    TestCluster.KEYS.forEach(
        key -> cluster.source.appendRecord(0, new Event(key, "row", 0).toJson()));
    cluster.advanceMillis(1000);
    TestWorker sender = cluster.workers.getFirst();
    String key =
        TestCluster.KEYS.stream()
            .filter(candidate -> sender.readCount(0, candidate) == 1)
            .findFirst()
            .orElseThrow();
    new TestHandoff(cluster, cluster.workers.getLast()).switchOwnership();

    assertThat(readWeightView(sender, key)).isEqualTo("1");
    updateRow(0, "10");
    assertThat(readWeightView(sender, key)).isEqualTo("BUSY");
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void tombstonesDoNotCountAgainstTheLimitAndStillHideOlderRecords(int tombstoneSplit) {
    for (int count = 0; count < 5000; count++) {
      cluster.table.appendKeyedRecord(0, "row", "1");
    }
    cluster.advanceMillis(100);
    if (tombstoneSplit > 0) {
      cluster.table.addSplit();
    }
    cluster.table.appendKeyedRecord(tombstoneSplit, "row", null);
    appendDeletedRows(tombstoneSplit, "early-");
    startJob(Map.of("source.max-table-size", "10000B"));
    assertSumAfterEvent(0);
    assertThat(sumMeters("keyflow.job.counter")).as("events without a row").isEqualTo(1);

    appendDeletedRows(tombstoneSplit, "late-");
    updateRow(tombstoneSplit, "7");
    cluster.advanceMillis(1000);
    assertSumAfterEvent(7);
    assertThat(describeWaitConditions()).doesNotContain("source.max-table-size");
  }

  @Test
  void reloadsTheTableIfCompactionHasRemovedAnUnreadTombstone() {
    cluster.table.appendKeyedRecord(0, "row", "1");
    startJob(Map.of());
    assertSumAfterEvent(1);
    cluster.table.appendKeyedRecord(0, "row", null);
    cluster.table.compactAllRecords(0);
    cluster.advanceMillis(1000);
    assertSumAfterEvent(1);
  }

  @Test
  @ExpectedFailure(bug = "249", message = "the deleted row")
  void newWorkerLacksARowWhoseTombstoneInAnotherPartitionWasCompacted() {
    cluster.table.appendKeyedRecord(0, "row", "1");
    cluster.table.addSplit();
    startJob(Map.of());
    assertSumAfterEvent(1);
    updateRow(1, null);
    assertSumAfterEvent(1);
    cluster.takeCheckpoint();
    cluster.table.compactAllRecords(1);
    cluster.createWorkers(this::defineJob, 1, Map.of());

    cluster.startAttempt(List.of(cluster.workers.getLast()));
    cluster.advanceMillis(1000);

    assertThat(readWeightView(cluster.workers.getLast(), KEY))
        .as("the deleted row")
        .isEqualTo("ABSENT");
  }

  @Test
  void runningWorkerDropsARowThatRetentionHasDeleted() {
    cluster.table.appendKeyedRecord(0, "row", "1");
    startJob(Map.of());
    assertSumAfterEvent(1);
    cluster.table.setStartOffset(0, 1);
    cluster.advanceMillis(11_000);
    assertSumAfterEvent(1);
  }

  @Test
  void dropsARowThatRetentionHasDeletedWhileEndOffsetsWereUnavailable() {
    cluster.table.appendKeyedRecord(0, "row", "1");
    startJob(Map.of());
    assertSumAfterEvent(1);
    cluster.table.setFailure(new IOException("no leader"));
    cluster.table.setStartOffset(0, 1);
    cluster.advanceMillis(2000);
    cluster.table.setFailure(null);
    cluster.advanceMillis(11_000);
    assertSumAfterEvent(1);
  }

  @Test
  void skipsARecordWhoseKeyCannotBeParsed() {
    cluster.table.appendKeyedRecord(0, "invalid", "1");
    cluster.table.appendKeyedRecord(0, "row", "1");
    startJob(Map.of());
    assertSumAfterEvent(1);
  }

  @Test
  void waitsForAKeyThatMayBeValidAndNamesItsRecord() {
    cluster.table.appendKeyedRecord(0, "row", "1");
    cluster.table.appendKeyedRecord(0, "undecodable", "1");
    startJob(Map.of());
    cluster.advanceMillis(10_000);
    assertSumAfterEvent(0);
    assertThat(describeWaitConditions()).contains("at offset 1", "no registry");
  }

  private void appendDeletedRows(int split, String keyPrefix) {
    for (int index = 0; index < 200; index++) {
      cluster.table.appendKeyedRecord(split, keyPrefix + index, "1");
      cluster.table.appendKeyedRecord(split, keyPrefix + index, null);
    }
  }

  /** Returns the value, or the name of another result. */
  private static String readWeightView(TestWorker worker, String key) {
    int keyGroup = KeyGroups.getKeyGroup(key);
    byte[] keyBytes = key.getBytes(UTF_8);
    ViewReader reader =
        worker
            .dataflow
            .getJob()
            .createViewReader(
                0,
                TaskPartitioner.getTaskIndex(
                    keyGroup, worker.dataflow.getJob().getKeyedTaskCount()));
    ViewReader.Result result = reader.readPage(1, keyGroup, keyBytes, keyBytes.length, Map.of());
    return result == ViewReader.Result.FOUND
        ? new String(reader.getJsonArray(), 0, reader.getJsonLength(), UTF_8)
        : result.name();
  }

  private void startJob(Map<String, String> settings) {
    cluster.startJob(this::defineJob, 2, settings);
  }

  private void defineJob(JobBuilder job) {
    ReferenceTable<Long> weights =
        job.readTable(
            "table",
            Formats.text().map(DataflowTableTest::decodeKey),
            Formats.json(Codecs.LONG)
                .map(
                    weight -> {
                      if (weight == OVERFLOWING_WEIGHT) {
                        throw new StackOverflowError();
                      }
                      if (isDecoderFailing || weight == UNDECODABLE_WEIGHT) {
                        throw new IllegalStateException("no registry");
                      }
                      return weight;
                    }));
    JobCounter unknownRows = job.createCounter("unknown-rows");
    CountingJob.readEvents(job)
        .filter(
            event -> {
              boolean isKnown = weights.get(event.second()) != null;
              unknownRows.add(isKnown ? 0 : 1);
              return isKnown;
            })
        .keyBy(Event.class, Event::key)
        .<Void>process(
            "sum",
            (event, context) -> {
              missingRowCount += weights.get(event.second()) == null ? 1 : 0;
              context
                  .get(CountingJob.COUNT)
                  .set(
                      context.get(CountingJob.COUNT).getOrDefault(0L)
                          + weights.get(event.second()));
            })
        .withState(CountingJob.COUNT)
        .withView("sum", CountingJob.COUNT)
        .withView("weight", Codecs.LONG, _ -> weights.get("row"));
  }

  private static String decodeKey(String text) {
    return switch (text) {
      case "invalid" -> throw new NumberFormatException(text);
      case "undecodable" -> throw new IllegalArgumentException("no registry");
      default -> text;
    };
  }

  private void updateRow(int split, String value) {
    cluster.table.appendKeyedRecord(split, "row", value);
    cluster.advanceMillis(100);
  }

  private void assertSumAfterEvent(long expectedSum) {
    cluster.source.appendRecord(0, new Event(KEY, "row", 0).toJson());
    cluster.advanceMillis(1000);
    assertThat(cluster.readCount(0, KEY)).isEqualTo(expectedSum);
  }

  private String describeWaitConditions() {
    return cluster.workers.getFirst().dataflow.getWaitConditions(false).stream()
        .map(condition -> condition.getMessage())
        .toList()
        .toString();
  }

  private double sumMeters(String name) {
    return cluster.workers.stream()
        .mapToDouble(worker -> worker.collectMeters().get(name).functionCounter().count())
        .sum();
  }
}
