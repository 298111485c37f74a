package io.keyflow.worker.dataflow;

import static org.assertj.core.api.Assertions.assertThat;

import io.keyflow.api.JobBuilder;
import io.keyflow.api.Stage;
import io.keyflow.api.time.TimeDomain;
import io.keyflow.worker.dataflow.CountingJob.Event;
import io.keyflow.worker.memory.MemoryLimits;
import java.io.IOException;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What a recovery waits for, and what it reads meanwhile (R2). */
class DataflowCatchUpTest {
  private static final int CATCH_UP_OFFSET = 100;
  private static final int SPLIT_EVENT_COUNT = 1000;

  /** With 12 splits, the unreadable one shares its task with two others. */
  @ParameterizedTest
  @ValueSource(ints = {4, 12})
  void leavesTheRemainingMemoryToASplitThatStillReplays(int splitCount) {
    try (var cluster = new TestCluster(splitCount, 1).startJob(new CountingJob(), 2, Map.of())) {
      cluster.takeCheckpoint();
      cluster.saved.setCatchUpOffset(CATCH_UP_OFFSET);
      cluster.workers.forEach(
          worker -> worker.memory.limits = new MemoryLimits(Long.MAX_VALUE, 1 << 20, "the cgroup"));
      cluster.source.stallSplit(0);
      cluster.startAttempt(cluster.workers);
      for (int index = 0; index < splitCount * SPLIT_EVENT_COUNT; index++) {
        appendEvent(cluster, index % splitCount);
      }

      cluster.advanceMillis(10_000);
      cluster.takeCheckpoint();

      assertThat(cluster.sumCounts(0))
          .isEqualTo(cluster.saved.sumOffsets())
          .isBetween((splitCount - 1L) * CATCH_UP_OFFSET, 2L * splitCount * CATCH_UP_OFFSET);
      cluster.source.resumeSplit(0);
      cluster.waitUntilCaughtUp();
      assertThat(cluster.sumCounts(0)).isEqualTo((long) splitCount * SPLIT_EVENT_COUNT);
    }
  }

  /** The reader delivers the whole backlog of one split before the next split's records. */
  @Test
  void replaysASplitBeforeTheSlowBacklogOfAnother() {
    int splitCount = 12;
    try (var cluster = new TestCluster(splitCount, 1)) {
      cluster.source.setPollSize(SPLIT_EVENT_COUNT, /* endsPollsOnRequest= */ true);
      cluster.startJob(job -> defineSlowJob(job, cluster), 1, Map.of());
      cluster.takeCheckpoint();
      cluster.saved.setCatchUpOffset(1);
      cluster.startAttempt(cluster.workers);
      for (int index = 0; index < splitCount + SPLIT_EVENT_COUNT; index++) {
        appendEvent(cluster, index < splitCount ? index : 0);
      }

      cluster.waitUntil(() -> cluster.workers.getFirst().caughtUpAttempt == cluster.attempt);

      assertThat(cluster.sumCounts(0)).isLessThan(SPLIT_EVENT_COUNT / 2);
      cluster.waitUntilCaughtUp();
      cluster.takeCheckpoint();
      assertThat(cluster.sumCounts(0)).isEqualTo(splitCount + SPLIT_EVENT_COUNT);
    }
  }

  @Test
  void waitsForASplitThatReportsAnEndBeforeItsCatchUpOffset() {
    try (var cluster = new TestCluster(1, 1).startJob(new CountingJob(), 1, Map.of())) {
      cluster.takeCheckpoint();
      cluster.saved.setCatchUpOffset(1);
      cluster.startAttempt(cluster.workers);

      cluster.advanceMillis(5000);

      assertThat(cluster.workers.getFirst().caughtUpAttempt).isLessThan(cluster.attempt);
      appendEvent(cluster, 0);
      cluster.waitUntilCaughtUp();
    }
  }

  /** R4. */
  @Test
  void finishesTheReplayOfItsOwnSplitsWithoutTheSource() {
    try (var cluster = createClusterWithUnreachableSource(Map.of())) {
      for (int count = 0; count < 2; count++) {
        cluster.startAttempt(cluster.workers);

        cluster.waitUntil(() -> isReplayed(cluster));

        assertThat(cluster.sumCounts(0)).isEqualTo(SPLIT_EVENT_COUNT);
        assertThat(cluster.workers)
            .allMatch(worker -> worker.dataflow.sampleCatchUp().lagMillis() < 700);
      }
    }
  }

  /** R4. */
  @ParameterizedTest
  @ValueSource(
      strings = {"moved split", "missed attempt", "no replay buffer", "no serving while behind"})
  void finishesOtherReplaysOnlyWithTheSource(String cause) {
    try (var cluster =
        createClusterWithUnreachableSource(
            switch (cause) {
              case "no replay buffer" -> Map.of("source.replay-buffer-size", "0B");
              case "no serving while behind" -> Map.of("source.serve-while-behind", "false");
              default -> Map.of();
            })) {
      cluster.attempt += cause.equals("missed attempt") ? 1 : 0;
      for (int count = 0; count < 2; count++) {
        cluster.startAttempt(cluster.workers.subList(0, cause.equals("moved split") ? 1 : 2));

        cluster.advanceMillis(500);

        assertThat(cluster.members)
            .noneMatch(worker -> worker.dataflow.sampleCatchUp().isReplayed());
      }
      cluster.source.setFailure(null);
      cluster.waitUntil(() -> isReplayed(cluster));
      assertThat(cluster.sumCounts(0)).isEqualTo(SPLIT_EVENT_COUNT);
    }
  }

  /** R4. Another worker may have answered for the key in an attempt that this one has missed. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void trustsAnUnchangedKeyOnlyInTheNextAttempt(boolean missesAttempt) {
    try (var cluster = new TestCluster(1, 1).startJob(new CountingJob(), 1, Map.of())) {
      cluster.waitUntil(() -> isReplayed(cluster));
      cluster.takeCheckpoint();
      TestWorker worker = cluster.workers.getFirst();
      worker.setSourceTasksPaused(true);
      cluster.attempt += missesAttempt ? 1 : 0;

      cluster.startAttempt(cluster.workers);
      cluster.advanceMillis(100);

      assertThat(worker.isRolledBack(TestCluster.KEYS.getFirst())).isEqualTo(missesAttempt);
    }
  }

  @Test
  void doesNotWaitForAnEventThatAnEarlierStageHolds() {
    try (var cluster =
        new TestCluster(1, 1).startJob(DataflowCatchUpTest::defineFailingJob, 2, Map.of())) {
      appendEvent(cluster, 0);
      cluster.advanceMillis(5000);
      cluster.takeCheckpoint();
      cluster.source.setFailure(new IOException("injected outage"));
      cluster.startAttempt(cluster.workers);
      cluster.advanceMillis(500);
      cluster.takeCheckpoint();
      assertThat(cluster.workers)
          .allMatch(worker -> worker.dataflow.sampleCatchUp().lagMillis() > 700);

      cluster.source.setFailure(null);
      cluster.advanceMillis(500);
      cluster.takeCheckpoint();

      for (TestWorker worker : cluster.workers) {
        assertThat(worker.dataflow.sampleCatchUp().lagMillis()).isLessThan(700);
        assertThat(worker.dataflow.getLagMillis()).isGreaterThan(5000);
      }
    }
  }

  /** The overdue timer keeps the second stage from finishing its replay. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void doesNotWaitForATimerBehindAHeldEvent(boolean isHeldInRecovery) {
    try (var cluster = new TestCluster(1, 1)) {
      cluster.startJob(
          DataflowCatchUpTest::defineTimerJob, 2, Map.of("source.serve-while-behind", "false"));
      String key = TestCluster.KEYS.getLast();
      long timerMillis = cluster.events.getWallMillis() + 3000;
      cluster.source.appendRecord(0, new Event(key, key, timerMillis).toJson());
      cluster.advanceMillis(500);
      cluster.takeCheckpoint();
      appendEvent(cluster, 0);
      cluster.advanceMillis(5000);
      if (!isHeldInRecovery) {
        cluster.takeCheckpoint();
      }

      cluster.startAttempt(cluster.workers.reversed());
      cluster.advanceMillis(1000);
      cluster.takeCheckpoint();

      for (TestWorker worker : cluster.workers) {
        assertThat(worker.dataflow.sampleCatchUp().isReplayed()).isFalse();
        assertThat(worker.dataflow.sampleCatchUp().lagMillis()).isLessThan(700);
      }
    }
  }

  /** The first stage fails for the time 0, and the second has a timer at each event's time. */
  private static void defineTimerJob(JobBuilder job) {
    Stage<Event> timers =
        CountingJob.readEvents(job)
            .keyBy(Event.class, Event::key)
            .<Event>process(
                "first",
                (event, context) -> {
                  if (event.time() == 0) {
                    throw new IllegalStateException("injected failure");
                  }
                  context.emit(event);
                })
            .keyBy(Event.class, Event::key)
            .process(
                "timers",
                (event, context) ->
                    context.registerTimer(TimeDomain.PROCESSING_TIME, event.time()));
    CountingJob.countEvents("third", timers, Event::second);
  }

  /** Returns two workers that have applied events since their checkpoint. */
  private static TestCluster createClusterWithUnreachableSource(Map<String, String> settings) {
    var cluster = new TestCluster(2, 1).startJob(new CountingJob(), 2, settings);
    cluster.waitUntilCaughtUp();
    cluster.takeCheckpoint();
    CountingJob.appendEvents(cluster, SPLIT_EVENT_COUNT);
    cluster.waitUntil(() -> cluster.sumCounts(0) == SPLIT_EVENT_COUNT);
    cluster.source.setFailure(new IOException("injected outage"));
    return cluster;
  }

  private static boolean isReplayed(TestCluster cluster) {
    return cluster.members.stream()
        .allMatch(
            worker ->
                worker.caughtUpAttempt == cluster.attempt
                    && worker.dataflow.sampleCatchUp().isReplayed());
  }

  private static void defineSlowJob(JobBuilder job, TestCluster cluster) {
    CountingJob.countEvents(
        "first",
        CountingJob.readEvents(job)
            .map(
                event -> {
                  cluster.advanceMillis(10);
                  return event;
                }),
        Event::key);
  }

  private static void defineFailingJob(JobBuilder job) {
    Stage<Event> first =
        CountingJob.readEvents(job)
            .keyBy(Event.class, Event::key)
            .process(
                "first",
                (_, _) -> {
                  throw new IllegalStateException("injected failure");
                });
    CountingJob.countEvents("second", first, Event::second);
  }

  private static void appendEvent(TestCluster cluster, int split) {
    String key = TestCluster.KEYS.getFirst();
    cluster.source.appendRecord(split, new Event(key, key, 0).toJson());
  }
}
