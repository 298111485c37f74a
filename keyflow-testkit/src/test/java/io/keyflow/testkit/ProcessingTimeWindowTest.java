package io.keyflow.testkit;

import static java.time.Duration.ofMillis;
import static org.assertj.core.api.Assertions.assertThat;

import io.keyflow.api.Job;
import io.keyflow.api.codec.Codecs;
import io.keyflow.api.format.Formats;
import io.keyflow.api.time.EventTime;
import io.keyflow.api.time.TimeDomain;
import io.keyflow.api.window.WindowResult;
import io.keyflow.api.window.Windows;
import io.keyflow.testsupport.ExpectedFailure;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ProcessingTimeWindowTest {
  private static final long START_MILLIS = JobHarness.START_TIME.toEpochMilli();

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void agreesWithEventTimeWindowsOfTheArrivalTimes(boolean isSession) {
    for (int seed = 0; seed < 60; seed++) {
      var random = new SplittableRandom(seed);
      int size = random.nextInt(1, 30);
      Windows windows =
          (isSession
                  ? Windows.ofSession(ofMillis(size))
                  : Windows.ofSliding(ofMillis(size), ofMillis(random.nextInt(1, size + 1))))
              .withRetention(ofMillis(random.nextBoolean() ? 0 : random.nextInt(40)));
      long now = START_MILLIS;
      var model = new WindowModel(windows, now - 1);
      try (JobHarness harness = createHarness(windows)) {
        for (int step = 0; step < 100; step++) {
          var event = new TimedEvent(random.nextBoolean() ? "a" : "b", now, step);
          harness.sendRecord("events", new TimedEvent(event.key(), 0, step).toJson());
          model.addEvent(event);
          int delayMillis = random.nextInt(random.nextInt(10) == 0 ? 1500 : 12);
          now += delayMillis;
          harness.advanceTime(ofMillis(delayMillis));
          model.advanceWatermark(now - 1);
          if (random.nextInt(20) == 0) {
            harness.restoreCheckpoint(harness.takeCheckpoint());
          }
          assertThat(WindowModelTest.formatView(harness, "a"))
              .as("seed %d", seed)
              .isEqualTo(model.formatView("a"));
          assertThat(TimedEvent.listOutput(harness).stream().sorted())
              .as("seed %d", seed)
              .isEqualTo(
                  model.output.stream().map(line -> line.split(" at ", 2)[0]).sorted().toList());
        }
        harness.advanceTime(ofMillis(1100));
        assertThat(harness.queryJson("key-exists", "a")).isEmpty();
      }
    }
  }

  /** A new harness has the start time again, which is a step of the clock for restored state. */
  @Test
  void neverReopensAWindowAfterTheClockHasSteppedBack() {
    assertThat(runWithClockStep(Windows.ofTumbling(ofMillis(100))))
        .containsExactly(formatResult(0, 100, 1), formatResult(100, 200, 2));
    assertThat(runWithClockStep(Windows.ofSession(ofMillis(100)).withRetention(ofMillis(100))))
        .containsExactly(formatResult(0, 100, 1), formatResult(100, 200, 2));
  }

  @Test
  @ExpectedFailure(bug = "processing-window-repeated", message = "to contain exactly")
  void neverReopensAWindowAfterTheClockHasSteppedBackByOverASecond() {
    assertThat(runWithClockStep(Windows.ofTumbling(ofMillis(100)), 1500))
        .containsExactly(formatResult(0, 100, 1), formatResult(100, 200, 2));
  }

  @Test
  void passesItsResultsToLaterWindowsBeforeTheEndOfBoundedInput() {
    Windows windows = Windows.ofTumbling(ofMillis(100));
    Job job =
        builder ->
            TimedEvent.writeWithTimestamps(
                builder
                    .readJson("events", TimedEvent.class)
                    .withEventTime(EventTime.of(TimedEvent::time, ofMillis(0)))
                    .withBoundedInput()
                    .keyBy(TimedEvent::key, Long.class, TimedEvent::id)
                    .aggregateWindows(
                        "first",
                        windows
                            .withTimeDomain(TimeDomain.PROCESSING_TIME)
                            .withRetention(Duration.ofDays(1)),
                        Codecs.LONG,
                        () -> 0L,
                        Long::sum,
                        Long::sum)
                    .keyBy(_ -> "all", Long.class, WindowResult::value)
                    .aggregateWindows(
                        "second", windows, Codecs.LONG, () -> 0L, Long::sum, Long::sum)
                    .map(result -> result.value().toString()));
    try (var harness = new JobHarness(job)) {
      harness.sendRecord("events", new TimedEvent("a", 5, 1).toJson());
      harness.sendRecord("events", new TimedEvent("b", 7, 2).toJson());
      harness.endInput("events");
      harness.restoreCheckpoint(harness.takeCheckpoint());
      harness.advanceTime(ofMillis(1100));
      assertThat(harness.getRejectedRecords()).isEmpty();
      assertThat(TimedEvent.listOutput(harness)).containsExactly("3 at 99");
    }
  }

  private static List<String> runWithClockStep(Windows windows) {
    return runWithClockStep(windows, 150);
  }

  private static List<String> runWithClockStep(Windows windows, long stepMillis) {
    try (JobHarness first = createHarness(windows);
        JobHarness second = createHarness(windows)) {
      first.sendRecord("events", new TimedEvent("a", 0, 1).toJson());
      first.advanceTime(ofMillis(stepMillis));
      second.restoreCheckpoint(first.takeCheckpoint());
      second.sendRecord("events", new TimedEvent("a", 0, 2).toJson());
      second.advanceTime(ofMillis(300));
      return TimedEvent.listOutput(second);
    }
  }

  private static String formatResult(long startOffset, long endOffset, long id) {
    return WindowModel.formatResult(
        "a", START_MILLIS + startOffset, START_MILLIS + endOffset, List.of(id));
  }

  private static JobHarness createHarness(Windows windows) {
    return new JobHarness(
        job ->
            job.readJson("events", TimedEvent.class)
                .keyBy(TimedEvent.class, TimedEvent::key)
                .aggregateWindows(
                    "ids",
                    windows.withTimeDomain(TimeDomain.PROCESSING_TIME),
                    WindowModelTest.IDS,
                    ArrayList::new,
                    WindowModelTest::addId,
                    WindowModelTest::mergeIds)
                .withView("key-exists", Codecs.BOOLEAN, _ -> true)
                .map(WindowModelTest::formatResult)
                .writeTo("output", Formats.keyedJson(Codecs.STRING, _ -> "")));
  }
}
