package io.keyflow.worker.dataflow;

import static io.keyflow.worker.dataflow.CountingJob.countEvents;
import static io.keyflow.worker.dataflow.CountingJob.readEvents;
import static org.assertj.core.api.Assertions.assertThat;

import io.keyflow.api.EventStream;
import io.keyflow.api.FailurePolicy;
import io.keyflow.api.Stage;
import io.keyflow.api.function.KeyedContext;
import io.keyflow.api.function.KeyedFunction;
import io.keyflow.api.time.EventTime;
import io.keyflow.api.time.LatePolicy;
import io.keyflow.api.time.TimeDomain;
import io.keyflow.routing.KeyGroups;
import io.keyflow.testsupport.ExpectedFailure;
import io.keyflow.worker.dataflow.CountingJob.Event;
import io.keyflow.worker.task.OutputBlock;
import java.time.Duration;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A fallback waits only for the held events whose output a lost checkpoint can have had (R2). */
class DataflowFallbackHeldKeyTest {
  private static final String BUSY_KEY = TestCluster.KEYS.getFirst();
  private static final String KEY = TestCluster.KEYS.getLast();
  private static final String OTHER_KEY = TestCluster.KEYS.get(100);
  private static final String STARTS_TIMER = "timer";
  private static final EventTime<Event> BUSY_TIME =
      EventTime.of(Event::time, Duration.ofMillis(100));
  private static final EventTime<Event> SPARSE_TIME =
      EventTime.of(Event::time, Duration.ofSeconds(10)).withIdleTimeout(Duration.ofSeconds(1));

  private final TestCluster cluster = new TestCluster(1, 1);
  private final LostCheckpoints checkpoints = new LostCheckpoints(cluster, Integer.MAX_VALUE);
  private final Set<String> failingKeys = new HashSet<>();

  private final class FailingFunction implements KeyedFunction<Event, Event> {
    @Override
    public void processEvent(Event event, KeyedContext<Event> context) {
      if (event.second().equals(STARTS_TIMER)) {
        context.registerTimer(TimeDomain.PROCESSING_TIME, context.getProcessingTime() + 5000);
      } else {
        checkKey(context.getKey());
        context.emit(event);
      }
    }

    @Override
    public void onTimer(TimeDomain domain, long timestamp, KeyedContext<Event> context) {
      checkKey(context.getKey());
    }

    private void checkKey(String key) {
      if (failingKeys.contains(key)) {
        throw new IllegalStateException("injected");
      }
    }
  }

  private static final class TimerFunction implements KeyedFunction<Event, Event> {
    @Override
    public void processEvent(Event event, KeyedContext<Event> context) {
      context.registerTimer(TimeDomain.EVENT_TIME, event.time());
    }

    @Override
    public void onTimer(TimeDomain domain, long timestamp, KeyedContext<Event> context) {
      context.emit(new Event(context.getKey(), "", timestamp));
    }
  }

  @AfterEach
  void closeCluster() {
    cluster.close();
  }

  /** At a delay of 4000 ms, the event is on time only for its own stage. */
  @ParameterizedTest
  @ValueSource(longs = {0, 4000})
  void doesNotWaitForAKeyThatWasHeldAfterItsStageHadBeenIdle(long delayMillis) {
    startJobWithIdleStage();
    failingKeys.add(KEY);
    appendSparseEvent(KEY, "", delayMillis);
    runBusySource(1000);
    appendSparseEvent(OTHER_KEY, "", 0);
    runBusySource(2000);

    assertFallbackEnds();
  }

  @Test
  void doesNotWaitForATimerThatFailedInAnIdleStage() {
    startJobWithIdleStage();
    failingKeys.add(KEY);
    appendSparseEvent(KEY, STARTS_TIMER, 0);
    runBusySource(7000);

    assertFallbackEnds();
  }

  @Test
  void doesNotWaitForAnEventThatFollowsTheLostCheckpoint() {
    startJobWithIdleStage();
    failingKeys.add(KEY);
    appendSparseEvent(KEY, "", 0);

    assertFallbackEnds();
  }

  /** The later stage had fired the timer of the first event before the second was held. */
  @Test
  void waitsForAnEventThatFailsOnlyInTheReplay() {
    startJobWithIdleStage();
    appendSparseEvent(OTHER_KEY, "", 0);
    runBusySource(5000);
    failingKeys.addAll(Set.of(KEY, OTHER_KEY));
    appendSparseEvent(KEY, "", 0);
    runBusySource(1000);
    assertThat(cluster.readCount(2, OTHER_KEY)).isEqualTo(1);

    checkpoints.startFallback();
    cluster.advanceMillis(1000);
    assertThat(hasFallbackEnded()).isFalse();
    cluster.takeCheckpoint();
    cluster.startAttempt(cluster.workers);
    cluster.advanceMillis(1000);
    assertThat(hasFallbackEnded()).isFalse();

    failingKeys.remove(OTHER_KEY);
    checkpoints.waitUntilRegained();
    failingKeys.clear();
    runBusySource(10_000);
    assertThat(cluster.readCount(2, OTHER_KEY)).as("timers of events that were on time").isOne();
  }

  @Test
  void doesNotRepeatTheRetriesOfARejectedEvent() {
    startJobWithRetries();
    failingKeys.add(KEY);
    cluster.source.appendRecord(0, createEvent(KEY, "", 0));
    runBusySource(9000);

    assertFallbackEnds();

    cluster.takeCheckpoint();
    assertThat(cluster.saved.getOutput(OutputBlock.REJECTED_RECORDS)).hasSize(1);
  }

  @Test
  @ExpectedFailure(bug = "many-rejections-delay-fallback", message = "the fallback has ended")
  void doesNotRepeatTheRetriesOfManyRejectedEvents() {
    startJobWithRetries();
    Stream.iterate(0, index -> index + 1)
        .map(index -> "failing-" + index)
        .filter(key -> KeyGroups.getKeyGroup(key) < 256)
        .limit(600)
        .forEach(
            key -> {
              failingKeys.add(key);
              cluster.source.appendRecord(0, createEvent(key, "", 0));
            });
    runBusySource(9000);

    assertFallbackEnds();
  }

  @Test
  void retriesAnEventThatFailsOnlyInTheReplay() {
    startJobWithRetries();
    failingKeys.add(KEY);
    cluster.source.appendRecord(0, createEvent(KEY, "", 0));
    cluster.source.appendRecord(0, createEvent(OTHER_KEY, "", 0));
    runBusySource(9000);
    failingKeys.add(OTHER_KEY);

    checkpoints.startFallback();
    cluster.advanceMillis(2000);
    failingKeys.remove(OTHER_KEY);
    checkpoints.waitUntilRegained();

    assertThat(cluster.readCount(2, OTHER_KEY)).isEqualTo(1);
  }

  private void startJobWithIdleStage() {
    cluster.addSecondSource();
    cluster.startJob(
        job ->
            countFiredTimers(
                addFailingStage(job.readJson("table", Event.class).withEventTime(SPARSE_TIME))
                    .mergeWith(readEvents(job).withEventTime(BUSY_TIME))),
        2,
        Map.of());
    appendSparseEvent(KEY, "", 0);
    saveFirstCheckpoint();
    runBusySource(2000);
  }

  private void startJobWithRetries() {
    cluster.startJob(
        job ->
            countFiredTimers(
                addFailingStage(readEvents(job).withEventTime(BUSY_TIME))
                    .withFailurePolicy(FailurePolicy.rejectAfterRetries(5))),
        2,
        Map.of());
    saveFirstCheckpoint();
  }

  /** The first watermark waits for {@code source.time-jump-delay}. */
  private void saveFirstCheckpoint() {
    for (int index = 0; index < 200; index++) {
      cluster.source.appendRecord(0, createEvent(BUSY_KEY, "", 0));
      cluster.advanceMillis(250);
    }
    checkpoints.saveCheckpoint();
  }

  private void runBusySource(int durationMillis) {
    for (int index = 0; index < durationMillis / 250; index++) {
      cluster.source.appendRecord(0, createEvent(BUSY_KEY, "", 0));
      checkpoints.replicateCheckpoints(1);
    }
  }

  private void appendSparseEvent(String key, String second, long delayMillis) {
    cluster.table.appendRecord(0, createEvent(key, second, delayMillis));
  }

  private String createEvent(String key, String second, long delayMillis) {
    return new Event(key, second, cluster.events.getWallMillis() - delayMillis).toJson();
  }

  private void assertFallbackEnds() {
    long lostCount = cluster.readCount(2, BUSY_KEY);

    checkpoints.startFallback();
    cluster.advanceMillis(1000);

    assertThat(hasFallbackEnded()).as("the fallback has ended").isTrue();
    assertThat(cluster.readCount(2, BUSY_KEY)).isGreaterThanOrEqualTo(lostCount).isGreaterThan(195);
  }

  private boolean hasFallbackEnded() {
    return cluster.workers.stream().allMatch(worker -> worker.caughtUpAttempt == cluster.attempt);
  }

  private Stage<Event> addFailingStage(EventStream<Event> events) {
    return events.keyBy(Event.class, Event::key).process("earlier", new FailingFunction());
  }

  private static void countFiredTimers(EventStream<Event> events) {
    countEvents(
        "fired",
        events
            .keyBy(Event.class, Event::key)
            .process("timers", new TimerFunction())
            .withLatePolicy(LatePolicy.DROP),
        Event::key);
  }
}
