package io.keyflow.testkit;

import static java.time.Duration.ofMillis;
import static org.assertj.core.api.Assertions.assertThat;

import io.keyflow.api.IntervalJoin;
import io.keyflow.api.Join;
import io.keyflow.api.KeyedStream;
import io.keyflow.api.codec.Codecs;
import io.keyflow.api.time.LatePolicy;
import io.keyflow.api.window.Windows;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.BiFunction;
import java.util.function.Predicate;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Compares joins with nested loops over all accepted events, for random input. */
class JoinModelTest {
  private static final int SEED_COUNT = Integer.getInteger("windows.seedCount", 60);

  /** An event, and the watermark at its arrival less the allowed lateness. */
  private record Arrival(TimedEvent event, long horizon) {}

  private record Run(
      List<Arrival> left, List<Arrival> right, List<String> output, List<String> rejectedEvents) {}

  @Test
  void intervalJoinAgreesWithNestedLoops() {
    for (int seed = 0; seed < SEED_COUNT; seed++) {
      var random = new SplittableRandom(seed);
      long lower = random.nextInt(-60, 30);
      long upper = lower + random.nextInt(2, 80);
      boolean excludesLower = random.nextBoolean();
      boolean excludesUpper = random.nextBoolean();
      LatePolicy policy = List.of(LatePolicy.values()).get(random.nextInt(3));
      int retention = random.nextInt(30);
      Run run =
          runJoin(
              random,
              policy == LatePolicy.PROCESS ? retention : 0,
              (left, right) -> {
                IntervalJoin<TimedEvent, TimedEvent> join =
                    left.intervalJoin(right)
                        .between(ofMillis(lower), ofMillis(upper))
                        .withLatePolicy(policy)
                        .withRetention(ofMillis(retention));
                join = excludesLower ? join.lowerBoundExclusive() : join;
                return excludesUpper ? join.upperBoundExclusive() : join;
              });

      List<String> expected = new ArrayList<>();
      for (Arrival left : run.left) {
        for (Arrival right : run.right) {
          long distance = right.event.time() - left.event.time();
          if (left.event.key().equals(right.event.key())
              && left.event.time() > left.horizon
              && right.event.time() > right.horizon
              && (excludesLower ? distance > lower : distance >= lower)
              && (excludesUpper ? distance < upper : distance <= upper)) {
            expected.add(formatPair(left, right, Math.max(left.event.time(), right.event.time())));
          }
        }
      }
      assertRun(seed, run, policy, expected, arrival -> arrival.event.time() <= arrival.horizon);
    }
  }

  @Test
  void windowJoinAgreesWithNestedLoops() {
    for (int seed = 0; seed < SEED_COUNT; seed++) {
      var random = new SplittableRandom(seed);
      int size = random.nextInt(1, 60);
      int slide = random.nextBoolean() ? size : random.nextInt(size / 6 + 1, size + 1);
      LatePolicy policy = List.of(LatePolicy.values()).get(random.nextInt(3));
      int retention = random.nextInt(30);
      Windows windows =
          Windows.ofSliding(ofMillis(size), ofMillis(slide))
              .withLatePolicy(policy)
              .withRetention(ofMillis(retention));
      Run run =
          runJoin(
              random,
              policy == LatePolicy.PROCESS ? retention : 0,
              (left, right) -> left.join(right).window(windows));

      List<String> expected = new ArrayList<>();
      for (Arrival left : run.left) {
        for (long end : listWindowEnds(left, size, slide)) {
          for (Arrival right : run.right) {
            if (left.event.key().equals(right.event.key())
                && right.event.time() >= end - size
                && right.event.time() < end
                && end - 1 > Math.max(left.horizon, right.horizon)) {
              expected.add(formatPair(left, right, end - 1));
            }
          }
        }
      }
      assertRun(
          seed,
          run,
          policy,
          expected,
          arrival -> listWindowEnds(arrival, size, slide).getFirst() - 1 <= arrival.horizon);
    }
  }

  private static List<Long> listWindowEnds(Arrival arrival, int size, int slide) {
    return LongStream.rangeClosed(arrival.event.time() + 1, arrival.event.time() + size)
        .filter(end -> Math.floorMod(end - size, slide) == 0)
        .boxed()
        .toList();
  }

  private static void assertRun(
      int seed, Run run, LatePolicy policy, List<String> expected, Predicate<Arrival> isLate) {
    // Only an accepted late event can have output that is late for the next stage.
    assertThat(
            run.output.stream()
                .map(line -> policy == LatePolicy.PROCESS ? line.replace(" late", "") : line)
                .sorted())
        .as("seed %d", seed)
        .isEqualTo(expected.stream().sorted().toList());
    assertThat(run.rejectedEvents)
        .as("seed %d", seed)
        .containsExactlyInAnyOrderElementsOf(
            Stream.concat(run.left.stream(), run.right.stream())
                .filter(arrival -> policy != LatePolicy.DROP && isLate.test(arrival))
                .map(arrival -> arrival.event.toJson())
                .toList());
  }

  private static String formatPair(Arrival left, Arrival right, long timestamp) {
    return TimedEvent.appendTimestamp(left.event + " " + right.event, timestamp, false);
  }

  /** Until the first watermark, unfinished scans accumulate while further events arrive. */
  private static Run runJoin(
      SplittableRandom random,
      long allowedLateness,
      BiFunction<KeyedStream<TimedEvent>, KeyedStream<TimedEvent>, Join<TimedEvent, TimedEvent>>
          joinFactory) {
    List<Arrival> leftArrivals = new ArrayList<>();
    List<Arrival> rightArrivals = new ArrayList<>();
    try (var harness = createHarness(joinFactory)) {
      int firstWatermarkStep = random.nextInt(250);
      int stepsPerWatermark = random.nextInt(3, 60);
      long time = -100;
      long horizon = Long.MIN_VALUE;
      for (int step = 0; step < 350; step++) {
        if (step >= firstWatermarkStep && random.nextInt(stepsPerWatermark) == 0) {
          time += random.nextInt(25);
          harness.advanceWatermark(time);
          horizon = time - allowedLateness;
        }
        var event =
            new TimedEvent(
                random.nextInt(8) == 0 ? "a" : "b", time + random.nextInt(-35, 70), step);
        boolean isLeft = random.nextBoolean();
        harness.sendRecord(isLeft ? "left" : "right", event.toJson());
        (isLeft ? leftArrivals : rightArrivals).add(new Arrival(event, horizon));
        if (random.nextInt(100) == 0) {
          harness.restoreCheckpoint(harness.takeCheckpoint());
        }
      }
      harness.advanceWatermark(random.nextBoolean() ? Long.MAX_VALUE : time + 300);
      assertThat(harness.queryJson("key-exists", "a")).isEmpty();
      assertThat(harness.queryJson("key-exists", "b")).isEmpty();
      return new Run(
          leftArrivals,
          rightArrivals,
          TimedEvent.listOutput(harness),
          TimedEvent.listRejectedEvents(harness));
    }
  }

  private static JobHarness createHarness(
      BiFunction<KeyedStream<TimedEvent>, KeyedStream<TimedEvent>, Join<TimedEvent, TimedEvent>>
          joinFactory) {
    return new JobHarness(
        job ->
            TimedEvent.writeWithTimestamps(
                joinFactory
                    .apply(
                        // The silent source keeps the stage without a watermark.
                        TimedEvent.read(job, "left")
                            .mergeWith(TimedEvent.read(job, "silent"))
                            .keyBy(TimedEvent.class, TimedEvent::key),
                        TimedEvent.readKeyed(job, "right"))
                    .apply("pairs", (left, right) -> left + " " + right)
                    .withView("key-exists", Codecs.BOOLEAN, _ -> true)));
  }
}
