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
import io.keyflow.testsupport.ExpectedFailure;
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

  /** An event before the lost watermark can only be held if it had not failed the first time. */
  @ParameterizedTest
  @CsvSource({"5000, 2", "2000, 1"})
  void regainsTheWatermarkUpToAHeldEventWithoutMakingItLate(
      long heldMillis, long expectedFiredCount) {
    var isFailing = new AtomicBoolean(true);
    prepareFallbackWithAHeldEvent(heldMillis, isFailing);

    assertFallbackEnds();

    assertThat(cluster.readCount(2, KEY)).isEqualTo(expectedFiredCount);
    isFailing.set(false);
    cluster.source.appendRecord(0, new Event(KEY, "", 5200).toJson());
    cluster.advanceMillis(30_000);
    assertThat(cluster.readCount(2, OTHER_KEY)).isEqualTo(1);
  }

  @Test
  @ExpectedFailure(bug = "fallback-held-key-timers", message = "fired timers in the answer")
  void servesOnlyWithAllTimersBeforeTheLostWatermark() {
    prepareFallbackWithAHeldEvent(2000, new AtomicBoolean(true));

    cluster.startAttempt(cluster.workers);
    cluster.advanceMillis(1000);

    // A refusal would be correct too.
    if (cluster.workers.stream().allMatch(worker -> worker.caughtUpAttempt == cluster.attempt)) {
      assertThat(cluster.readCount(2, KEY)).as("fired timers in the answer").isEqualTo(2);
    }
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
