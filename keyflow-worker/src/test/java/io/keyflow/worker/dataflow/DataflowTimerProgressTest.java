package io.keyflow.worker.dataflow;

import static io.keyflow.worker.dataflow.CountingJob.COUNT;
import static io.keyflow.worker.dataflow.CountingJob.countEvents;
import static io.keyflow.worker.dataflow.CountingJob.readEvents;
import static org.assertj.core.api.Assertions.assertThat;

import io.keyflow.api.JobBuilder;
import io.keyflow.api.function.KeyedContext;
import io.keyflow.api.function.KeyedFunction;
import io.keyflow.api.time.TimeDomain;
import io.keyflow.worker.dataflow.CountingJob.Event;
import io.keyflow.worker.memory.MemoryLimits;
import java.time.Duration;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** Timers, retries, events and barriers do not stop each other. */
class DataflowTimerProgressTest {
  private static final String KEY = TestCluster.KEYS.get(0);
  private static final String OTHER_KEY = TestCluster.KEYS.get(1);

  /**
   * Counts an event, and removes the count at its time. A negative time starts an endless series of
   * timers.
   */
  private record TimedCounter() implements KeyedFunction<Event, Event> {
    @Override
    public void processEvent(Event event, KeyedContext<Event> context) {
      context.get(COUNT).set(1L);
      context.registerTimer(TimeDomain.PROCESSING_TIME, event.time());
    }

    @Override
    public void onTimer(TimeDomain domain, long timestamp, KeyedContext<Event> context) {
      context.get(COUNT).clear();
      if (timestamp < 0) {
        context.emit(new Event(context.getKey(), "x".repeat(1000), 0));
        context.registerTimer(domain, timestamp + 1);
      }
    }
  }

  private final TestCluster cluster = new TestCluster(1, 1);
  private boolean isFailing = true;

  @AfterEach
  void closeCluster() {
    cluster.close();
  }

  @Test
  void processesEventsAndBarriersWhileTimersAreAlwaysDue() {
    cluster.startJob(
        DataflowTimerProgressTest::defineTimedJob, 2, Map.of("shuffle.buffer-size", "4KiB"));
    appendEvent(KEY, "", Long.MIN_VALUE / 2);
    cluster.advanceMillis(200);
    appendEvent(KEY, "", Long.MAX_VALUE);
    TestCluster.KEYS.forEach(key -> appendEvent(key, "", Long.MAX_VALUE));
    long checkpointId = cluster.triggerCheckpoint(cluster.members);
    cluster.advanceMillis(2000);

    assertThat(cluster.sumCounts(0)).isGreaterThanOrEqualTo(TestCluster.KEYS.size() - 1);
    assertThat(cluster.members).allMatch(worker -> worker.snapshots.containsKey(checkpointId));
  }

  /** T1. A correction of the cluster time is no progress of the input. */
  @Test
  void firesNoTimerWhenTheClusterTimeAdvancesOverAStalledSplit() {
    cluster.startJob(DataflowTimerProgressTest::defineTimedJob, 1, Map.of());
    appendEvent(KEY, "", cluster.events.getWallMillis() + 2000);
    cluster.waitUntil(() -> cluster.readCount(0, KEY) == 1);
    cluster.source.stallSplit(0);
    cluster.advanceMillis(5000);
    assertThat(cluster.readCount(0, KEY)).isOne();

    cluster.workers.getFirst().environment.getClock().setWallOffset(Duration.ofSeconds(3));
    cluster.advanceMillis(2000);

    assertThat(cluster.readCount(0, KEY)).isOne();
    cluster.source.resumeSplit(0);
    cluster.waitUntil(() -> cluster.readCount(0, KEY) == 0);
  }

  @Test
  void firesTheFirstStagesTimersWhileMemoryIsFull() {
    cluster.startJob(DataflowTimerProgressTest::defineTimedJob, 1, Map.of());
    appendEvent(KEY, "", cluster.events.getWallMillis() + 5000);
    cluster.waitUntil(() -> cluster.readCount(0, KEY) == 1);
    cluster.workers.getFirst().memory.limits = new MemoryLimits(Long.MAX_VALUE, 1, "the cgroup");
    cluster.workers.getFirst().dataflow.sampleStatistics(); // It measures the state.

    cluster.advanceMillis(3000);
    assertThat(cluster.workers.getFirst().dataflow.getWaitConditions(false))
        .asString()
        .contains("MEMORY_FULL");
    cluster.advanceMillis(3000);

    assertThat(cluster.readCount(0, KEY)).isZero();
  }

  @Test
  void retriesInTheFirstStageWhileTheSecondIsAtItsHeldLimit() {
    cluster.startJob(
        job ->
            countEvents("first", readEvents(job), Event::key)
                .map(this::failForOtherKey)
                .keyBy(Event.class, Event::key)
                .process(
                    "second",
                    (_, _) -> {
                      throw new IllegalStateException("a bug");
                    }),
        1,
        Map.of("worker.held-events-size", "1MiB"));
    appendEvent(OTHER_KEY, "", 0);
    for (int index = 0; index < 3; index++) {
      appendEvent(KEY, "x".repeat(500_000), 0);
    }
    cluster.advanceMillis(3000);
    isFailing = false;
    cluster.advanceMillis(10_000);

    assertThat(cluster.readCount(0, OTHER_KEY)).isEqualTo(1);
  }

  private Event failForOtherKey(Event event) {
    if (isFailing && event.key().equals(OTHER_KEY)) {
      throw new IllegalStateException("unreachable");
    }
    return event;
  }

  private static void defineTimedJob(JobBuilder job) {
    countEvents(
        "second",
        readEvents(job)
            .keyBy(Event.class, Event::key)
            .process("first", new TimedCounter())
            .withState(COUNT)
            .withView("first", COUNT),
        Event::key);
  }

  private void appendEvent(String key, String second, long time) {
    cluster.source.appendRecord(0, new Event(key, second, time).toJson());
  }
}
