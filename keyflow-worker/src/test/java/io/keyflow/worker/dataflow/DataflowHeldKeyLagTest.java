package io.keyflow.worker.dataflow;

import static io.keyflow.worker.dataflow.CountingJob.countEvents;
import static io.keyflow.worker.dataflow.CountingJob.readEvents;
import static org.assertj.core.api.Assertions.assertThat;

import io.keyflow.api.EventStream;
import io.keyflow.api.Job;
import io.keyflow.api.Stage;
import io.keyflow.worker.dataflow.CountingJob.Event;
import io.keyflow.worker.shuffle.Progress;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Predicate;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The lag of the stages after a held key, across recoveries (Q3). */
class DataflowHeldKeyLagTest {
  private static final List<String> KEYS = TestCluster.KEYS;
  private final TestCluster cluster = new TestCluster(3, 1);
  private final LostCheckpoints checkpoints = new LostCheckpoints(cluster);

  @AfterEach
  void closeCluster() {
    cluster.close();
  }

  @Test
  void reportsTheLagBehindAHeldKeyAfterAFallback() {
    startJob(
        job ->
            countEvents(
                "second", forwardEvents(readEvents(job), event -> event.time() < 0), Event::key));
    cluster.source.appendRecord(1, new Event(KEYS.getFirst(), "", -1).toJson());
    checkpoints.replicateCheckpoints(8);
    assertThat(computeMaxLagMillis(1)).as("lag_ms before the fallback").isBetween(2000L, 60_000L);

    checkpoints.startFallback();
    checkpoints.waitForCatchUpMarkers();
    checkpoints.replicateCheckpoints(8);

    assertThat(computeMaxLagMillis(1)).isGreaterThanOrEqualTo(2000);
    assertThat(computeMaxLagMillis(1)).as("lag_ms after the fallback").isLessThan(60_000);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void reportsTheLagBehindARestoredHeldKeyBeforeAnyProgress(boolean hasSnapshotTimes) {
    startJob(job -> countEvents("second", forwardEvents(readEvents(job), _ -> true), Event::key));
    cluster.source.appendRecord(1, new Event(KEYS.getFirst(), "", 0).toJson());
    checkpoints.replicateCheckpoints(80);
    checkpoints.saveCheckpoint();
    if (!hasSnapshotTimes) {
      cluster.saved.clearSnapshotTimes();
    }

    cluster.members.getLast().setKeyedTasksPaused(true);
    cluster.startAttempt(cluster.members);
    cluster.advanceMillis(1000);

    TestWorker worker = cluster.members.getFirst();
    long nowNanos = worker.environment.getClock().getElapsedNanos();
    for (int taskIndex = 0; taskIndex < TestWorker.TASK_COUNT; taskIndex++) {
      long readUpToNanos = worker.dataflow.getJob().getReadUpToNanos(1, taskIndex);
      assertThat(readUpToNanos).isNotEqualTo(Progress.UNKNOWN_TIME);
      assertThat(Progress.computeLagMillis(readUpToNanos, nowNanos))
          .isBetween(20_000L, hasSnapshotTimes ? 60_000L : Long.MAX_VALUE);
    }
    assertThat(worker.dataflow.getLagMillis())
        .as("the worker's reported lag")
        .isBetween(hasSnapshotTimes ? 20_000L : 0L, 60_000L);
    cluster.members.getLast().setKeyedTasksPaused(false);
  }

  @Test
  void reportsTheLagOfAHeldEventThatTheNextStageHoldsAfterARecovery() {
    assertLagOfEventHeldAgain(() -> {});
  }

  @Test
  void reportsTheLagOfAHeldEventThatTheNextStageHoldsAfterAnUpgrade() {
    assertLagOfEventHeldAgain(() -> cluster.saved.clearSnapshotTimes());
  }

  /**
   * The event is older than the restored checkpoint, and reaches the second stage before any
   * progress.
   */
  private void assertLagOfEventHeldAgain(Runnable checkpointEditor) {
    var isFirstStageFailing = new AtomicBoolean(true);
    startJob(
        job ->
            countEvents(
                "third",
                forwardEvents(readEvents(job), _ -> isFirstStageFailing.get())
                    .keyBy(Event.class, Event::key)
                    .<Event>process(
                        "second",
                        (_, _) -> {
                          throw new IllegalStateException("invalid event");
                        }),
                Event::key));
    cluster.source.appendRecord(1, new Event(KEYS.getFirst(), "", 0).toJson());
    checkpoints.replicateCheckpoints(80);
    checkpoints.saveCheckpoint();
    checkpointEditor.run();

    isFirstStageFailing.set(false);
    cluster.startAttempt(cluster.members);
    checkpoints.waitForCatchUpMarkers();
    checkpoints.replicateCheckpoints(8);

    assertThat(computeMaxLagMillis(1)).isLessThan(1000);
    assertThat(computeMaxLagMillis(2)).as("lag_ms of the third stage").isBetween(20_000L, 60_000L);
  }

  private static Stage<Event> forwardEvents(EventStream<Event> events, Predicate<Event> isFailing) {
    return events
        .keyBy(Event.class, Event::key)
        .process(
            "first",
            (event, context) -> {
              if (isFailing.test(event)) {
                throw new IllegalStateException("unreachable");
              }

              context.emit(event);
            });
  }

  @Test
  void reportsTheLagOfALaterStageAfterAnUpgradeWhileNoSourceReports() {
    startJob(job -> countEvents("second", forwardEvents(readEvents(job), _ -> true), Event::key));
    cluster.source.appendRecord(1, new Event(KEYS.getFirst(), "", 0).toJson());
    checkpoints.replicateCheckpoints(80);
    checkpoints.saveCheckpoint();
    cluster.saved.clearSnapshotTimes();

    cluster.members.getLast().setSourceTasksPaused(true);
    cluster.startAttempt(cluster.members);
    cluster.advanceMillis(1000);

    assertThat(computeMaxLagMillis(1)).isBetween(20_000L, 60_000L);
    cluster.members.getLast().setSourceTasksPaused(false);
  }

  private long computeMaxLagMillis(int stageIndex) {
    long maxLagMillis = 0;
    for (TestWorker worker : cluster.members) {
      long nowNanos = worker.environment.getClock().getElapsedNanos();
      for (int taskIndex = 0; taskIndex < TestWorker.TASK_COUNT; taskIndex++) {
        long readUpToNanos = worker.dataflow.getJob().getReadUpToNanos(stageIndex, taskIndex);
        assertThat(readUpToNanos).isNotEqualTo(Progress.UNKNOWN_TIME);
        maxLagMillis = Math.max(maxLagMillis, Progress.computeLagMillis(readUpToNanos, nowNanos));
      }
    }
    return maxLagMillis;
  }

  private void startJob(Job job) {
    cluster.startJob(job, 2, Map.of());
    cluster.advanceMillis(1000);
    checkpoints.saveCheckpoint();
  }
}
