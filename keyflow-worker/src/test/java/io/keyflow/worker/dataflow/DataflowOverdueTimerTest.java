package io.keyflow.worker.dataflow;

import static io.keyflow.worker.dataflow.CountingJob.COUNT;
import static io.keyflow.worker.dataflow.CountingJob.readEvents;
import static org.assertj.core.api.Assertions.assertThat;

import io.keyflow.api.JobBuilder;
import io.keyflow.api.function.KeyedContext;
import io.keyflow.api.function.KeyedFunction;
import io.keyflow.api.time.TimeDomain;
import io.keyflow.routing.KeyGroups;
import io.keyflow.worker.dataflow.CountingJob.Event;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * A key expires neither before its overdue timer, nor again after its expiry, whoever owns it (T1,
 * T3).
 */
class DataflowOverdueTimerTest {
  private static final int TTL_MILLIS = 4000;

  /** These keys have one task, whose timers take 20 s. */
  private static final List<String> KEYS =
      IntStream.range(0, 200)
          .mapToObj(index -> "{%s}%d".formatted(TestCluster.KEYS.getFirst(), index))
          .toList();

  /** A key of another worker, which has no timer. */
  private static final String OTHER_KEY =
      TestCluster.KEYS.stream()
          .filter(
              key ->
                  Math.abs(KeyGroups.getKeyGroup(key) - KeyGroups.getKeyGroup(KEYS.getFirst()))
                      > 100)
          .findFirst()
          .orElseThrow();

  private final TestCluster cluster = new TestCluster(2, 1);
  private int callWithoutStateCount;
  private int callCount;

  @AfterEach
  void closeCluster() {
    cluster.close();
  }

  @ParameterizedTest
  @ValueSource(strings = {"recovery", "two recoveries", "handoff"})
  void keepsOnlyTheKeysWithOverdueTimers(String interruption) {
    cluster.startJob(this::defineJob, 3, Map.of());
    long deadline = cluster.events.getWallMillis() + 1000;
    KEYS.forEach(key -> cluster.source.appendRecord(0, new Event(key, "", deadline).toJson()));
    cluster.source.appendRecord(0, new Event(OTHER_KEY, "", Long.MAX_VALUE).toJson());
    takeCheckpoints(8);
    assertThat(callCount).isBetween(1, KEYS.size() / 2);
    assertThat(cluster.readCount(0, OTHER_KEY)).isZero();

    if (interruption.equals("handoff")) {
      new TestHandoff(cluster, cluster.workers.getLast()).switchOwnership();
    } else {
      cluster.startAttempt(cluster.workers.subList(0, 1));
    }
    if (interruption.equals("two recoveries")) {
      takeCheckpoints(1);
      cluster.startAttempt(cluster.workers);
    }
    cluster.advanceMillis(200);
    assertThat(cluster.readCount(0, OTHER_KEY)).as("count of an expired key").isZero();
    takeCheckpoints(30);

    assertThat(callCount).isGreaterThanOrEqualTo(KEYS.size());
    assertThat(callWithoutStateCount).isZero();
    assertThat(KEYS).allMatch(key -> cluster.readCount(0, key) == 0);
  }

  private void defineJob(JobBuilder job) {
    readEvents(job)
        .keyBy(Event.class, Event::key)
        .process(
            "first",
            new KeyedFunction<Event, Event>() {
              @Override
              public void processEvent(Event event, KeyedContext<Event> context) {
                context.get(COUNT).set(1L);
                context.registerTimer(TimeDomain.PROCESSING_TIME, event.time());
              }

              @Override
              public void onTimer(TimeDomain domain, long timestamp, KeyedContext<Event> context) {
                cluster.events.skipTime(Duration.ofMillis(100));
                callCount++;
                callWithoutStateCount += context.get(COUNT).get() == null ? 1 : 0;
              }
            })
        .withState(COUNT)
        .withView("first", COUNT)
        .withTimeToLive(Duration.ofMillis(TTL_MILLIS));
  }

  private void takeCheckpoints(int count) {
    for (int index = 0; index < count; index++) {
      cluster.advanceMillis(900);
      cluster.takeCheckpoint();
    }
  }
}
