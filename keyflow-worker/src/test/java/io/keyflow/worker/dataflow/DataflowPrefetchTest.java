package io.keyflow.worker.dataflow;

import static io.keyflow.worker.dataflow.CountingJob.appendEvents;
import static org.assertj.core.api.Assertions.assertThat;

import io.keyflow.api.JobBuilder;
import io.keyflow.protocol.control.Assignment;
import io.keyflow.testsupport.connector.SimulatedSource;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The first of two workers prepares for the loss of the second, which reads split 1. */
class DataflowPrefetchTest {
  private final TestCluster cluster = new TestCluster(2, 1).startJob(this::defineJob, 2, Map.of());
  private final List<TestWorker> survivors = cluster.workers.subList(0, 1);
  private int decodedEventCount;
  private boolean isSlow;

  @BeforeEach
  void processEventsAroundACheckpoint() {
    processEvents(100);
    cluster.takeCheckpoint();
    processEvents(200);
  }

  @AfterEach
  void closeCluster() {
    cluster.close();
  }

  @Test
  void theAttemptDecodesNothingWhileAnIdleTaskFollowsTheSplit() {
    prepareAttempt();
    appendEvents(cluster, 50);
    cluster.advanceMillis(200);
    decodedEventCount = 0;

    assertRecoveredCount(350);

    assertThat(decodedEventCount).isZero();
  }

  @Test
  void theAttemptDecodesOnlyTheEventsThatFollowThePrefetch() {
    prepareAttempt();
    cluster.advanceMillis(1000);
    assertThat(cluster.sumCounts(0)).isEqualTo(300);
    cluster.source.appendRecord(
        1, new CountingJob.Event(TestCluster.KEYS.getFirst(), "", 0).toJson());
    cluster.waitUntil(() -> cluster.sumCounts(0) == 301);
    decodedEventCount = 0;

    assertRecoveredCount(301);
    assertThat(decodedEventCount).isEqualTo(1);
    assertRecoveredCount(301);
    assertThat(decodedEventCount).isEqualTo(1);
  }

  @Test
  void aPreviewWithoutAnAttemptChangesNoResult() {
    appendEvents(cluster, 200);
    prepareAttempt();
    cluster.advanceMillis(1000);
    assertThat(cluster.sumCounts(0)).isEqualTo(500);
    cluster.takeCheckpoint();
    processEvents(100);

    assertRecoveredCount(600);
  }

  @ParameterizedTest
  @ValueSource(strings = {"malformed", SimulatedSource.UNDELIVERABLE_CONTENT})
  void theAttemptRejectsABadRecordThatThePrefetchHasRead(String content) {
    cluster.source.appendRecord(1, content);
    processEvents(100);
    prepareAttempt();
    assertThat(countRejectedRecords()).isZero();

    assertRecoveredCount(400);
    assertThat(countRejectedRecords()).isEqualTo(1);
  }

  @Test
  void anUnreadableSplitStopsTheTasksOwnOnlyBriefly() {
    cluster.source.stallSplit(1);
    prepareAttempt();
    cluster.source.appendRecord(
        0, new CountingJob.Event(TestCluster.KEYS.getFirst(), "", 0).toJson());
    cluster.advanceMillis(300);

    assertThat(cluster.sumCounts(0)).isEqualTo(301);
  }

  /** The pause ends with the replay, a barrier or its timeout. */
  @ParameterizedTest
  @ValueSource(strings = {"attempt", "barrier", "timeout"})
  void aBusyWorkerPausesItsOwnInput(String cause) {
    Dataflow dataflow = survivors.getFirst().dataflow;
    var _ = dataflow.sampleStatistics();
    isSlow = true;
    processEvents(20);
    var _ = dataflow.sampleStatistics();
    isSlow = false;
    prepareAttempt();
    cluster.source.appendRecord(
        0, new CountingJob.Event(TestCluster.KEYS.getFirst(), "", 0).toJson());
    cluster.advanceMillis(40);
    assertThat(cluster.sumCounts(0)).isEqualTo(320);

    switch (cause) {
      case "attempt" -> cluster.startAttempt(survivors);
      case "barrier" -> cluster.triggerCheckpoint(cluster.workers);
      default -> cluster.advanceMillis(110);
    }
    cluster.advanceMillis(80);

    assertThat(cluster.sumCounts(0)).isEqualTo(321);
  }

  private void defineJob(JobBuilder job) {
    CountingJob.countEvents(
            "first",
            CountingJob.readEvents(job).filter(_ -> ++decodedEventCount > 0),
            CountingJob.Event::key)
        .filter(this::spendTimeIfSlow)
        .writeJson("output", CountingJob.Event.class, CountingJob.Event::key);
  }

  private boolean spendTimeIfSlow(CountingJob.Event event) {
    if (isSlow) {
      survivors.getFirst().environment.getClock().addTaskCost(Duration.ofMillis(5));
    }
    return false;
  }

  private void processEvents(int eventCount) {
    long expectedCount = cluster.sumCounts(0) + eventCount;
    appendEvents(cluster, eventCount);
    cluster.waitUntil(() -> cluster.sumCounts(0) == expectedCount);
  }

  private void prepareAttempt() {
    cluster.members = survivors;
    Assignment assignment = cluster.createAssignment();
    cluster.members = cluster.workers;
    survivors
        .getFirst()
        .dataflow
        .prepareAttempt(
            assignment,
            cluster.saved.getInput(assignment.getWorkers(0).getSplitsList()).getSplitsList());
    cluster.advanceMillis(200);
  }

  private void assertRecoveredCount(long expectedCount) {
    cluster.startAttempt(survivors);
    cluster.waitUntilCaughtUp();
    assertThat(cluster.sumCounts(0)).isEqualTo(expectedCount);
  }

  private long countRejectedRecords() {
    return survivors.getFirst().dataflow.sampleStatistics().getRejectedRecordCount();
  }
}
