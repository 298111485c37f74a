package io.keyflow.testkit;

import static org.assertj.core.api.Assertions.assertThat;

import io.keyflow.api.Job;
import io.keyflow.api.codec.Codecs;
import io.keyflow.api.format.Formats;
import io.keyflow.api.time.EventTime;
import io.keyflow.api.time.LatePolicy;
import io.keyflow.api.window.WindowResult;
import io.keyflow.api.window.Windows;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class WindowTest {
  private static final Windows TUMBLING = Windows.ofTumbling(Duration.ofMillis(10));

  @ParameterizedTest
  @CsvSource({"10,10,0", "10,10,20", "10,5,5", "10,3,7", "1,1,1"})
  void emitsEachWindowOnceWithAllEventsWithinDisorderBound(int size, int slide, int retention) {
    var random = new SplittableRandom(1);
    long[] timestamps =
        LongStream.range(-100, 100).map(index -> index * 3 - random.nextInt(21)).toArray();
    List<String> expected = new ArrayList<>();
    for (long start = -600; start < 600; start += slide) {
      long windowStart = start;
      long count =
          LongStream.of(timestamps)
              .filter(time -> time >= windowStart && time < windowStart + size)
              .count();
      if (count > 0) {
        expected.add(formatWindow(start, start + size, count));
      }
    }
    Windows windows =
        Windows.ofSliding(Duration.ofMillis(size), Duration.ofMillis(slide))
            .withRetention(Duration.ofMillis(retention));
    try (JobHarness harness = createHarness(windows, 20)) {
      sendEvents(harness, timestamps);
      harness.advanceWatermark(1_000);

      assertThat(getOutputValues(harness)).isEqualTo(expected);
      assertThat(harness.getRejectedRecords()).isEmpty();
      assertThat(harness.queryJson("counts", "k")).isEmpty();
    }
  }

  @Test
  void listsOpenAndRetainedWindows() {
    try (JobHarness harness = createHarness(TUMBLING.withRetention(Duration.ofMillis(5)), 0)) {
      sendEvents(harness, 0, 9);
      assertThat(harness.queryJson("counts", "k")).contains("[" + formatWindow(0, 10, 2) + "]");
      assertThat(getOutputValues(harness)).isEmpty();

      sendEvents(harness, 14);
      assertThat(harness.queryJson("counts", "k"))
          .contains("[" + formatWindow(0, 10, 2) + "," + formatWindow(10, 20, 1) + "]");

      sendEvents(harness, 15);
      assertThat(harness.queryJson("counts", "k")).contains("[" + formatWindow(10, 20, 2) + "]");
    }
  }

  @Test
  void rejectsLateEventByDefaultOnlyIfItsWindowIsClosed() {
    try (JobHarness harness = createHarness(TUMBLING, 0)) {
      sendEvents(harness, 1, 15, 12, 9, Long.MAX_VALUE, 20);

      assertThat(getOutputValues(harness))
          .containsExactly(formatWindow(0, 10, 1), formatWindow(10, 20, 2));
      assertThat(harness.getRejectedRecords())
          .extracting(RejectedRecord::content)
          .containsExactly("9", "9223372036854775807");
    }
  }

  @Test
  void dropsLateEventOnRequest() {
    try (JobHarness harness = createHarness(TUMBLING.withLatePolicy(LatePolicy.DROP), 0)) {
      sendEvents(harness, 1, 15, 9);

      assertThat(getOutputValues(harness)).containsExactly(formatWindow(0, 10, 1));
      assertThat(harness.getRejectedRecords()).isEmpty();
    }
  }

  @Test
  void emitsRetainedWindowAgainForProcessedLateEvent() {
    try (JobHarness harness =
        createHarness(
            TUMBLING.withRetention(Duration.ofMillis(10)).withLatePolicy(LatePolicy.PROCESS), 0)) {
      sendEvents(harness, 1, 15, 9, 20, 8);

      assertThat(getOutputValues(harness))
          .containsExactly(formatWindow(0, 10, 1), formatWindow(0, 10, 2), formatWindow(10, 20, 1));
      assertThat(harness.getRejectedRecords())
          .extracting(RejectedRecord::content)
          .containsExactly("8");
    }
  }

  private static JobHarness createHarness(Windows windows, long maxDisorderMillis) {
    Job job =
        builder ->
            builder
                .readJson("times", Long.class)
                .withEventTime(EventTime.of(Long::longValue, Duration.ofMillis(maxDisorderMillis)))
                .keyBy(Long.class, _ -> "k")
                .aggregateWindows("counts", windows, Codecs.LONG, () -> 0L, (count, _) -> count + 1)
                .writeTo(
                    "output",
                    Formats.keyedJson(WindowResult.createCodec(Codecs.LONG), WindowResult::key));
    return new JobHarness(job).withRestoreAfterEachRecord();
  }

  private static void sendEvents(JobHarness harness, long... timestamps) {
    LongStream.of(timestamps)
        .forEach(timestamp -> harness.sendRecord("times", Long.toString(timestamp)));
  }

  private static List<String> getOutputValues(JobHarness harness) {
    return harness.getOutput("output").stream().map(OutputRecord::value).toList();
  }

  private static String formatWindow(long start, long end, long count) {
    return "{\"key\":\"k\",\"window_start\":%d,\"window_end\":%d,\"value\":%d}"
        .formatted(start, end, count);
  }
}
