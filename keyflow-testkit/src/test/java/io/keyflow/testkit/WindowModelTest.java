package io.keyflow.testkit;

import static java.time.Duration.ofMillis;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import io.keyflow.api.KeyedStream;
import io.keyflow.api.Stage;
import io.keyflow.api.codec.Codec;
import io.keyflow.api.codec.Codecs;
import io.keyflow.api.codec.JsonReader;
import io.keyflow.api.time.LatePolicy;
import io.keyflow.api.window.WindowResult;
import io.keyflow.api.window.Windows;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Compares output, timestamps, rejections and views with {@link WindowModel} for random input. */
class WindowModelTest {
  private static final int SEED_COUNT = Integer.getInteger("windows.seedCount", 150);
  static final Codec<List<Long>> IDS = Codecs.listOf(Codecs.LONG);
  private static final Codec<List<WindowResult<List<Long>>>> VIEW =
      Codecs.listOf(WindowResult.createCodec(IDS));
  private static final List<String> KEYS = List.of("a", "b");

  enum Variant {
    PANES,
    WITHOUT_MERGER,
    MERGER_ADDED_BY_UPGRADE,
    SESSIONS
  }

  @ParameterizedTest
  @EnumSource
  void agreesWithTheModel(Variant variant) {
    for (int seed = 0; seed < SEED_COUNT; seed++) {
      runSeed(variant, seed);
    }
  }

  private static void runSeed(Variant variant, int seed) {
    var random = new SplittableRandom(seed);
    int size = random.nextInt(1, 30);
    Windows windows =
        (variant == Variant.SESSIONS
                ? Windows.ofSession(ofMillis(random.nextInt(1, 12)))
                : Windows.ofSliding(ofMillis(size), ofMillis(random.nextInt(1, size + 1))))
            .withRetention(ofMillis(random.nextBoolean() ? 0 : random.nextInt(40)))
            .withLatePolicy(List.of(LatePolicy.values()).get(random.nextInt(3)));
    long watermark = -150;
    var model = new WindowModel(windows, watermark);
    JobHarness harness =
        createHarness(windows, variant == Variant.PANES || variant == Variant.SESSIONS);
    harness.advanceWatermark(watermark);
    int maxLead = random.nextInt(5, 200);
    for (int step = 0; step < 120; step++) {
      if (random.nextInt(4) == 0) {
        watermark += random.nextInt(random.nextInt(10) == 0 ? 100 : 10);
        harness.advanceWatermark(watermark);
        model.advanceWatermark(watermark);
      } else {
        var event =
            new TimedEvent(
                KEYS.get(random.nextInt(2)), watermark + random.nextInt(-40, maxLead), step);
        harness.sendRecord("events", event.toJson());
        model.addEvent(event);
      }
      if (step == 60) {
        JobHarness previous = harness;
        harness = createHarness(windows, variant != Variant.WITHOUT_MERGER);
        harness.restoreCheckpoint(previous.takeCheckpoint());
        previous.close();
      }
      for (String key : KEYS) {
        assertThat(formatView(harness, key))
            .as("seed %d, step %d, %s", seed, step, windows)
            .isEqualTo(model.formatView(key));
      }
    }
    long finalWatermark = Long.MAX_VALUE - random.nextInt(2);
    harness.advanceWatermark(finalWatermark);
    model.advanceWatermark(finalWatermark);
    assertThat(TimedEvent.listOutput(harness).stream().sorted())
        .as("seed %d, %s", seed, windows)
        .isEqualTo(model.output.stream().sorted().toList());
    assertThat(TimedEvent.listRejectedEvents(harness)).isEqualTo(model.rejectedEvents);
    for (String key : KEYS) {
      assertThat(harness.queryJson("key-exists", key)).isEmpty();
    }
    harness.close();
  }

  private static JobHarness createHarness(Windows windows, boolean hasMerger) {
    return new JobHarness(
        job -> {
          KeyedStream<TimedEvent> events = TimedEvent.readKeyed(job, "events");
          Stage<WindowResult<List<Long>>> stage =
              hasMerger
                  ? events.aggregateWindows(
                      "ids",
                      windows,
                      IDS,
                      ArrayList::new,
                      WindowModelTest::addId,
                      WindowModelTest::mergeIds)
                  : events.aggregateWindows(
                      "ids", windows, IDS, ArrayList::new, WindowModelTest::addId);
          TimedEvent.writeWithTimestamps(
              stage
                  .withView("key-exists", Codecs.BOOLEAN, _ -> true)
                  .map(WindowModelTest::formatResult));
        });
  }

  static List<Long> addId(List<Long> ids, TimedEvent event) {
    ids.add(event.id());
    return ids;
  }

  /** Modifies both arguments, so that an aggregate that is used again gives a wrong result. */
  static List<Long> mergeIds(List<Long> earlier, List<Long> later) {
    earlier.addAll(later);
    later.clear();
    return earlier;
  }

  static Optional<String> formatView(JobHarness harness, String key) {
    return harness.queryJson("ids", key).map(WindowModelTest::formatWindows);
  }

  private static String formatWindows(String json) {
    byte[] bytes = json.getBytes(StandardCharsets.UTF_8);
    return new JsonReader()
        .readDocument(VIEW, bytes, 0, bytes.length).stream()
            .map(WindowModelTest::formatResult)
            .collect(joining("; "));
  }

  static String formatResult(WindowResult<List<Long>> result) {
    return WindowModel.formatResult(
        result.key(), result.windowStart(), result.windowEnd(), result.value());
  }
}
