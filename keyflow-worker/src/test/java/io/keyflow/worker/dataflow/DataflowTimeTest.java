package io.keyflow.worker.dataflow;

import static io.keyflow.worker.dataflow.CountingJob.countEvents;
import static io.keyflow.worker.dataflow.CountingJob.readEvents;
import static org.assertj.core.api.Assertions.assertThat;

import io.keyflow.api.Job;
import io.keyflow.api.JobBuilder;
import io.keyflow.api.Stage;
import io.keyflow.api.function.KeyedContext;
import io.keyflow.api.function.KeyedFunction;
import io.keyflow.api.time.EventTime;
import io.keyflow.api.time.LatePolicy;
import io.keyflow.api.time.TimeDomain;
import io.keyflow.worker.dataflow.CountingJob.Event;
import java.io.IOException;
import java.time.Duration;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.ValueSource;

/** Watermarks and timers (K7), for each topology. */
@ParameterizedClass
@ValueSource(strings = {"mesh", "two-hop", "gateway"})
record DataflowTimeTest(String exchange) {
  private static final String KEY = TestCluster.KEYS.get(0);
  private static final String OTHER_KEY = TestCluster.KEYS.get(1);
  private static final EventTime<Event> EVENT_TIME =
      EventTime.of(Event::time, Duration.ofMillis(100));

  /** Stage 0 sets a timer at each event's time, and stage 1 counts the timers that are not late. */
  private record TimerJob(TimeDomain domain, EventTime<Event> eventTime)
      implements Job, KeyedFunction<Event, Event> {
    TimerJob(TimeDomain domain) {
      this(domain, EVENT_TIME);
    }

    @Override
    public void define(JobBuilder job) {
      Stage<Event> timers =
          readEvents(job)
              .withEventTime(eventTime)
              .keyBy(Event.class, Event::key)
              .process("timers", this);
      countEvents("fired", timers, Event::key).withLatePolicy(LatePolicy.DROP);
    }

    @Override
    public void processEvent(Event event, KeyedContext<Event> context) {
      context.registerTimer(domain, event.time());
    }

    @Override
    public void onTimer(TimeDomain timerDomain, long timestamp, KeyedContext<Event> context) {
      context.emit(new Event(context.getKey(), "", timestamp));
    }
  }

  @Test
  void firesATimerOnlyWhenEveryActivePartitionHasPassedItsDisorderBound() {
    try (TestCluster cluster = startCluster(new TimerJob(TimeDomain.EVENT_TIME))) {
      appendEvent(cluster, 0, KEY, 1000);
      appendEvent(cluster, 0, OTHER_KEY, 5000);
      appendEvent(cluster, 1, OTHER_KEY, 1100);
      cluster.advanceMillis(1000);
      assertThat(cluster.readCount(1, KEY)).isZero();

      appendEvent(cluster, 1, OTHER_KEY, 1101);
      cluster.advanceMillis(1000);
      assertThat(cluster.readCount(1, KEY)).isEqualTo(1);
    }
  }

  @Test
  void ignoresAPartitionAfterItsIdleTimeout() {
    try (TestCluster cluster = startCluster(new TimerJob(TimeDomain.EVENT_TIME))) {
      appendEvent(cluster, 0, KEY, 1000);
      appendEvent(cluster, 0, OTHER_KEY, 5000);
      cluster.advanceMillis(9000);
      assertThat(cluster.sumCounts(1)).isZero();

      cluster.advanceMillis(3000);
      assertThat(cluster.readCount(1, KEY)).isEqualTo(1);
      assertThat(cluster.readCount(1, OTHER_KEY)).isZero();
    }
  }

  @Test
  void advancesWithTheClockOnlyWhileEveryPartitionIsConfirmedIdle() {
    try (TestCluster cluster =
        startCluster(new TimerJob(TimeDomain.EVENT_TIME, EVENT_TIME.withIdleAdvance()))) {
      cluster.advanceMillis(15_000);
      assertThat(readWatermarkSeconds(cluster)).as("before the first event").isNaN();

      appendEvent(cluster, 0, KEY, 1000);
      cluster.source.stallSplit(1);
      cluster.advanceMillis(30_000);
      assertThat(cluster.sumCounts(1)).isZero();

      cluster.source.resumeSplit(1);
      cluster.advanceMillis(3000);
      assertThat(cluster.readCount(1, KEY)).isEqualTo(1);
      assertThat(cluster.events.getWallMillis() / 1e3 - readWatermarkSeconds(cluster))
          .isBetween(0.1, 3.0);
    }
  }

  private static double readWatermarkSeconds(TestCluster cluster) {
    return cluster
        .workers
        .getFirst()
        .collectMeters()
        .get("keyflow.stage.watermark.seconds")
        .tag("stage", "timers")
        .gauge()
        .value();
  }

  @Test
  void deliversTimerOutputBeforeTheWatermarkUnderBackpressure() {
    try (TestCluster cluster = startCluster(new TimerJob(TimeDomain.EVENT_TIME))) {
      for (int index = 0; index < 5000; index++) {
        appendEvent(
            cluster, index % 2, TestCluster.KEYS.get(index % TestCluster.KEYS.size()), index);
      }
      appendEvent(cluster, 0, KEY, 9000);
      appendEvent(cluster, 1, KEY, 9000);
      cluster.advanceMillis(9000);

      assertThat(cluster.sumCounts(1)).isEqualTo(5000);
    }
  }

  @Test
  void restoresWatermarksFromTheCheckpoint() {
    try (TestCluster cluster = startCluster(new TimerJob(TimeDomain.EVENT_TIME))) {
      appendEvent(cluster, 0, KEY, 9000);
      appendEvent(cluster, 1, KEY, 2000);
      cluster.advanceMillis(1000);
      cluster.takeCheckpoint();
      cluster.source.setFailure(new IOException("no broker"));
      cluster.startAttempt(cluster.workers.reversed());
      cluster.takeCheckpoint();
      assertThat(cluster.saved.getClocks("fired").getEventTimeMillis()).isEqualTo(1899);

      cluster.source.setFailure(null);
      appendEvent(cluster, 1, KEY, 3000);
      cluster.advanceMillis(1000);
      cluster.takeCheckpoint();
      assertThat(cluster.saved.getClocks("fired").getEventTimeMillis()).isEqualTo(2899);
    }
  }

  @Test
  void firesAProcessingTimeTimerWithoutFurtherInput() {
    try (TestCluster cluster = startCluster(new TimerJob(TimeDomain.PROCESSING_TIME))) {
      appendEvent(cluster, 0, KEY, cluster.events.getWallMillis() + 3000);
      cluster.advanceMillis(2990);
      assertThat(cluster.readCount(1, KEY)).isZero();

      cluster.advanceMillis(50);
      assertThat(cluster.readCount(1, KEY)).isEqualTo(1);
    }
  }

  @Test
  void makesNoEventLateWhenABurstReachesSeveralIdlePartitions() {
    try (TestCluster cluster = startCluster(DataflowTimeTest::definePunctualCounter)) {
      appendEvent(cluster, 0, KEY, 1000);
      appendEvent(cluster, 1, KEY, 1000);
      cluster.advanceMillis(15_000);

      cluster.source.stallSplit(1);
      for (int index = 0; index < 1000; index++) {
        appendEvent(cluster, index % 2, KEY, 1000 + 100L * index);
      }
      cluster.advanceMillis(5000);
      cluster.source.resumeSplit(1);
      cluster.advanceMillis(3000);
      cluster.takeCheckpoint();

      assertThat(cluster.readCount(0, KEY)).isEqualTo(1002);
      assertThat(cluster.saved.getClocks("first").getEventTimeMillis()).isEqualTo(100_699);
    }
  }

  @Test
  void makesNoEventLateInABacklogWithEventTimesThatAreAhead() {
    try (TestCluster cluster = startCluster(DataflowTimeTest::definePunctualCounter)) {
      // Most of the backlog is decoded in parallel.
      for (int index = 0; index < 30_000; index++) {
        appendEvent(cluster, index % 2, KEY, 1000 + 10L * index);
        if (index % 5000 < 2) {
          appendEvent(cluster, index % 2, OTHER_KEY, cluster.events.getWallMillis());
        }
      }
      cluster.waitUntil(() -> cluster.readCount(0, KEY) >= 30_000);
      cluster.advanceMillis(15_000); // Both splits become idle.
      cluster.takeCheckpoint();

      assertThat(cluster.readCount(0, KEY)).isEqualTo(30_000);
      assertThat(cluster.saved.getClocks("first").getEventTimeMillis()).isEqualTo(300_889);
    }
  }

  @Test
  void firesATimerAfterAJumpThatPrecedesTheRestoredCheckpoint() {
    try (TestCluster cluster = startCluster(new TimerJob(TimeDomain.EVENT_TIME))) {
      appendEvent(cluster, 0, KEY, 1000);
      cluster.advanceMillis(2000);
      appendEvent(cluster, 0, OTHER_KEY, 500_000);
      cluster.advanceMillis(50);
      cluster.takeCheckpoint();
      cluster.startAttempt(cluster.workers.reversed());

      cluster.advanceMillis(12_000);

      assertThat(cluster.readCount(1, KEY)).isEqualTo(1);
    }
  }

  @Test
  void ignoresAnIdlePartitionAlthoughEveryAttemptIsShorterThanTheIdleTimeout() {
    try (TestCluster cluster = startCluster(new TimerJob(TimeDomain.EVENT_TIME))) {
      appendEvent(cluster, 0, KEY, 1000);
      for (int round = 0; round < 4; round++) {
        cluster.startAttempt(cluster.members.reversed());
        appendEvent(cluster, 0, OTHER_KEY, 5000);
        cluster.advanceMillis(4000);
        cluster.takeCheckpoint();
      }

      assertThat(cluster.readCount(1, KEY)).isEqualTo(1);
    }
  }

  @Test
  void waitsForAPartitionThatWasIdleInTheCheckpointUntilItIsFoundEmptyAgain() {
    try (TestCluster cluster = startCluster(DataflowTimeTest::definePunctualCounter)) {
      appendEvent(cluster, 0, KEY, 1000);
      cluster.advanceMillis(15_000);
      cluster.takeCheckpoint();
      cluster.source.stallSplit(1);
      cluster.advanceMillis(100);
      cluster.startAttempt(cluster.members.reversed());

      appendEvent(cluster, 1, KEY, 2000);
      appendEvent(cluster, 0, KEY, 9000);
      cluster.advanceMillis(5000);
      cluster.source.resumeSplit(1);
      cluster.advanceMillis(1000);

      assertThat(cluster.readCount(0, KEY)).isEqualTo(3);
    }
  }

  private static void definePunctualCounter(JobBuilder job) {
    countEvents(
            "first",
            readEvents(job).withEventTime(EventTime.of(Event::time, Duration.ofMillis(100))),
            Event::key)
        .withLatePolicy(LatePolicy.DROP);
  }

  private TestCluster startCluster(Job job) {
    return new TestCluster(2, 1)
        .startJob(
            job,
            5,
            Map.of(
                "shuffle.exchange",
                exchange,
                "shuffle.buffer-size",
                "4KiB",
                "source.time-jump-delay",
                "500ms"));
  }

  private static void appendEvent(TestCluster cluster, int partition, String key, long time) {
    cluster.source.appendRecord(partition, new Event(key, "", time).toJson());
  }
}
