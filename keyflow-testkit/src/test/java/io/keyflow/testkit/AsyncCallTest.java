package io.keyflow.testkit;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.keyflow.api.AsyncOptions;
import io.keyflow.api.FailurePolicy;
import io.keyflow.api.Job;
import io.keyflow.api.JobBuilder;
import io.keyflow.api.KeyedStream;
import io.keyflow.api.Stage;
import io.keyflow.api.codec.Codecs;
import io.keyflow.api.evolution.JobComparison;
import io.keyflow.api.evolution.Removals;
import io.keyflow.api.function.AsyncFunction;
import io.keyflow.api.state.ValueStateDescriptor;
import io.keyflow.api.time.EventTime;
import io.keyflow.api.window.Windows;
import io.keyflow.testsupport.ExpectedFailure;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class AsyncCallTest {
  record Scan(String parcel, long time) {}

  record WideScan(String parcel, long time, Optional<String> note) {}

  private record Request(Scan scan, CompletableFuture<Scan> reply) {}

  private static final AsyncOptions NO_RETRIES =
      AsyncOptions.DEFAULT.withRetries(0, Duration.ofMillis(1));

  private final List<Request> requests = new ArrayList<>();

  @Test
  void emitsConcurrentCallsInTheOrderOfEachKey() {
    try (var harness = createHarness(AsyncOptions.DEFAULT)) {
      sendScans(harness, "a", 1, 2, 3);
      sendScans(harness, "b", 4);
      assertThat(listRequestedTimes()).containsExactly(1L, 2L, 3L, 4L);

      completeRequests(harness, 2, 3, 1);
      assertThat(listOutputTimes(harness)).containsExactly(4L);

      completeRequests(harness, 0);
      assertThat(listOutputTimes(harness)).containsExactly(4L, 1L, 2L, 3L);
    }
  }

  @Test
  @ExpectedFailure(bug = "218", message = "the reported changes")
  void reportsARequiredFieldThatPendingEventsLack() {
    record LocatedScan(String parcel, long time, String facility) {}
    Job changedJob =
        builder ->
            builder
                .readJson("scans", LocatedScan.class)
                .keyBy(LocatedScan.class, LocatedScan::parcel)
                .mapAsync(
                    "calls", scan -> startCall(new Scan(scan.parcel(), scan.time())), NO_RETRIES)
                .writeJson("output", Scan.class, Scan::parcel);
    try (var harness = createHarness(NO_RETRIES);
        var changed = new JobHarness(changedJob)) {
      sendScans(harness, "a", 1);

      JobComparison comparison = changed.compareWith(harness.takeCheckpoint(), Removals.NONE);

      assertThat(comparison.changes()).as("the reported changes").isNotEmpty();
    }
  }

  @Test
  @ExpectedFailure(bug = "219", message = "the called events")
  void callsAHealthyKeyBesideTheRetriesOfHeldOnes() {
    try (var harness =
        createHarness(NO_RETRIES.withCapacity(1).withTimeout(Duration.ofSeconds(2)))) {
      IntStream.range(0, 40).forEach(index -> sendScans(harness, "silent-" + index, 1));
      sendScans(harness, "healthy", 2);

      for (int second = 0; second < 200; second++) {
        var _ = catchThrowable(() -> harness.advanceTime(Duration.ofSeconds(1)));
        var _ = catchThrowable(harness::retryHeldEvents);
      }

      assertThat(listRequestedTimes()).as("the called events").contains(2L);
    }
  }

  @Test
  void startsTheOldestWaitingEventWhenCapacityIsFree() {
    try (var harness = createHarness(AsyncOptions.DEFAULT.withCapacity(2))) {
      for (int time = 1; time <= 4; time++) {
        sendScans(harness, "parcel-" + (9 - time), time);
      }
      assertThat(listRequestedTimes()).containsExactly(1L, 2L);

      completeRequests(harness, 1);
      assertThat(listRequestedTimes()).containsExactly(1L, 2L, 3L);
    }
  }

  @Test
  void leavesHalfOfTheCapacityBesideHotKeyWhoseCallsHang() {
    try (var harness = createHarness(AsyncOptions.DEFAULT.withCapacity(20))) {
      sendScans(harness, "hot", IntStream.range(0, 100).toArray());
      assertThat(requests).hasSize(11);

      IntStream.range(0, 20).forEach(index -> sendScans(harness, "parcel-" + index, 100));
      assertThat(requests).hasSize(20);
    }
  }

  @Test
  void callsOneEventAtATimeWithOneCallPerKey() {
    try (var harness = createHarness(AsyncOptions.DEFAULT.withMaxCallsPerKey(1))) {
      sendScans(harness, "a", 1, 2, 3);
      assertThat(listRequestedTimes()).containsExactly(1L);

      completeRequests(harness, 0);
      assertThat(listRequestedTimes()).containsExactly(1L, 2L);
    }
  }

  @Test
  void cancelsAtTheTimeoutAndRetriesWithDoublingBackoff() {
    try (var harness = createHarness(AsyncOptions.DEFAULT)) {
      sendScans(harness, "a", 1);
      harness.advanceTime(Duration.ofMillis(4999));
      assertThat(requests.getFirst().reply()).isNotDone();

      harness.advanceTime(Duration.ofMillis(100));
      assertThat(requests).singleElement().matches(request -> request.reply().isCancelled());
      harness.advanceTime(Duration.ofMillis(1));
      requests.get(1).reply().completeExceptionally(new IOException("refused"));
      harness.applyCompletedCalls();
      harness.advanceTime(Duration.ofMillis(199));
      assertThat(requests).hasSize(2);

      harness.advanceTime(Duration.ofMillis(1));
      completeRequests(harness, 2);
      assertThat(listOutputTimes(harness)).containsExactly(1L);
    }
  }

  @Test
  void ignoresResultOfTimedOutAttemptThatCannotBeCancelled() {
    AsyncFunction<Scan, Scan> function = scan -> startCall(scan).minimalCompletionStage();
    try (var harness = new JobHarness(createJob(function, AsyncOptions.DEFAULT))) {
      sendScans(harness, "a", 1);
      harness.advanceTime(Duration.ofMillis(5100));

      completeRequests(harness, 0);
      assertThat(listOutputTimes(harness)).isEmpty();
      completeRequests(harness, 1);
      assertThat(listOutputTimes(harness)).containsExactly(1L);
    }
  }

  @Test
  void holdsKeyWhoseCallFailsAndContinuesItInOrder() {
    try (var harness = createHarness(NO_RETRIES)) {
      sendScans(harness, "a", 1, 2);
      completeRequests(harness, 1);
      requests.getFirst().reply().completeExceptionally(new IOException("refused"));
      assertThatThrownBy(harness::applyCompletedCalls).hasRootCauseMessage("refused");
      sendScans(harness, "a", 3);
      sendScans(harness, "b", 4);
      completeRequests(harness, 2);

      assertThat(harness.getHeldEvents())
          .containsExactly(
              new HeldEvent(
                  "calls",
                  "a",
                  "{\"parcel\":\"a\",\"time\":1}",
                  "java.io.IOException: refused",
                  3));
      harness.advanceTime(Duration.ofMillis(250));
      completeRequests(harness, 3);
      completeRequests(harness, 5, 4);

      assertThat(listOutputTimes(harness)).containsExactly(4L, 1L, 2L, 3L);
      assertThat(harness.getHeldEvents()).isEmpty();
    }
  }

  @Test
  void leavesHalfOfTheCapacityBesideRetriesOfHeldKeys() {
    try (var harness = createHarness(NO_RETRIES.withCapacity(4))) {
      IntStream.range(0, 4).forEach(index -> sendScans(harness, "bad-" + index, index));
      assertThatThrownBy(() -> harness.advanceTime(Duration.ofMillis(5250)))
          .hasRootCauseMessage("The call did not complete within its timeout of 5000 ms");
      assertThat(requests).hasSize(6);

      sendScans(harness, "a", 10);
      sendScans(harness, "b", 11);
      completeRequests(harness, 6, 7);
      assertThat(listOutputTimes(harness)).containsExactly(10L, 11L);
    }
  }

  @Test
  void rejectsHeldEventDuringItsRetry() {
    try (var harness = createHarness(NO_RETRIES)) {
      sendScans(harness, "a", 1, 2);
      assertThatThrownBy(() -> harness.advanceTime(Duration.ofMillis(5250)));

      harness.rejectHeldEvents();
      assertThat(requests.get(2).reply()).isCancelled();
      completeRequests(harness, 3);

      assertThat(harness.getRejectedRecords()).hasSize(1);
      assertThat(listOutputTimes(harness)).containsExactly(2L);
    }
  }

  @Test
  @SuppressWarnings("NullAway") // A job need not use that checker.
  void rejectsEventsOfFunctionThatThrowsOrReturnsNull() {
    AsyncFunction<Scan, Scan> function =
        scan ->
            switch ((int) scan.time()) {
              case 1 -> throw new IOException("thrown");
              case 2 -> null;
              case 3 -> completedFuture(null);
              case 4 ->
                  CompletableFuture.<Scan>failedFuture(new IOException("failed")).thenApply(x -> x);
              default -> completedFuture(scan);
            };
    Job job =
        builder ->
            readScans(builder)
                .mapAsync("calls", function, NO_RETRIES)
                .withFailurePolicy(FailurePolicy.REJECT)
                .writeJson("output", Scan.class, Scan::parcel);
    try (var harness = new JobHarness(job)) {
      sendScans(harness, "a", 1, 2, 3, 4, 5);

      assertThat(harness.getRejectedRecords())
          .map(RejectedRecord::cause)
          .satisfiesExactly(
              cause -> assertThat(cause).isEqualTo("java.io.IOException: thrown"),
              cause -> assertThat(cause).contains("The function returned null"),
              cause -> assertThat(cause).contains("The call completed with null"),
              cause -> assertThat(cause).isEqualTo("java.io.IOException: failed"));
      assertThat(listOutputTimes(harness)).containsExactly(5L);
    }
  }

  @Test
  void repeatsCallsAfterRestoreAndDiscardsEarlierResults() {
    try (var harness = createHarness(AsyncOptions.DEFAULT)) {
      sendScans(harness, "a", 1, 2);
      HarnessCheckpoint checkpoint = harness.takeCheckpoint();
      requests.getFirst().reply().complete(new Scan("a", 99));

      harness.restoreCheckpoint(checkpoint);
      assertThat(requests.get(1).reply()).isCancelled();
      completeRequests(harness, 2, 3);

      assertThat(listRequestedTimes()).containsExactly(1L, 2L, 1L, 2L);
      assertThat(listOutputTimes(harness)).containsExactly(1L, 2L);
    }
  }

  @Test
  void passesPendingEventsToChangedJob() {
    HarnessCheckpoint checkpoint;
    try (var harness = createHarness(AsyncOptions.DEFAULT)) {
      sendScans(harness, "a", 1, 2);
      checkpoint = harness.takeCheckpoint();
    }
    assertThat(requests).allMatch(request -> request.reply().isCancelled());
    Job widened =
        builder ->
            builder
                .readJson("scans", WideScan.class)
                .keyBy(WideScan.class, WideScan::parcel)
                .mapAsync(
                    "calls", scan -> completedFuture(new Scan("a", scan.time() + 10)), NO_RETRIES)
                .writeJson("output", Scan.class, Scan::parcel);
    Job synchronous =
        builder ->
            readScans(builder)
                .<Scan>process("calls", (scan, context) -> context.emit(scan))
                .writeJson("output", Scan.class, Scan::parcel);
    Job without = builder -> readScans(builder).process("other", (_, _) -> {});

    try (var first = new JobHarness(widened);
        var second = new JobHarness(synchronous);
        var third = new JobHarness(without)) {
      first.restoreCheckpoint(checkpoint);
      second.restoreCheckpoint(checkpoint);

      assertThat(listOutputTimes(first)).containsExactly(11L, 12L);
      assertThat(listOutputTimes(second)).containsExactly(1L, 2L);
      assertThat(third.compareWith(checkpoint, new Removals(Set.of("calls"), Set.of())).changes())
          .anyMatch(change -> change.description().contains("held"));
    }
  }

  @Test
  void closesWindowOnlyAfterItsSlowCallsAlsoIfTheKeyStaysBusy() {
    Job job =
        builder ->
            readScans(builder)
                .mapAsync("calls", this::startCall, AsyncOptions.DEFAULT)
                .keyBy(Scan.class, _ -> "all")
                .aggregateWindows(
                    "counts",
                    Windows.ofTumbling(Duration.ofMillis(10)),
                    Codecs.LONG,
                    () -> 0L,
                    (count, _) -> count + 1)
                .map(result -> new Scan("count", result.windowStart() + result.value()))
                .writeJson("output", Scan.class, Scan::parcel);
    try (var harness = new JobHarness(job)) {
      sendScans(harness, "a", 1, 2, 15, 16);
      sendScans(harness, "b", 25);
      completeRequests(harness, 4, 0);
      assertThat(listOutputTimes(harness)).isEmpty();

      completeRequests(harness, 1, 2);
      assertThat(listOutputTimes(harness)).containsExactly(2L);
      completeRequests(harness, 3);
      assertThat(listOutputTimes(harness)).containsExactly(2L, 12L);
      assertThat(harness.getRejectedRecords()).isEmpty();
    }
  }

  @Test
  void answersReadAfterPositionOnlyWithAllEarlierResults() {
    var count = new ValueStateDescriptor<>("count", Codecs.LONG);
    Job job =
        builder ->
            readScans(builder)
                .mapAsync("calls", this::startCall, AsyncOptions.DEFAULT)
                .keyBy(Scan.class, _ -> "all")
                .process(
                    "counts",
                    (_, context) -> context.get(count).set(context.get(count).getOrDefault(0L) + 1))
                .withState(count)
                .withView("count", count);
    try (var harness = new JobHarness(job)) {
      sendScans(harness, "a", 1);
      sendScans(harness, "b", 2);
      Map<String, String> after = Map.of("after", harness.getLastPosition("scans"));
      completeRequests(harness, 1);
      assertThatThrownBy(() -> harness.queryJson("count", "all", after))
          .hasMessageContaining("awaits its call in stage 'calls'");

      completeRequests(harness, 0);
      assertThat(harness.queryJson("count", "all", after)).contains("2");
    }
  }

  @Test
  void awaitsCallsThatOtherThreadsComplete() {
    AsyncFunction<Scan, Scan> function =
        scan ->
            scan.time() < 0
                ? new CompletableFuture<>()
                : new CompletableFuture<Scan>().completeOnTimeout(scan, 2, MILLISECONDS);
    try (var harness = new JobHarness(createJob(function, AsyncOptions.DEFAULT.withCapacity(4)))) {
      sendScans(harness, "a", IntStream.range(0, 50).toArray());

      harness.awaitRunningCalls(Duration.ofMinutes(1));
      assertThat(listOutputTimes(harness)).hasSize(50).isSorted();

      sendScans(harness, "a", -1);
      assertThatThrownBy(() -> harness.awaitRunningCalls(Duration.ofMillis(1)))
          .hasMessageContaining("still running");
    }
  }

  @Test
  void refusesInvalidDefinitions() {
    Job job =
        builder -> {
          Stage<Scan> calls =
              readScans(builder).mapAsync("calls", _ -> failedFuture(new Error()), NO_RETRIES);
          calls.withTimeToLive(Duration.ofDays(1));
        };

    assertThatThrownBy(() -> JobBuilder.buildGraph(job)).hasMessageContaining("uses mapAsync");
    assertThatThrownBy(() -> NO_RETRIES.withCapacity(0))
        .hasMessage("capacity is 0, expected at least 1");
    assertThatThrownBy(() -> NO_RETRIES.withTimeout(Duration.ZERO))
        .hasMessage("timeout is PT0S, expected 1 ms to 1 day");
  }

  private CompletableFuture<Scan> startCall(Scan scan) {
    requests.add(new Request(scan, new CompletableFuture<>()));
    return requests.getLast().reply();
  }

  private void completeRequests(JobHarness harness, int... indexes) {
    for (int index : indexes) {
      assertThat(requests.get(index).reply().complete(requests.get(index).scan())).isTrue();
      harness.applyCompletedCalls();
    }
  }

  private List<Long> listRequestedTimes() {
    return requests.stream().map(request -> request.scan().time()).toList();
  }

  private JobHarness createHarness(AsyncOptions options) {
    return new JobHarness(createJob(this::startCall, options));
  }

  private static Job createJob(AsyncFunction<Scan, Scan> function, AsyncOptions options) {
    return builder ->
        readScans(builder)
            .mapAsync("calls", function, options)
            .writeJson("output", Scan.class, Scan::parcel);
  }

  private static KeyedStream<Scan> readScans(JobBuilder builder) {
    return builder
        .readJson("scans", Scan.class)
        .withEventTime(EventTime.of(Scan::time, Duration.ZERO))
        .keyBy(Scan.class, Scan::parcel);
  }

  private static void sendScans(JobHarness harness, String parcel, int... times) {
    for (int time : times) {
      harness.sendRecord("scans", "{\"parcel\":\"%s\",\"time\":%d}".formatted(parcel, time));
    }
  }

  private static List<Long> listOutputTimes(JobHarness harness) {
    return harness.getOutput("output").stream()
        .map(record -> Long.valueOf(String.valueOf(record.value()).replaceAll("[^0-9]", "")))
        .toList();
  }
}
