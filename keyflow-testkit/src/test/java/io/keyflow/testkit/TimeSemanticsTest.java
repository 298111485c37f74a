package io.keyflow.testkit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.keyflow.api.EventStream;
import io.keyflow.api.Job;
import io.keyflow.api.JobBuilder;
import io.keyflow.api.KeyedStream;
import io.keyflow.api.codec.Codecs;
import io.keyflow.api.format.TopicRecord;
import io.keyflow.api.function.KeyedContext;
import io.keyflow.api.function.KeyedFunction;
import io.keyflow.api.state.ValueStateDescriptor;
import io.keyflow.api.time.EventTime;
import io.keyflow.api.time.LatePolicy;
import io.keyflow.api.time.TimeDomain;
import io.keyflow.api.window.WindowResult;
import io.keyflow.api.window.Windows;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/**
 * Timestamps between stages, lateness, and the order of timers and expiry. Each event is its time.
 */
class TimeSemanticsTest {
  private static final ValueStateDescriptor<Long> COUNT =
      new ValueStateDescriptor<>("count", Codecs.LONG);

  /** Emits the number of events 2 s after each. */
  private record DelayedCounter() implements KeyedFunction<Long, Long> {
    @Override
    public void processEvent(Long event, KeyedContext<Long> context) {
      context.get(COUNT).set(context.get(COUNT).getOrDefault(0L) + 1);
      context.registerTimer(TimeDomain.PROCESSING_TIME, context.getProcessingTime() + 2000);
    }

    @Override
    public void onTimer(TimeDomain domain, long timestamp, KeyedContext<Long> context) {
      context.emit(context.get(COUNT).getOrDefault(0L));
    }
  }

  /** Counts events, and writes the count again every 2 s. */
  private static final class RefreshingCounter implements KeyedFunction<Long, Long> {
    boolean isFailing;

    @Override
    public void processEvent(Long event, KeyedContext<Long> context) {
      if (isFailing) {
        throw new IllegalStateException("unreachable");
      }
      new DelayedCounter().processEvent(event, context);
    }

    @Override
    public void onTimer(TimeDomain domain, long timestamp, KeyedContext<Long> context) {
      context.get(COUNT).set(context.get(COUNT).getOrDefault(0L));
      context.registerTimer(domain, timestamp + 2000);
    }
  }

  @Test
  void keepsAKeyWhoseTimersWriteWhileItIsHeldForLongerThanItsTtl() {
    var counter = new RefreshingCounter();
    try (var harness =
        new JobHarness(
            job ->
                keyEvents(readEvents(job))
                    .process("counts", counter)
                    .withState(COUNT)
                    .withView("count", COUNT)
                    .withTimeToLive(Duration.ofSeconds(15)))) {
      harness.sendRecord("events", "1");
      counter.isFailing = true;
      assertThatThrownBy(() -> harness.sendRecord("events", "2"))
          .hasMessageContaining("unreachable");
      harness.advanceTime(Duration.ofSeconds(20));
      counter.isFailing = false;
      harness.retryHeldEvents();
      assertThat(harness.queryJson("count", "key")).hasValue("2");
    }
  }

  @Test
  void firesATimerBeforeTheLaterExpiryOfItsKey() {
    try (var harness =
        new JobHarness(
            job ->
                keyEvents(readEvents(job))
                    .process("counts", new DelayedCounter())
                    .withState(COUNT)
                    .withView("count", COUNT)
                    .withTimeToLive(Duration.ofSeconds(8))
                    .writeJson("output", Long.class, _ -> "key"))) {
      harness.sendRecord("events", "1");
      harness.advanceTime(Duration.ofSeconds(12));
      assertThat(harness.getOutput("output")).map(OutputRecord::value).containsExactly("1");
      assertThat(harness.queryJson("count", "key")).isEmpty();
    }
  }

  @Test
  void countsTheOutputOfAProcessingTimeTimerBeforeTheFirstWatermark() {
    try (var harness =
        new JobHarness(
            job ->
                countInWindows(
                    "windows",
                    keyEvents(readEvents(job))
                        .process("counts", new DelayedCounter())
                        .withState(COUNT),
                    Windows.ofTumbling(Duration.ofHours(1))))) {
      harness.sendRecord("events", String.valueOf(1L << 60)); // It advances no watermark.
      harness.advanceTime(Duration.ofSeconds(2));
      assertThat(harness.getRejectedRecords()).isEmpty();
      assertThat(harness.queryJson("windows", "key").orElseThrow())
          .contains("\"window_start\":" + JobHarness.START_TIME.toEpochMilli());
    }
  }

  @Test
  void appliesALatePolicyOnlyToSourcesWithEventTime() {
    KeyedFunction<Long, Long> forwarder = (event, context) -> context.emit(event);
    Job job =
        builder -> {
          EventStream<Long> merged =
              readEvents(builder).mergeWith(builder.readJson("changes", Long.class));
          keyEvents(keyEvents(merged).process("first", forwarder).withLatePolicy(LatePolicy.DROP))
              .process("second", forwarder)
              .withLatePolicy(LatePolicy.DROP)
              .writeJson("output", Long.class, _ -> "key");
        };
    try (var harness = new JobHarness(job)) {
      harness.sendRecord("events", "9000");
      harness.sendRecord("events", "1000");
      harness.sendTextRecord("changes", new TopicRecord<>("key", "7", 1000, List.of()));
      assertThat(harness.getOutput("output")).map(OutputRecord::value).containsExactly("9000", "7");
    }
  }

  @Test
  void rejectsAnEventWithoutEventTimeThatAWindowWouldDrop() {
    Windows windows = Windows.ofTumbling(Duration.ofSeconds(1)).withLatePolicy(LatePolicy.DROP);
    try (var harness =
        new JobHarness(
            job ->
                countInWindows(
                    "windows",
                    readEvents(job).mergeWith(job.readJson("changes", Long.class)),
                    windows))) {
      List.of("9000", "1000").forEach(time -> harness.sendRecord("events", time));
      harness.sendTextRecord("changes", new TopicRecord<>("key", "7", 1000, List.of()));
      assertThat(harness.getRejectedRecords()).map(RejectedRecord::content).containsExactly("7");
    }
  }

  @Test
  void keepsWindowsWithTheGreatestRetention() {
    Windows windows =
        Windows.ofTumbling(Duration.ofSeconds(1))
            .withRetention(Duration.ofMillis(Long.MAX_VALUE))
            .withLatePolicy(LatePolicy.PROCESS);
    try (var harness = new JobHarness(job -> countInWindows("windows", readEvents(job), windows))) {
      List.of("1000", "1001", "9000", "1002").forEach(time -> harness.sendRecord("events", time));
      assertThat(harness.getRejectedRecords()).isEmpty();
      assertThat(harness.queryJson("windows", "key").orElseThrow())
          .contains("\"window_end\":2000,\"value\":3");
    }
  }

  @Test
  void emitsAnUpdatedWindowWithItsOwnTimestamp() {
    Windows sliding =
        Windows.ofSliding(Duration.ofSeconds(2), Duration.ofSeconds(1))
            .withRetention(Duration.ofHours(1))
            .withLatePolicy(LatePolicy.PROCESS);
    try (var harness =
        new JobHarness(
            job ->
                keyEvents(countInWindows("windows", readEvents(job), sliding))
                    .<Long>process(
                        "timestamps", (_, context) -> context.emit(context.getTimestamp()))
                    .writeJson("output", Long.class, _ -> "key"))) {
      List.of("1500", "9000", "1600").forEach(time -> harness.sendRecord("events", time));
      assertThat(harness.getOutput("output"))
          .map(OutputRecord::value)
          .containsExactlyInAnyOrder("1999", "2999", "1999", "2999");
    }
  }

  private static EventStream<Long> readEvents(JobBuilder job) {
    return job.readJson("events", Long.class)
        .withEventTime(EventTime.of(time -> time, Duration.ZERO));
  }

  private static KeyedStream<Long> keyEvents(EventStream<Long> events) {
    return events.keyBy(Codecs.LONG, _ -> "key");
  }

  private static EventStream<Long> countInWindows(
      String name, EventStream<Long> events, Windows windows) {
    return keyEvents(events)
        .aggregateWindows(name, windows, Codecs.LONG, () -> 0L, (count, _) -> count + 1)
        .map(WindowResult::value);
  }

  @Test
  void firesATimerAtTheExpiryOfItsKeyFirst() {
    try (var harness = createExpiringCounter(Duration.ofSeconds(2))) {
      harness.sendRecord("events", "1");
      harness.advanceTime(Duration.ofSeconds(2));
      assertThat(harness.getOutput("output")).map(OutputRecord::value).containsExactly("1");
      assertThat(harness.queryJson("count", "key")).isEmpty();
    }
  }

  @Test
  void firesARestoredOverdueTimerBeforeItsKeyExpires() {
    try (var harness = createExpiringCounter(Duration.ofSeconds(8))) {
      harness.sendRecord("events", "1");
      HarnessCheckpoint checkpoint = harness.takeCheckpoint();
      harness.advanceTime(Duration.ofSeconds(12));

      harness.restoreCheckpoint(checkpoint);

      assertThat(harness.getOutput("output")).map(OutputRecord::value).containsExactly("1");
    }
  }

  private static JobHarness createExpiringCounter(Duration timeToLive) {
    return new JobHarness(
        job ->
            keyEvents(readEvents(job))
                .process("counts", new DelayedCounter())
                .withState(COUNT)
                .withView("count", COUNT)
                .withTimeToLive(timeToLive)
                .writeJson("output", Long.class, _ -> "key"));
  }
}
