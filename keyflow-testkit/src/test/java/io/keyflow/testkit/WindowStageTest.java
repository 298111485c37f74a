package io.keyflow.testkit;

import static java.time.Duration.ofMillis;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.keyflow.api.FailurePolicy;
import io.keyflow.api.Job;
import io.keyflow.api.JobBuilder;
import io.keyflow.api.OutputTag;
import io.keyflow.api.Stage;
import io.keyflow.api.codec.Codecs;
import io.keyflow.api.evolution.JobComparison;
import io.keyflow.api.evolution.Removals;
import io.keyflow.api.time.EventTime;
import io.keyflow.api.time.TimeDomain;
import io.keyflow.api.window.WindowResult;
import io.keyflow.api.window.Windows;
import io.keyflow.operators.record.KeyedFunctionException;
import java.util.List;
import java.util.Set;
import java.util.function.BinaryOperator;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Window and join stages in chains, with failing functions, and across upgrades. */
class WindowStageTest {
  private static final Windows SLIDING = Windows.ofSliding(ofMillis(20), ofMillis(10));

  @Test
  void mergesPanesInTimeOrder() {
    try (var harness =
        new JobHarness(defineWindows(Windows.ofSliding(ofMillis(30), ofMillis(10))))) {
      sendEvents(harness, "events", 25, 5, 15);
      assertThat(harness.queryJson("ids", "k").orElseThrow())
          .contains("\"5,15,25,\"", "\"15,25,\"");
      harness.advanceWatermark(100);
      assertThat(TimedEvent.listOutput(harness))
          .containsExactly("5, at 9", "5,15, at 19", "5,15,25, at 29", "15,25, at 39", "25, at 49");
    }
  }

  @Test
  void groupsTheResultsOfEachSlidingWindowInTheNextStage() {
    Job job =
        builder ->
            TimedEvent.writeWithTimestamps(
                TimedEvent.readKeyed(builder, "events")
                    .aggregateWindows(
                        "counts",
                        SLIDING,
                        Codecs.LONG,
                        () -> 0L,
                        (count, _) -> count + 1,
                        Long::sum)
                    .keyBy(_ -> "all", Long.class, WindowResult::value)
                    .aggregateWindows(
                        "maxima",
                        Windows.ofTumbling(ofMillis(10)),
                        Codecs.LONG,
                        () -> 0L,
                        Math::max,
                        Math::max)
                    .map(result -> result.value().toString()));
    try (var harness = new JobHarness(job)) {
      sendEvents(harness, "events", 1, 2, 21);
      for (long time : List.of(11L, 12L, 13L)) {
        harness.sendRecord("events", new TimedEvent("other", time, time).toJson());
      }
      harness.advanceWatermark(Long.MAX_VALUE);
      assertThat(TimedEvent.listOutput(harness))
          .containsExactly("2 at 9", "3 at 19", "3 at 29", "1 at 39");
      assertThat(harness.getRejectedRecords()).isEmpty();
    }
  }

  @ParameterizedTest
  @ValueSource(longs = {0, -1000, 1_000_000_000_000_000L})
  void removesAWindowWithoutAMergerAfterItsTimerIsRejected(long firstTime) {
    Windows tumbling = Windows.ofTumbling(ofMillis(10));
    for (Windows windows : List.of(tumbling, tumbling.withRetention(ofMillis(10)))) {
      Job job =
          builder ->
              TimedEvent.writeWithTimestamps(
                  TimedEvent.readKeyed(builder, "events")
                      .aggregateWindows(
                          "ids", windows, Codecs.LONG, () -> 0L, (_, event) -> event.id())
                      .withFailurePolicy(FailurePolicy.REJECT)
                      .map(result -> Long.toString(100 / (result.value() - firstTime - 10))));
      try (var harness = new JobHarness(job)) {
        sendEvents(harness, "events", firstTime, firstTime + 10, firstTime + 20);

        harness.advanceWatermark(firstTime + 100);

        assertThat(TimedEvent.listOutput(harness)).hasSize(2);
        assertThat(harness.getRejectedRecords()).hasSize(1);
        assertThat(harness.queryJson("ids", "k")).isEmpty();
      }
    }
  }

  @Test
  void finishesLongChainsOfTimersAtTheEndOfBoundedInput() {
    Job job =
        builder ->
            TimedEvent.writeWithTimestamps(
                builder
                    .readJson("events", TimedEvent.class)
                    .withEventTime(EventTime.of(TimedEvent::time, ofMillis(0)))
                    .withBoundedInput()
                    .keyBy(TimedEvent::key, Long.class, TimedEvent::id)
                    .aggregateWindows(
                        "sums",
                        Windows.ofSliding(ofMillis(5000), ofMillis(1)),
                        Codecs.LONG,
                        () -> 0L,
                        Long::sum,
                        Long::sum)
                    .map(result -> result.value().toString()));
    try (var harness = new JobHarness(job)) {
      sendEvents(harness, "events", 7);
      harness.endInput("events");
      assertThat(TimedEvent.listOutput(harness)).hasSize(5000).endsWith("7 at 5006");
      assertThat(harness.queryJson("sums", "k")).isEmpty();
    }
  }

  @Test
  void closesTheGreatestWindowsAtTheGreatestTimestamps() {
    long span = 1L << 61;
    for (Windows windows :
        List.of(Windows.ofTumbling(ofMillis(span)), Windows.ofSession(ofMillis(span)))) {
      try (var harness =
          new JobHarness(defineWindows(windows.withRetention(ofMillis(Long.MAX_VALUE))))) {
        sendEvents(harness, "events", 2 * span, -2 * span, 2 * span + 1);
        harness.advanceWatermark(Long.MAX_VALUE);
        sendEvents(harness, "events", 2 * span);
        assertThat(TimedEvent.listOutput(harness))
            .containsExactly(
                -2 * span + ", at " + (-span - 1), 2 * span + ", at " + (3 * span - 1));
        assertThat(harness.getRejectedRecords()).hasSize(2);
      }
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void continuesAfterTheTimerOfOneWindowIsRejected(boolean isHeldFirst) {
    Function<WindowResult<String>, String> failingFormat =
        result -> {
          if (result.windowStart() == 10) {
            throw new IllegalStateException("format");
          }
          return result.value();
        };
    BinaryOperator<String> failingMerger =
        (earlier, later) -> {
          if (earlier.equals("10,")) {
            throw new IllegalStateException("merger");
          }
          return earlier + later;
        };
    assertThat(runWithRejection(SLIDING, String::concat, failingFormat, isHeldFirst))
        .containsExactly("0, at 9", "0,10, at 19", "20, at 39");
    assertThat(
            runWithRejection(
                SLIDING.withRetention(ofMillis(5)),
                failingMerger,
                WindowResult::value,
                isHeldFirst))
        .containsExactly("0, at 9", "0,10, at 19", "20, at 39");
    assertThat(
            runWithRejection(
                Windows.ofSession(ofMillis(5)), String::concat, failingFormat, isHeldFirst))
        .containsExactly("0, at 4", "20, at 24");
  }

  @Test
  void continuesAScanAfterOneOfItsStepsIsRejected() {
    Job job =
        builder ->
            TimedEvent.writeWithTimestamps(
                addJoin(builder, 100)
                    .withFailurePolicy(FailurePolicy.REJECT)
                    .map(id -> Long.toString(id + 0 / (id - 40))));
    try (var harness = new JobHarness(job)) {
      for (long time = 0; time < 100; time++) {
        sendEvents(harness, "right", time);
      }
      sendEvents(harness, "left", 0);
      harness.advanceWatermark(1000);
      assertThat(TimedEvent.listOutput(harness))
          .hasSize(100 - 32)
          .contains("31 at 31", "64 at 64", "99 at 99");
      assertThat(harness.getRejectedRecords()).hasSize(1);
      assertThat(harness.queryJson("key-exists", "k")).isEmpty();
    }
  }

  @Test
  void removesTheExpiredEventsOfALargeKeyInSteps() {
    try (var harness =
        new JobHarness(
            builder -> TimedEvent.writeWithTimestamps(addJoin(builder, 10).map(String::valueOf)))) {
      for (int count = 0; count < 5000; count++) {
        sendEvents(harness, "right", 7);
      }
      sendEvents(harness, "left", 0);
      harness.advanceWatermark(9);
      assertThat(harness.queryJson("key-exists", "k")).isPresent();
      harness.advanceWatermark(10);
      assertThat(harness.queryJson("key-exists", "k")).isEmpty();
      assertThat(TimedEvent.listOutput(harness)).hasSize(5000);
    }
  }

  @Test
  void refusesAnotherDefinitionByNameAndIgnoresTheTimersOfADroppedOne() {
    List<Job> jobs =
        List.of(
            defineWindows(SLIDING),
            defineWindows(Windows.ofTumbling(ofMillis(20))),
            defineWindows(SLIDING.withTimeDomain(TimeDomain.PROCESSING_TIME)),
            defineWindows(Windows.ofSession(ofMillis(20))),
            defineWindows(Windows.ofSession(ofMillis(21))),
            builder -> TimedEvent.writeWithTimestamps(addJoin(builder, 10).map(String::valueOf)),
            builder -> TimedEvent.writeWithTimestamps(addJoin(builder, 11).map(String::valueOf)));
    for (int oldIndex = 0; oldIndex < jobs.size(); oldIndex++) {
      for (int newIndex = 0; newIndex < jobs.size(); newIndex++) {
        if (oldIndex == newIndex) {
          continue;
        }
        try (var previous = new JobHarness(jobs.get(oldIndex));
            var next = new JobHarness(jobs.get(newIndex))) {
          sendEvents(previous, oldIndex < 5 ? "events" : "left", 5, 15);
          HarnessCheckpoint checkpoint = previous.takeCheckpoint();
          Set<String> refusedPaths =
              next
                  .compareWith(checkpoint, Removals.NONE)
                  .listChanges(JobComparison.Kind.REFUSED)
                  .stream()
                  .map(JobComparison.Change::path)
                  .collect(Collectors.toSet());
          assertThat(refusedPaths).isNotEmpty().allMatch(path -> path.startsWith("ids/"));

          next.restoreCheckpoint(checkpoint, new Removals(Set.of(), refusedPaths));
          next.advanceWatermark(1000);
          next.advanceTime(ofMillis(1100));
          assertThat(TimedEvent.listOutput(next)).isEmpty();
        }
      }
    }
  }

  @Test
  void writesLateEventsToTheirSideOutputs() {
    var windowTag = new OutputTag<>("window", TimedEvent.class);
    var rightTag = new OutputTag<>("right", TimedEvent.class);
    Job job =
        builder -> {
          Stage<?> windows =
              TimedEvent.readKeyed(builder, "events")
                  .sideOutputLateData(windowTag)
                  .aggregateWindows(
                      "counts", SLIDING, Codecs.LONG, () -> 0L, (count, _) -> count + 1, Long::sum);
          Stage<?> join =
              TimedEvent.readKeyed(builder, "left")
                  .join(TimedEvent.readKeyed(builder, "right").sideOutputLateData(rightTag))
                  .window(SLIDING)
                  .apply("pairs", (left, _) -> left);
          TimedEvent.writeWithTimestamps(
              windows
                  .getSideOutput(windowTag)
                  .mergeWith(join.getSideOutput(rightTag))
                  .map(event -> "event " + event.id()));
        };
    try (var harness = new JobHarness(job)) {
      harness.advanceWatermark(100);
      sendEvents(harness, "events", 1, 101);
      sendEvents(harness, "left", 2);
      sendEvents(harness, "right", 3);
      assertThat(TimedEvent.listOutput(harness))
          .containsExactly("event 1 at 1 late", "event 3 at 3 late");
      assertThat(TimedEvent.listRejectedEvents(harness))
          .containsExactly(new TimedEvent("k", 2, 2).toJson());
    }
  }

  @Test
  void refusesIncompleteDefinitions() {
    var tag = new OutputTag<>("late", TimedEvent.class);
    assertRefused(
        job ->
            TimedEvent.readKeyed(job, "a")
                .sideOutputLateData(tag)
                .aggregateWindows("s", SLIDING, Codecs.LONG, () -> 0L, (count, _) -> count),
        "nothing reads OutputTag(late)");
    assertRefused(
        job -> TimedEvent.readKeyed(job, "a").sideOutputLateData(tag).process("s", (_, _) -> {}),
        "no window or join stage");
    assertRefused(
        job ->
            TimedEvent.readKeyed(job, "a")
                .aggregateWindows(
                    "s",
                    Windows.ofSession(ofMillis(1)),
                    Codecs.LONG,
                    () -> 0L,
                    (count, _) -> count),
        "need a merger");
    assertRefused(_ -> Windows.ofSession(ofMillis(0)), "gap is PT0S");
    assertRefused(
        job ->
            TimedEvent.readKeyed(job, "a")
                .intervalJoin(TimedEvent.readKeyed(job, "b"))
                .apply("s", (left, _) -> left),
        "Call between");
    assertRefused(
        job ->
            TimedEvent.readKeyed(job, "a")
                .intervalJoin(TimedEvent.readKeyed(job, "b"))
                .between(ofMillis(1), ofMillis(1))
                .upperBoundExclusive()
                .apply("s", (left, _) -> left),
        "can have no pairs");
    assertRefused(
        job ->
            TimedEvent.readKeyed(job, "a")
                .join(TimedEvent.readKeyed(job, "b"))
                .window(Windows.ofSession(ofMillis(1))),
        "tumbling or sliding");
    assertRefused(
        job ->
            TimedEvent.readKeyed(job, "a")
                .join(TimedEvent.readKeyed(job, "b").withoutDecoding())
                .window(SLIDING)
                .apply("s", (left, _) -> left),
        "Remove withoutDecoding");
    assertRefused(
        job ->
            TimedEvent.readKeyed(job, "a")
                .join(job.readJson("b", String.class).keyBy(String.class, text -> text))
                .window(SLIDING)
                .apply("s", (left, _) -> left),
        "Call withEventTime on its source [b]");
  }

  private static void assertRefused(Job job, String expectedMessage) {
    assertThatThrownBy(() -> JobBuilder.buildGraph(job))
        .isInstanceOf(IllegalArgumentException.class)
        .hasMessageContaining(expectedMessage);
  }

  private static List<String> runWithRejection(
      Windows windows,
      BinaryOperator<String> merger,
      Function<WindowResult<String>, String> format,
      boolean isHeldFirst) {
    Job job =
        builder ->
            TimedEvent.writeWithTimestamps(
                addWindows(builder, windows, merger)
                    .withFailurePolicy(isHeldFirst ? FailurePolicy.HOLD : FailurePolicy.REJECT)
                    .map(format));
    try (var harness = new JobHarness(job)) {
      sendEvents(harness, "events", 0, 10, 20);
      if (isHeldFirst) {
        assertThatThrownBy(() -> harness.advanceWatermark(100))
            .isInstanceOf(KeyedFunctionException.class);
        harness.rejectHeldEvents();
      } else {
        harness.advanceWatermark(100);
      }
      assertThat(harness.getRejectedRecords()).hasSize(1);
      assertThat(harness.queryJson("key-exists", "k")).isEmpty();
      return TimedEvent.listOutput(harness);
    }
  }

  private static Job defineWindows(Windows windows) {
    return builder ->
        TimedEvent.writeWithTimestamps(
            addWindows(builder, windows, String::concat).map(WindowResult::value));
  }

  private static Stage<WindowResult<String>> addWindows(
      JobBuilder builder, Windows windows, BinaryOperator<String> merger) {
    return TimedEvent.readKeyed(builder, "events")
        .aggregateWindows(
            "ids", windows, Codecs.STRING, () -> "", (ids, event) -> ids + event.id() + ",", merger)
        .withView("key-exists", Codecs.BOOLEAN, _ -> true);
  }

  private static Stage<Long> addJoin(JobBuilder builder, long upperBoundMillis) {
    return TimedEvent.readKeyed(builder, "left")
        .intervalJoin(TimedEvent.readKeyed(builder, "right"))
        .between(ofMillis(0), ofMillis(upperBoundMillis))
        .apply("ids", (_, right) -> right.id())
        .withView("key-exists", Codecs.BOOLEAN, _ -> true);
  }

  private static void sendEvents(JobHarness harness, String sourceName, long... times) {
    for (long time : times) {
      harness.sendRecord(sourceName, new TimedEvent("k", time, time).toJson());
    }
  }
}
