package io.keyflow.bench.report;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.tuple;

import io.keyflow.bench.Json;
import io.keyflow.bench.check.Event;
import io.keyflow.bench.check.Violations;
import io.keyflow.bench.workload.Shard;
import io.keyflow.bench.workload.Workload;
import io.keyflow.coordinator.status.CheckpointStatus;
import io.keyflow.coordinator.status.RecoveryTimeline;
import io.keyflow.protocol.metadata.RecoveryRecord;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.DeserializationFeature;
import tools.jackson.databind.JsonNode;

/** Two load processes with equal timelines send 10,000 queries/s in all. The fault is at 10 s. */
class BenchReportTest {
  private static final Interval MEASURED = new Interval(0, 40_000);
  private static final long FAULT_MILLIS = 10_000;

  private final Timeline timeline = new Timeline();
  private final List<Event> events = new ArrayList<>();
  private final List<CheckpointStatus> checkpoints = new ArrayList<>();
  private final List<RecoveryTimeline> recoveries = new ArrayList<>();
  private List<FaultRecord> faults = List.of(createFault(FAULT_MILLIS, MEASURED.endMillis()));

  @BeforeEach
  void recordGoodQueries() {
    addToSlots(Counter.QUERIES, MEASURED, 500);
    addToSlots(Counter.GOOD_QUERIES, MEASURED, 500);
  }

  @Test
  void recoveryEndsWhereTenGoodSecondsStart() {
    addToSlots(Counter.GOOD_QUERIES, new Interval(FAULT_MILLIS, 12_700), -500);

    assertThat(createReport(4).path("recovery_seconds").asDouble()).isEqualTo(2.7);
  }

  @Test
  void aRelapseWithinTenSecondsExtendsTheRecovery() {
    addToSlots(Counter.GOOD_QUERIES, new Interval(FAULT_MILLIS, 12_000), -500);
    timeline.recordValue(Counter.GOOD_QUERIES, 21_900, -6);

    assertThat(createReport(4).path("recovery_seconds").asDouble()).isEqualTo(12.0);
  }

  @Test
  void theThresholdFallsBeyondTwoHundredWorkers() {
    timeline.recordValue(Counter.GOOD_QUERIES, 15_000, -5);

    assertThat(createReport(200).path("recovery_seconds").asDouble()).isZero();
    assertThat(createReport(201).path("recovery_seconds").asDouble()).isEqualTo(5.1);
  }

  @Test
  void aRunWithoutRecoveryIsInvalid() {
    addToSlots(Counter.GOOD_QUERIES, new Interval(FAULT_MILLIS, 30_100), -500);

    assertThat(createReport(4).path("recovery_seconds").isNull()).isTrue();
    assertThat(createReport(4).path("valid").asBoolean()).isFalse();
  }

  @Test
  void servingTimeIgnoresQueriesThatAreLateAfterAllWorkersServe() {
    addToSlots(Counter.GOOD_QUERIES, new Interval(FAULT_MILLIS, 40_000), -50);
    addToSlots(Counter.MAX_LATENCY_MILLIS, new Interval(FAULT_MILLIS, 10_100), 450);
    addToSlots(Counter.MAX_LATENCY_MILLIS, new Interval(10_500, 40_000), 200);
    recoveries.add(
        RecoveryTimeline.fromRecord(
            RecoveryRecord.newBuilder().setOriginTimeMillis(9_980).setServingMillis(460).build()));

    assertThat(createReport(4).path("recovery_seconds").isNull()).isTrue();
    assertThat(createReport(4).path("serving_seconds").asDouble()).isEqualTo(0.45);
  }

  @Test
  void aLateGeneratorInvalidatesTheRun() {
    assertThat(createReport(4).path("valid").asBoolean()).isTrue();

    addToSlots(Counter.LATE_QUERIES, new Interval(1_000, 1_200), 500);

    assertThat(createReport(4).path("invalid_reasons").toString())
        .contains("2000 of 90000 queries");
  }

  @Test
  void refusalTimeSpansQueriesThatTimedOut() {
    addToSlots(Counter.UNANSWERED_QUERIES, new Interval(FAULT_MILLIS, 11_500), 500);
    addToSlots(Counter.MAX_LATENCY_MILLIS, new Interval(FAULT_MILLIS, 11_600), 1_000);

    assertThat(createReport(4).at("/faults/0/refusal_ms").asLong()).isEqualTo(2_500);
  }

  @Test
  void reportsTheGoodShareAndEachRunOfSlotsWithQueriesThatAreNotGood() {
    addToSlots(Counter.GOOD_QUERIES, new Interval(11_000, 11_200), -50);
    addToSlots(Counter.GOOD_QUERIES, new Interval(11_300, 11_400), -50);

    JsonNode fault = createReport(4).at("/faults/0");

    assertThat(fault.path("good_query_share").asDouble()).isEqualTo(0.999);
    assertThat(fault.path("not_good_intervals"))
        .extracting(
            run -> run.path("time_ms").asLong(), run -> run.path("not_good_query_count").asLong())
        .containsExactly(tuple(11_000L, 200L), tuple(11_300L, 100L));
  }

  @Test
  void percentilesCoverOnlyTheTimeBeforeTheFault() {
    for (int index = 0; index < 1_000; index++) {
      timeline.recordDuration(
          Timeline.Distribution.QUERY_LATENCY, index * 5L, index < 995 ? 100 : 250);
      timeline.recordDuration(Timeline.Distribution.QUERY_LATENCY, FAULT_MILLIS, 1_000_000);
    }

    assertThat(createReport(4).path("query_p99_ms").asDouble()).isEqualTo(0.1);
    assertThat(createReport(4).path("query_p999_ms").asDouble()).isEqualTo(0.25);
  }

  @Test
  void summarizesASeriesAndItsFirstFault() {
    faults =
        List.of(
            createFault(1_000, 14_000), createFault(14_000, 27_000), createFault(27_000, 40_000));
    addToSlots(Counter.GOOD_QUERIES, new Interval(1_000, 1_900), -500);
    addToSlots(Counter.GOOD_QUERIES, new Interval(14_000, 14_400), -500);
    addToSlots(Counter.GOOD_QUERIES, new Interval(27_000, 28_500), -500);

    JsonNode series = createReport(4).at("/series/lose-machine");

    assertThat(series.path("recovery_seconds").asDouble()).isEqualTo(0.9);
    assertThat(series.path("max_recovery_seconds").asDouble()).isEqualTo(1.5);
    assertThat(series.path("first_recovery_seconds").asDouble()).isEqualTo(0.9);
    assertThat(series.path("fault_not_good_query_count").asLong()).isEqualTo(9_000);
    assertThat(series.path("max_fault_not_good_query_count").asLong()).isEqualTo(15_000);
  }

  @Test
  void countsTheRollbacksThatNoFaultJustifies() {
    addEvent(100, "attempt_started", 1);
    addEvent(5_000, "attempt_started", 2);
    addEvent(10_300, "attempt_started", 3);
    addEvent(10_900, "attempt_started", 4);

    assertThat(createReport(4).path("needless_rollbacks"))
        .extracting(rollback -> rollback.path("attempt").asLong())
        .containsExactly(2L, 4L);
  }

  @Test
  void phasesSpanTheEventsOfOneTypeDuringTheRecovery() {
    addToSlots(Counter.GOOD_QUERIES, new Interval(FAULT_MILLIS, 10_600), -500);
    for (long timeMillis : new long[] {9_000, 10_450, 10_350, 20_000}) {
      addEvent(timeMillis, "attempt_restored", 2);
    }

    assertThat(createReport(4).at("/faults/0/phases/attempt_restored"))
        .hasToString("{\"count\":2,\"first_ms\":350,\"last_ms\":450}");
  }

  @Test
  void aCheckpointThatCompletesAfterTheFaultIsPending() {
    addCheckpoint(1, 2_000);
    addCheckpoint(2, 9_100);
    addCheckpoint(3, 12_000);

    JsonNode fault = createReport(4).at("/faults/0");

    assertThat(fault.path("checkpoint_age_ms").asLong()).isEqualTo(8_000);
    assertThat(fault.path("pending_checkpoint_age_ms").asLong()).isEqualTo(900);
  }

  @Test
  void rejectsAnIncompleteSetOfRecords() {
    assertThatThrownBy(
            () ->
                MergedLoad.mergeRecords(
                    List.of(createRecord(0), createRecord(0)), Duration.ZERO, new Violations()))
        .hasMessageContaining("each of 2 load processes");
  }

  private static FaultRecord createFault(long startMillis, long endMillis) {
    return new FaultRecord("lose-machine", List.of(), new Interval(startMillis, endMillis), 1);
  }

  private void addEvent(long timeMillis, String type, long attempt) {
    events.add(
        parseJson(Event.class, Map.of("time_ms", timeMillis, "type", type, "attempt", attempt)));
  }

  private void addCheckpoint(long id, long triggerMillis) {
    checkpoints.add(
        parseJson(
            CheckpointStatus.class,
            Map.of(
                "id",
                id,
                "status",
                "COMPLETED",
                "trigger_time_ms",
                triggerMillis,
                "duration_ms",
                1_000)));
  }

  private static <T> T parseJson(Class<T> type, Map<String, Object> fields) {
    return Json.MAPPER
        .readerFor(type)
        .without(DeserializationFeature.FAIL_ON_NULL_FOR_PRIMITIVES)
        .readValue(Json.MAPPER.writeValueAsBytes(fields));
  }

  private void addToSlots(Counter counter, Interval interval, long value) {
    for (long timeMillis = interval.startMillis();
        timeMillis < interval.endMillis();
        timeMillis += Timeline.SLOT_MILLIS) {
      timeline.recordValue(counter, timeMillis, value);
    }
  }

  private LoadRecord createRecord(int index) {
    var record =
        new LoadRecord(
            new Workload(1, 10, 1, 0, 10_000, 1, Workload.Skew.NONE, null),
            new Shard(index, 2),
            MEASURED,
            new LoadRecord.Totals(5, 5, 0, 0),
            new Violations().getSummary(),
            List.of(),
            timeline.encodeSeconds());
    return Json.MAPPER.readValue(Json.MAPPER.writeValueAsBytes(record), LoadRecord.class);
  }

  private JsonNode createReport(int workerCount) {
    var violations = new Violations();
    var load =
        MergedLoad.mergeRecords(
            List.of(createRecord(0), createRecord(1)), Duration.ZERO, violations);
    var cluster =
        new ClusterRecord(
            List.of(new ClusterRecord.Sample(0, workerCount, 0, 0, 0, 0, 0, 0, true)),
            checkpoints,
            recoveries);
    return BenchReport.createReport(load, cluster, events, faults, violations.getSummary());
  }
}
