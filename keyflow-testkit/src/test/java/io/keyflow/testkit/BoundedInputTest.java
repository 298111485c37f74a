package io.keyflow.testkit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.keyflow.api.AsyncOptions;
import io.keyflow.api.EventStream;
import io.keyflow.api.Job;
import io.keyflow.api.JobBuilder;
import io.keyflow.api.SourceStream;
import io.keyflow.api.codec.Codecs;
import io.keyflow.api.function.KeyedContext;
import io.keyflow.api.function.KeyedFunction;
import io.keyflow.api.time.EventTime;
import io.keyflow.api.time.TimeDomain;
import io.keyflow.api.window.WindowResult;
import io.keyflow.api.window.Windows;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiPredicate;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class BoundedInputTest {
  /** Fires every 10 ms from an event on, while {@code continues} accepts the time and watermark. */
  private record PeriodicTimer(BiPredicate<Long, Long> continues, boolean hasFiniteTimerChains)
      implements KeyedFunction<Long, Long> {
    @Override
    public void processEvent(Long event, KeyedContext<Long> context) {
      if (event == 0) {
        context.registerTimer(TimeDomain.EVENT_TIME, 10);
      }
    }

    @Override
    public void onTimer(TimeDomain domain, long timestamp, KeyedContext<Long> context) {
      context.emit(timestamp);
      if (continues.test(timestamp, context.getWatermark())) {
        context.registerTimer(domain, timestamp + 10);
      }
    }
  }

  /**
   * An event registers a reminder, which registers one escalation. The event 0 instead starts an
   * endless chain, each of whose timers also registers an earlier one that has no successor.
   */
  private record Reminders() implements KeyedFunction<Long, Long> {
    @Override
    public void processEvent(Long event, KeyedContext<Long> context) {
      context.registerTimer(TimeDomain.EVENT_TIME, 10_000 + event);
    }

    @Override
    public void onTimer(TimeDomain domain, long timestamp, KeyedContext<Long> context) {
      if (context.getKey().equals("endless")) {
        if (timestamp % 2 == 0) {
          context.registerTimer(domain, timestamp + 1);
          context.registerTimer(domain, timestamp + 2);
        }
      } else if (timestamp < 100_000) {
        context.registerTimer(domain, timestamp + 100_000);
      } else {
        context.emit(timestamp);
      }
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void rejectsNoTimerOfAShortChain(boolean hasEndlessChain) {
    Job job =
        builder ->
            readTimes(builder, "a", true)
                .keyBy(Codecs.LONG, time -> time == 0 ? "endless" : "key-" + Math.max(time, 150))
                .process("reminders", new Reminders())
                .writeJson("out", Long.class, _ -> "");
    try (var harness = new JobHarness(job)) {
      sendTimes(harness, "a", LongStream.rangeClosed(hasEndlessChain ? 0 : 1, 350).toArray());

      harness.endInput("a");

      assertThat(readOutput(harness)).hasSize(350);
      assertThat(harness.getRejectedRecords()).hasSize(hasEndlessChain ? 2 : 0);
    }
  }

  @Test
  void closesTheLastWindowsOfEveryStageOnce() {
    Job job =
        builder ->
            countWindows(countWindows(readTimes(builder, "a", true), "first"), "second")
                .writeJson("out", Long.class, _ -> "");
    try (var harness = new JobHarness(job)) {
      sendTimes(harness, "a", 1, 2, 150);
      assertThat(harness.getOutput("out")).isEmpty();

      harness.endInput("a");
      harness.restoreCheckpoint(harness.takeCheckpoint());

      assertThat(readOutput(harness)).containsExactly(1L, 1L);
      assertThatThrownBy(() -> sendTimes(harness, "a", 3)).hasMessageContaining("has ended");
    }
  }

  @Test
  void closesEverySlidingWindowThatFollowsTheLastEvent() {
    var windows = Windows.ofSliding(Duration.ofMillis(1000), Duration.ofMillis(1));
    Job job =
        builder ->
            readTimes(builder, "a", true)
                .keyBy(Codecs.LONG, _ -> "key")
                .aggregateWindows(
                    "w", windows, Codecs.LONG, () -> 0L, (count, _) -> count + 1, Long::sum)
                .map(WindowResult::value)
                .writeJson("out", Long.class, _ -> "");
    try (var harness = new JobHarness(job)) {
      sendTimes(harness, "a", 5000);

      harness.endInput("a");

      assertThat(readOutput(harness)).hasSize(1000).containsOnly(1L);
    }
  }

  @Test
  void keepsLaterWindowsOpenForARunningAsyncCall() {
    var response = new CompletableFuture<Long>();
    Job job =
        builder ->
            countWindows(
                    readTimes(builder, "a", true)
                        .keyBy(Codecs.LONG, _ -> "key")
                        .mapAsync("call", _ -> response, AsyncOptions.DEFAULT),
                    "w")
                .writeJson("out", Long.class, _ -> "");
    try (var harness = new JobHarness(job)) {
      sendTimes(harness, "a", 1, 2);
      harness.endInput("a");
      assertThat(harness.getOutput("out")).isEmpty();

      response.complete(7L);
      harness.awaitRunningCalls(Duration.ofSeconds(30));

      assertThat(readOutput(harness)).containsExactly(2L);
    }
  }

  @Test
  void followsTheUnboundedSourceAfterTheBoundedOneHasEnded() {
    Job job =
        builder ->
            countWindows(
                    readTimes(builder, "a", true).mergeWith(readTimes(builder, "b", false)), "w")
                .writeJson("out", Long.class, _ -> "");
    try (var harness = new JobHarness(job)) {
      sendTimes(harness, "a", 1);
      harness.endInput("a");
      sendTimes(harness, "b", 2, 3);
      assertThat(harness.getOutput("out")).isEmpty();

      sendTimes(harness, "b", 100_000);

      assertThat(readOutput(harness)).containsExactly(3L);
    }
  }

  @Test
  void refusesToRemoveTheBoundOnlyAfterTheEnd() {
    try (var bounded = new JobHarness(builder -> countWindows(readTimes(builder, "a", true), "w"));
        var live = new JobHarness(builder -> countWindows(readTimes(builder, "a", false), "w"))) {
      sendTimes(bounded, "a", 1);
      live.restoreCheckpoint(bounded.takeCheckpoint());

      bounded.endInput("a");

      assertThatThrownBy(() -> live.restoreCheckpoint(bounded.takeCheckpoint()))
          .hasMessageContaining("stage 'w' has ended");
    }
  }

  @Test
  void showsTheFinalWatermarkOnlyToTimersAfterTheLastEventTime() {
    var timer = new PeriodicTimer((_, watermark) -> watermark != EventTime.FINAL_WATERMARK, false);
    try (var harness = runToEnd(timer)) {
      assertThat(readOutput(harness)).hasSize(501).endsWith(5010L);
      assertThat(harness.getRejectedRecords()).isEmpty();
    }
  }

  @Test
  void rejectsTheNextTimerOfAnEndlessChain() {
    try (var harness = runToEnd(new PeriodicTimer((_, _) -> true, false))) {
      assertThat(readOutput(harness)).hasSize(601);
      assertThat(harness.getRejectedRecords())
          .singleElement()
          .asString()
          .contains("6020", "FINAL_WATERMARK");
    }
  }

  @Test
  void firesAllTimersOfAChainThatIsDeclaredFinite() {
    try (var harness = runToEnd(new PeriodicTimer((timestamp, _) -> timestamp < 9000, true))) {
      assertThat(readOutput(harness)).hasSize(900);
    }
  }

  private static JobHarness runToEnd(PeriodicTimer timer) {
    var harness =
        new JobHarness(
            builder ->
                readTimes(builder, "a", true)
                    .keyBy(Codecs.LONG, _ -> "key")
                    .process("timer", timer)
                    .writeJson("out", Long.class, _ -> ""));
    sendTimes(harness, "a", 0, 5000);
    harness.endInput("a");
    return harness;
  }

  private static SourceStream<Long> readTimes(JobBuilder builder, String name, boolean isBounded) {
    SourceStream<Long> source =
        builder
            .readJson(name, Long.class)
            .withEventTime(EventTime.of(Long::longValue, Duration.ofSeconds(10)));
    return isBounded ? source.withBoundedInput() : source;
  }

  private static EventStream<Long> countWindows(EventStream<Long> events, String name) {
    return events
        .keyBy(Codecs.LONG, _ -> "key")
        .aggregateWindows(
            name,
            Windows.ofTumbling(Duration.ofMillis(100)),
            Codecs.LONG,
            () -> 0L,
            (count, _) -> count + 1)
        .map(WindowResult::value);
  }

  private static void sendTimes(JobHarness harness, String sourceName, long... times) {
    for (long time : times) {
      harness.sendRecord(sourceName, Long.toString(time));
    }
  }

  private static List<Long> readOutput(JobHarness harness) {
    return harness.getOutput("out").stream().map(record -> Long.valueOf(record.value())).toList();
  }
}
