package io.keyflow.worker.dataflow;

import static io.keyflow.worker.dataflow.CountingJob.COUNT;
import static io.keyflow.worker.dataflow.CountingJob.countEvents;
import static io.keyflow.worker.dataflow.CountingJob.readEvents;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.keyflow.api.Job;
import io.keyflow.api.Stage;
import io.keyflow.api.codec.Codecs;
import io.keyflow.api.function.KeyedContext;
import io.keyflow.api.time.EventTime;
import io.keyflow.api.window.WindowResult;
import io.keyflow.api.window.Windows;
import io.keyflow.operators.view.KeyHeldException;
import io.keyflow.worker.dataflow.CountingJob.Event;
import io.keyflow.worker.task.OutputBlock;
import java.time.Duration;
import java.util.Map;
import java.util.function.BiConsumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class DataflowHeldEventTest {
  private static final String KEY = TestCluster.KEYS.get(0);
  private static final String OTHER_KEY = TestCluster.KEYS.get(1);
  private static final long BAD_TIME = 1;

  private boolean isFixed;

  @ParameterizedTest
  @ValueSource(strings = {"exception", "stack overflow", "fused function", "endless output"})
  void failedCallLeavesNoOutputAndIsAppliedOnceOnAnotherWorker(String fault) {
    Job job =
        defineJob(
            (event, context) -> {
              context.emit(event);
              context.rejectEvent("noted");
              if (event.time() == BAD_TIME && !isFixed) {
                injectFault(fault, context);
              }
            });
    try (var cluster = new TestCluster(1, 1).startJob(job, 3, Map.of())) {
      for (long time = 0; time < 3; time++) {
        cluster.source.appendRecord(0, new Event(KEY, KEY, time).toJson());
        cluster.source.appendRecord(0, new Event(OTHER_KEY, OTHER_KEY, time + 10).toJson());
      }
      cluster.advanceMillis(100);
      cluster.takeCheckpoint();

      assertThatThrownBy(() -> cluster.readCount(0, KEY)).isInstanceOf(KeyHeldException.class);
      assertThat(cluster.readCount(0, OTHER_KEY)).isEqualTo(3);
      assertThat(cluster.readCount(1, KEY)).isEqualTo(1);
      assertThat(cluster.saved.getOutput(0)).hasSize(4);
      assertThat(cluster.saved.getOutput(OutputBlock.REJECTED_RECORDS)).hasSize(4);
      assertThat(cluster.workers).allMatch(worker -> worker.failure == null);

      isFixed = true;
      cluster.startAttempt(cluster.workers.reversed());
      cluster.advanceMillis(100);
      cluster.startAttempt(cluster.workers.subList(1, 2));
      cluster.advanceMillis(100);
      cluster.takeCheckpoint();

      assertThat(cluster.readCount(0, KEY)).isEqualTo(3);
      assertThat(cluster.readCount(1, KEY)).isEqualTo(3);
      assertThat(cluster.saved.getOutput(0)).hasSize(6).doesNotHaveDuplicates();
      assertThat(cluster.saved.getOutput(OutputBlock.REJECTED_RECORDS))
          .hasSize(6)
          .anyMatch(json -> json.contains("\"partition\":\"0\",\"offset\":2"));
    }
  }

  @Test
  void sendsOutputOfOneCallThatExceedsAFrame() {
    Job job =
        defineJob(
            (event, context) -> {
              for (int index = 0; index < 1000; index++) {
                context.emit(new Event("x".repeat(40_000), TestCluster.KEYS.get(index % 200), 0));
              }
            });
    try (var cluster = new TestCluster(1, 1).startJob(job, 2, Map.of())) {
      cluster.source.appendRecord(0, new Event(KEY, "", 0).toJson());

      cluster.waitUntil(() -> cluster.sumCounts(1) >= 1000);

      assertThat(cluster.sumCounts(1)).isEqualTo(1000);
    }
  }

  @Test
  void inputPausesAtTheLimitWhileCheckpointsContinue() {
    Job job = defineJob((event, _) -> failUnlessFixed(event));
    try (var cluster =
        new TestCluster(1, 1).startJob(job, 2, Map.of("worker.held-events-size", "10KiB"))) {
      cluster.waitUntilCaughtUp();
      for (int index = 0; index < 500; index++) {
        cluster.source.appendRecord(0, new Event(KEY, KEY, BAD_TIME).toJson());
        cluster.advanceMillis(5);
      }
      cluster.takeCheckpoint();
      assertThat(cluster.saved.sumOffsets()).isBetween(30L, 100L);

      isFixed = true;
      cluster.advanceMillis(10_000);

      assertThat(cluster.readCount(0, KEY)).isEqualTo(500);
    }
  }

  @Test
  void windowOfTheNextStageWaitsForHeldEvents() {
    Job job =
        builder ->
            readEvents(builder)
                .withEventTime(EventTime.of(Event::time, Duration.ZERO))
                .keyBy(Event.class, Event::key)
                .process(
                    "first",
                    (Event event, KeyedContext<Event> context) -> {
                      failUnlessFixed(event);
                      context.emit(event);
                    })
                .keyBy(Event.class, Event::second)
                .aggregateWindows(
                    "windows",
                    Windows.ofTumbling(Duration.ofMillis(100)),
                    Codecs.LONG,
                    () -> 0L,
                    (count, _) -> count + 1)
                .map(WindowResult::value)
                .writeJson("output", Long.class, _ -> "");
    try (var cluster =
        new TestCluster(1, 1).startJob(job, 2, Map.of("source.time-jump-delay", "1s"))) {
      cluster.source.appendRecord(0, new Event(KEY, KEY, BAD_TIME).toJson());
      cluster.source.appendRecord(0, new Event(OTHER_KEY, KEY, 2).toJson());
      cluster.source.appendRecord(0, new Event(OTHER_KEY, KEY, 150).toJson());
      cluster.advanceMillis(3000);
      cluster.takeCheckpoint();
      cluster.startAttempt(cluster.workers);
      cluster.advanceMillis(3000);

      isFixed = true;
      cluster.advanceMillis(30_000);
      cluster.takeCheckpoint();

      assertThat(cluster.saved.getOutput(0)).containsExactly("2");
      assertThat(cluster.saved.getOutput(OutputBlock.REJECTED_RECORDS)).isEmpty();
    }
  }

  private void failUnlessFixed(Event event) {
    if (event.time() == BAD_TIME && !isFixed) {
      throw new IllegalArgumentException("bad time");
    }
  }

  private static void injectFault(String fault, KeyedContext<Event> context) {
    switch (fault) {
      case "exception" -> throw new IllegalArgumentException("bad time");
      case "stack overflow" -> emitRecursively(context, Integer.MAX_VALUE);
      case "fused function" -> context.emit(new Event(KEY, KEY, -1));
      default -> {
        var large = new Event("x".repeat(1 << 20), KEY, 0);
        for (int index = 0; index < 10_000; index++) {
          context.emit(large);
        }
      }
    }
  }

  private static void emitRecursively(KeyedContext<Event> context, int depth) {
    context.emit(new Event(KEY, KEY, 0));
    context.get(COUNT).set(-1L);
    if (depth > 0) {
      emitRecursively(context, depth - 1);
    }
  }

  /** Counts by key, runs {@code function}, and writes and counts its output by second key. */
  private static Job defineJob(BiConsumer<Event, KeyedContext<Event>> function) {
    return builder -> {
      Stage<Event> first =
          readEvents(builder)
              .keyBy(Event.class, Event::key)
              .process(
                  "first",
                  (Event event, KeyedContext<Event> context) -> {
                    context.get(COUNT).set(context.get(COUNT).getOrDefault(0L) + 1);
                    function.accept(event, context);
                  })
              .withState(COUNT)
              .withView("first", COUNT);
      countEvents("second", first, Event::second);
      first
          .filter(event -> Math.toIntExact(event.time() < 0 ? Long.MAX_VALUE : 0) == 0)
          .writeJson("output", Event.class, Event::second);
    };
  }
}
