package io.keyflow.worker.dataflow;

import static io.keyflow.worker.dataflow.CountingJob.countEvents;
import static io.keyflow.worker.dataflow.CountingJob.readEvents;
import static org.assertj.core.api.Assertions.assertThat;

import io.keyflow.api.EventStream;
import io.keyflow.api.function.KeyedContext;
import io.keyflow.api.function.KeyedFunction;
import io.keyflow.api.time.EventTime;
import io.keyflow.api.time.LatePolicy;
import io.keyflow.api.time.TimeDomain;
import io.keyflow.worker.dataflow.CountingJob.Event;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A fallback ends although an earlier stage holds back the lost watermark of a later one (R2). */
class DataflowFallbackWatermarkTest {
  private static final String KEY = TestCluster.KEYS.getFirst();
  private static final String OTHER_KEY = TestCluster.KEYS.getLast();
  private static final EventTime<Event> EVENT_TIME =
      EventTime.of(Event::time, Duration.ofMillis(100));

  private static final class TimerFunction implements KeyedFunction<Event, Event> {
    @Override
    public void processEvent(Event event, KeyedContext<Event> context) {
      if (!event.second().isEmpty()) {
        throw new IllegalArgumentException("second is " + event.second());
      }
      context.registerTimer(TimeDomain.EVENT_TIME, event.time());
    }

    @Override
    public void onTimer(TimeDomain domain, long timestamp, KeyedContext<Event> context) {
      context.emit(new Event(context.getKey(), "", timestamp));
    }
  }

  private final TestCluster cluster = new TestCluster(1, 1);

  @AfterEach
  void closeCluster() {
    cluster.close();
  }

  @Test
  void regainsTheWatermarkUpToAHeldEventWithoutMakingItLate() {
    var isFailing = new AtomicBoolean(true);
    prepareFallbackWithAHeldEvent(5000, isFailing);

    assertFallbackEnds();

    assertThat(cluster.readCount(2, KEY)).isEqualTo(2);
    isFailing.set(false);
    cluster.source.appendRecord(0, new Event(KEY, "", 5200).toJson());
    cluster.advanceMillis(30_000);
    assertThat(cluster.readCount(2, OTHER_KEY)).isEqualTo(1);
  }

  /** An event before the lost watermark can only be held if it had not failed the first time. */
  @Test
  void servesOnlyWithAllTimersBeforeTheLostWatermark() {
    var isFailing = new AtomicBoolean(true);
    prepareFallbackWithAHeldEvent(2000, isFailing);

    cluster.startAttempt(cluster.workers);
    cluster.advanceMillis(1000);
    assertThat(cluster.workers).anyMatch(worker -> worker.caughtUpAttempt < cluster.attempt);
    assertThat(cluster.workers)
        .anyMatch(
            worker ->
                worker
                    .dataflow
                    .getWaitConditions(true)
                    .toString()
                    .contains("held event of an earlier stage"));

    isFailing.set(false);
    cluster.waitUntilCaughtUp();
    assertThat(cluster.readCount(2, KEY)).as("fired timers in the answer").isEqualTo(2);
    assertThat(cluster.readCount(2, OTHER_KEY)).isEqualTo(1);
  }

  /** The failing key has timers of its own, and its failing event is on time or late. */
  @ParameterizedTest
  @CsvSource({"0, 10", "0, 11", "0, 12", "0, 13", "0, 14", "2000, 50"})
  void doesNotWaitForAKeyThatTheLostCheckpointHeld(long delayMillis, int failingIndex) {
    cluster.startJob(
        job ->
            countFiredTimers(
                readEvents(job)
                    .withEventTime(EVENT_TIME)
                    .keyBy(Event.class, Event::key)
                    .process("earlier", new TimerFunction())),
        2,
        Map.of());
    var checkpoints = new LostCheckpoints(cluster, Integer.MAX_VALUE);
    // The first watermark waits for source.time-jump-delay.
    for (int index = -400; index <= 100; index++) {
      long nowMillis = cluster.events.getWallMillis();
      cluster.source.appendRecord(0, new Event(KEY, "", nowMillis).toJson());
      Event event =
          index == failingIndex
              ? new Event(OTHER_KEY, "invalid", nowMillis - delayMillis)
              : new Event(OTHER_KEY, "", nowMillis);
      cluster.source.appendRecord(0, event.toJson());
      cluster.advanceMillis(50);
      if (index == 0) {
        checkpoints.saveCheckpoint();
      } else if (index > 0 && index % 5 == 0) {
        checkpoints.replicateCheckpoint();
      }
    }
    long lostCount = cluster.readCount(2, KEY);

    checkpoints.startFallback();
    checkpoints.waitUntilRegained();

    assertThat(cluster.readCount(2, KEY)).isGreaterThanOrEqualTo(lostCount).isGreaterThan(400);
  }

  private void prepareFallbackWithAHeldEvent(long heldMillis, AtomicBoolean isFailing) {
    cluster.startJob(
        job ->
            countFiredTimers(
                readEvents(job)
                    .withEventTime(EVENT_TIME)
                    .keyBy(Event.class, Event::key)
                    .<Event>process(
                        "earlier",
                        (event, context) -> {
                          if (isFailing.get() && event.key().equals(OTHER_KEY)) {
                            throw new IllegalStateException("unreachable");
                          }
                          context.emit(event);
                        })),
        2,
        Map.of());
    cluster.advanceMillis(1000);
    cluster.takeCheckpoint();
    cluster.source.appendRecord(0, new Event(KEY, "", 1000).toJson());
    cluster.source.appendRecord(0, new Event(KEY, "", 3000).toJson());
    cluster.source.appendRecord(0, new Event(OTHER_KEY, "", heldMillis).toJson());
    cluster.saved.setRegainOffset(3);
    cluster.saved.setRegainEventTime(4000);
  }

  @Test
  void regainsAWatermarkThatHadPassedAnIdleStage() {
    cluster.addSecondSource();
    cluster.startJob(
        job ->
            countFiredTimers(
                job.readJson("table", Event.class)
                    .withEventTime(EVENT_TIME)
                    .keyBy(Event.class, Event::key)
                    .process("earlier", new TimerFunction())
                    .mergeWith(readEvents(job).withEventTime(EVENT_TIME))),
        2,
        Map.of());
    cluster.advanceMillis(1000);
    cluster.takeCheckpoint();
    cluster.source.appendRecord(0, new Event(KEY, "", 3000).toJson());
    cluster.table.appendRecord(0, new Event(OTHER_KEY, "", 2000).toJson());
    cluster.saved.setRegainOffset(1);
    cluster.saved.setRegainEventTime("timers", 4000);

    assertFallbackEnds();

    assertThat(cluster.readCount(2, KEY)).isEqualTo(1);
  }

  private void assertFallbackEnds() {
    cluster.startAttempt(cluster.workers);
    cluster.advanceMillis(1000);
    assertThat(cluster.workers).allMatch(worker -> worker.caughtUpAttempt == cluster.attempt);
  }

  private static void countFiredTimers(EventStream<Event> events) {
    countEvents(
        "fired",
        events
            .keyBy(Event.class, Event::key)
            .process("timers", new TimerFunction())
            .withLatePolicy(LatePolicy.DROP),
        Event::key);
  }
}
