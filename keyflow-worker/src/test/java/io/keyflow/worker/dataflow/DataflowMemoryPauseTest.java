package io.keyflow.worker.dataflow;

import static io.keyflow.worker.dataflow.CountingJob.COUNT;
import static io.keyflow.worker.dataflow.CountingJob.readEvents;
import static org.assertj.core.api.Assertions.assertThat;

import io.keyflow.api.AsyncOptions;
import io.keyflow.api.EventStream;
import io.keyflow.api.JobBuilder;
import io.keyflow.api.codec.Codecs;
import io.keyflow.api.state.ValueStateDescriptor;
import io.keyflow.api.time.EventTime;
import io.keyflow.api.time.TimeDomain;
import io.keyflow.testsupport.ExpectedFailure;
import io.keyflow.worker.dataflow.CountingJob.Event;
import io.keyflow.worker.memory.MemoryLimits;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** A pause for memory stops none of the work that can end it (L9). */
class DataflowMemoryPauseTest {
  private static final String KEY = TestCluster.KEYS.getFirst();
  private static final int EVENT_COUNT = 200;
  private static final int COUNTING_STAGE = 1;

  @AutoClose private final TestCluster cluster = new TestCluster(2, 1);
  private final List<CompletableFuture<Event>> pendingReplies = new ArrayList<>();
  private boolean isServiceSilent;
  private boolean isServiceFailing;

  @Test
  void continuesTheCallsOfPendingEventsThatFillTheState() {
    startWithPendingEvents();
    limitCapacity((long) (measureStateBytes() / 0.95));

    answerPendingCalls();

    cluster.waitUntil(() -> cluster.sumCounts(COUNTING_STAGE) == EVENT_COUNT);
  }

  @Test
  @ExpectedFailure(bug = "260", message = "the stage's watermark")
  void readsThePartitionWhoseWatermarkWouldFreeTheState() {
    var eventTime = EventTime.of(Event::time, Duration.ZERO).withIdleTimeout(Duration.ofHours(1));
    cluster.startJob(
        job ->
            readEvents(job)
                .withEventTime(eventTime)
                .keyBy(Event.class, Event::key)
                .process(
                    "timers",
                    (event, context) -> context.registerTimer(TimeDomain.EVENT_TIME, event.time())),
        1,
        Map.of("source.time-jump-delay", "500ms"));
    long timeMillis = cluster.events.getWallMillis() - 60_000;
    cluster.source.appendRecord(1, new Event(KEY, "", timeMillis).toJson());
    for (int index = 0; index < 5000; index++) {
      cluster.source.appendRecord(0, new Event(KEY, "", timeMillis + index).toJson());
    }
    cluster.advanceMillis(3000);
    limitCapacity((long) (measureStateBytes() / 0.91));

    cluster.source.appendRecord(1, new Event(KEY, "", timeMillis + 900).toJson());
    cluster.advanceMillis(20_000);

    cluster.takeCheckpoint();
    assertThat(cluster.saved.getClocks("timers").getEventTimeMillis())
        .as("the stage's watermark")
        .isGreaterThan(timeMillis);
  }

  @Test
  @ExpectedFailure(bug = "203", message = "the attempt's failure")
  void waitsInsteadOfFailingWhenFewRecordsAddMuchState() {
    var value = new ValueStateDescriptor<>("value", Codecs.of(byte[].class));
    cluster.startJob(
        job ->
            readEvents(job)
                .keyBy(Event.class, Event::key)
                .process("values", (_, context) -> context.get(value).set(new byte[200_000]))
                .withState(value),
        1,
        Map.of());
    TestWorker worker = cluster.workers.getFirst();
    worker.memory.limits = new MemoryLimits(8 << 20, 4 << 20, "the cgroup");

    TestCluster.KEYS.forEach(key -> cluster.source.appendRecord(0, new Event(key, "", 0).toJson()));
    for (int step = 0; step < 2000; step++) {
      worker.dataflow.sampleStatistics();
      cluster.advanceMillis(1);
    }

    assertThat(
            worker.failure == null
                ? worker.dataflow.sampleStatistics().getStateBytes()
                : Long.MAX_VALUE)
        .as("the state, unless the attempt's failure has discarded it")
        .isLessThanOrEqualTo(8 << 20);
  }

  @Test
  void pausesTheCallsOnceTheirReserveIsUsed() {
    startWithPendingEvents();
    limitCapacity(1);
    int startedCount = pendingReplies.size();

    answerPendingCalls();

    cluster.advanceMillis(3000);
    assertThat(cluster.sumCounts(COUNTING_STAGE)).isEqualTo(startedCount).isLessThan(EVENT_COUNT);
  }

  @Test
  void retriesAHeldCallAndTheEventsBehindItWhileTheStateIsFull() {
    cluster.startJob(this::defineCallingJob, 1, Map.of());
    isServiceFailing = true;
    for (int count = 0; count < 20; count++) {
      cluster.source.appendRecord(0, new Event(KEY, "", 0).toJson());
    }
    cluster.advanceMillis(5000);
    limitCapacity(1);

    isServiceFailing = false;

    cluster.waitUntil(() -> cluster.readCount(COUNTING_STAGE, KEY) == 20);
  }

  @Test
  void advancesTheWatermarkPastAnEmptyPartitionWhileTheStateIsFull() {
    var eventTime = EventTime.of(Event::time, Duration.ZERO);
    cluster.startJob(
        job -> countEvents(readEvents(job).withEventTime(eventTime)),
        1,
        Map.of("source.time-jump-delay", "500ms"));
    long timeMillis = cluster.events.getWallMillis();
    cluster.source.appendRecord(0, new Event(KEY, "", timeMillis).toJson());
    cluster.advanceMillis(3000);
    limitCapacity(1);
    cluster.source.appendRecord(0, new Event(KEY, "", timeMillis + 100).toJson());

    cluster.advanceMillis(20_000);

    cluster.takeCheckpoint();
    assertThat(cluster.readCount(0, KEY)).as("the events that the pause has passed").isOne();
    assertThat(cluster.saved.getClocks("counts").getEventTimeMillis()).isEqualTo(timeMillis - 1);
  }

  private void startWithPendingEvents() {
    cluster.startJob(this::defineCallingJob, 1, Map.of());
    isServiceSilent = true;
    for (int index = 0; index < EVENT_COUNT; index++) {
      String key = TestCluster.KEYS.get(index % 10);
      cluster.source.appendRecord(0, new Event(key, "x".repeat(10_000), 0).toJson());
    }
    cluster.advanceMillis(3000);
  }

  private void answerPendingCalls() {
    isServiceSilent = false;
    pendingReplies.forEach(reply -> reply.complete(new Event(KEY, "", 0)));
  }

  private void defineCallingJob(JobBuilder job) {
    AsyncOptions options = AsyncOptions.DEFAULT.withCapacity(8).withTimeout(Duration.ofMinutes(5));
    countEvents(
        readEvents(job).keyBy(Event.class, Event::key).mapAsync("calls", this::startCall, options));
  }

  private CompletableFuture<Event> startCall(Event event) {
    if (isServiceSilent) {
      pendingReplies.add(new CompletableFuture<>());
      return pendingReplies.getLast();
    }
    return isServiceFailing
        ? CompletableFuture.failedFuture(new IOException("unavailable"))
        : CompletableFuture.completedFuture(new Event(event.key(), "", 0));
  }

  private static void countEvents(EventStream<Event> events) {
    events
        .keyBy(Event.class, Event::key)
        .process(
            "counts",
            (_, context) -> context.get(COUNT).set(context.get(COUNT).getOrDefault(0L) + 1))
        .withState(COUNT)
        .withView("counts", COUNT);
  }

  private void limitCapacity(long capacityBytes) {
    cluster.workers.getFirst().memory.limits =
        new MemoryLimits(Long.MAX_VALUE, capacityBytes, "the cgroup");
    assertThat(measureStateBytes()).isGreaterThan(capacityBytes * 9 / 10);
    cluster.advanceMillis(2000);
  }

  /** A sample has the sizes that the previous one requested. */
  private long measureStateBytes() {
    Dataflow dataflow = cluster.workers.getFirst().dataflow;
    dataflow.sampleStatistics();
    cluster.advanceMillis(100);
    return dataflow.sampleStatistics().getStateBytes();
  }
}
