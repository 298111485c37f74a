package io.keyflow.worker.dataflow;

import static io.keyflow.worker.dataflow.CountingJob.COUNT;
import static io.keyflow.worker.dataflow.CountingJob.countEvents;
import static io.keyflow.worker.dataflow.CountingJob.readEvents;
import static io.keyflow.worker.dataflow.DataflowFallbackLaterStageTimerTest.DEADLINE;
import static org.assertj.core.api.Assertions.assertThat;

import io.keyflow.api.EventStream;
import io.keyflow.api.Job;
import io.keyflow.api.Stage;
import io.keyflow.testsupport.ExpectedFailure;
import io.keyflow.worker.dataflow.CountingJob.Event;
import io.keyflow.worker.dataflow.DataflowFallbackLaterStageTimerTest.TimeoutFunction;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A fallback applies each key's events in the order of their barriers, if times matter (R2). */
class DataflowFallbackOrderTest {
  private static final List<String> KEYS = TestCluster.KEYS.subList(0, 20);
  private static final int PARTITION_COUNT = 3;
  private static final int MAX_HISTORY_BYTES = 1 << 20;
  private static final long HOUR_MILLIS = 3_600_000;
  private static final Duration TIME_TO_LIVE = Duration.ofSeconds(2);

  /** Events are whole seconds apart, so none is within a barrier interval of a timer. */
  private static final long TIMEOUT_MILLIS = 1500;

  private TestCluster cluster;
  private LostCheckpoints checkpoints;

  static LongStream listSeeds() {
    return LongStream.range(0, Long.getLong("fallback.seeds", 6));
  }

  @AfterEach
  void closeCluster() {
    cluster.close();
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void repeatsTheTimeoutsOfOneStageWithDifferentDelays(long seed) {
    startJob(seed, job -> countTimeouts("first", readEvents(job)), Map.of());
    appendRandomEvents(_ -> cluster.random.nextInt(PARTITION_COUNT), 0);

    assertFallbackKeepsCounts(1);
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void repeatsTheTimeoutsAndExpiriesOfAThirdStage(long seed) {
    startJob(
        seed,
        job -> {
          Stage<Event> first = countEvents("first", readEvents(job), Event::key);
          Stage<Event> second = countEvents("second", first, Event::second);
          countTimeouts("timeouts", second);
          countEvents("expiries", second, Event::key).withTimeToLive(TIME_TO_LIVE);
        },
        Map.of());
    appendRandomEvents(
        index -> seed % 2 == 0 ? index % PARTITION_COUNT : cluster.random.nextInt(PARTITION_COUNT),
        0);

    assertFallbackKeepsCounts(4);
  }

  /** The padding of the events ends the ordering before the late partition is read. */
  @ParameterizedTest
  @MethodSource("listSeeds")
  void staysExactBeyondTheSizeLimitIfEachKeyIsInOneSplit(long seed) {
    startJob(
        seed,
        job -> {
          EventStream<Event> events =
              countEvents("first", readEvents(job), Event::key)
                  .map(event -> new Event(event.key(), "", event.time()));
          countTimeouts("timeouts", events);
          countEvents("expiries", events, Event::key).withTimeToLive(TIME_TO_LIVE);
        },
        Map.of("worker.held-events-size", "256KiB"));
    appendRandomEvents(index -> index % PARTITION_COUNT, 50_000);

    assertFallbackKeepsCounts(3);
  }

  /** The first stage's order decides whether the event before or after the expiry is forwarded. */
  @ParameterizedTest
  @ValueSource(longs = {1, 2})
  void repeatsTheExpiriesOfATimeToLiveThatExceedsTheLostDuration(long forwardedNumber) {
    startNumberingJob(forwardedNumber, Map.of());
    appendEventsAroundTheExpiry(forwardedNumber);

    assertFallbackKeepsCounts(2);
  }

  /** The padding of the other keys' events ends the ordering before the late partition is read. */
  @Test
  void keepsARenewedKeyBeyondTheSizeLimit() {
    startNumberingJob(1, Map.of("worker.held-events-size", "256KiB"));
    for (String key : KEYS.subList(3, KEYS.size())) {
      cluster.source.appendRecord(1, new Event(key, key + " ".repeat(50_000), 0).toJson());
    }
    appendEventsAroundTheExpiry(1);

    assertFallbackKeepsCounts(2);
  }

  /** Only each key's event with {@code forwardedNumber} reaches a stage with a TTL of 14 s. */
  private void startNumberingJob(long forwardedNumber, Map<String, String> settings) {
    startJob(
        1,
        job -> {
          EventStream<Event> events =
              readEvents(job)
                  .keyBy(Event.class, event -> event.second().strip())
                  .<Event>process(
                      "first",
                      (event, context) -> {
                        long number = context.get(COUNT).getOrDefault(0L) + 1;
                        context.get(COUNT).set(number);
                        context.emit(new Event(event.key(), "", number));
                      })
                  .withState(COUNT)
                  .withView("first", COUNT)
                  .filter(event -> event.time() == forwardedNumber);
          countEvents("second", events, Event::key).withTimeToLive(Duration.ofSeconds(14));
        },
        settings);
    cluster.source.appendRecord(0, new Event(KEYS.getFirst(), KEYS.get(1), 0).toJson());
    cluster.source.appendRecord(0, new Event(KEYS.getFirst(), KEYS.get(1), 0).toJson());
    checkpoints.replicateCheckpoints(40);
    checkpoints.saveCheckpoint();
  }

  private void appendEventsAroundTheExpiry(long forwardedNumber) {
    String key = KEYS.getFirst();
    checkpoints.replicateCheckpoints(6);
    cluster.source.appendRecord(0, new Event(key, KEYS.get(2), 0).toJson());
    checkpoints.replicateCheckpoints(20);
    cluster.source.appendRecord(1, new Event(key, KEYS.get(2), 0).toJson());
    checkpoints.replicateCheckpoints(4);
    assertThat(cluster.readCount(1, key)).isEqualTo(forwardedNumber == 1 ? 2 : 1);
  }

  @Test
  void defersNoKeyIfNoStageDependsOnTimes() {
    assertFallbackDefersNoKey(false);
  }

  @Test
  @ExpectedFailure(
      bug = "fallback-slow-deferral",
      message = "calls of the first run and the replay")
  void defersNoKeyIfNoKeyOfALaterStageCanExpire() {
    assertFallbackDefersNoKey(true);
  }

  private void assertFallbackDefersNoKey(boolean hasLongTimeToLive) {
    var callCount = new AtomicInteger();
    startJob(
        1,
        job -> {
          Stage<Event> second =
              countEvents(
                  "second",
                  readEvents(job)
                      .keyBy(Event.class, Event::key)
                      .<Event>process(
                          "first",
                          (event, context) -> {
                            callCount.incrementAndGet();
                            context.emit(event);
                          }),
                  Event::key);
          if (hasLongTimeToLive) {
            second.withTimeToLive(Duration.ofDays(30));
          }
        },
        Map.of());
    cluster.source.appendRecord(0, new Event(KEYS.getFirst(), "", 0).toJson());
    checkpoints.replicateCheckpoints(2);

    checkpoints.startFallback();
    checkpoints.waitUntilRegained();

    assertThat(callCount).as("calls of the first run and the replay").hasValue(2);
  }

  private static void countTimeouts(String name, EventStream<Event> events) {
    events
        .keyBy(Event.class, Event::key)
        .process(name, new TimeoutFunction())
        .withState(COUNT, DEADLINE)
        .withView(name, COUNT);
  }

  private void startJob(long seed, Job job, Map<String, String> settings) {
    cluster = new TestCluster(PARTITION_COUNT, seed).startJob(job, 2, settings);
    checkpoints = new LostCheckpoints(cluster, MAX_HISTORY_BYTES);
    cluster.advanceMillis(1000);
    checkpoints.saveCheckpoint();
  }

  /** Ends with an event for each key whose timer does not become due. */
  private void appendRandomEvents(IntUnaryOperator partitionByKeyIndex, int paddingLength) {
    for (int second = 0; second <= 12; second++) {
      for (int index = 0; index < KEYS.size(); index++) {
        if (second == 12 || cluster.random.nextBoolean()) {
          var event =
              new Event(
                  KEYS.get(index),
                  KEYS.get(cluster.random.nextInt(3)) + " ".repeat(paddingLength),
                  second == 12 || cluster.random.nextInt(3) == 0 ? HOUR_MILLIS : TIMEOUT_MILLIS);
          cluster.source.appendRecord(partitionByKeyIndex.applyAsInt(index), event.toJson());
        }
      }
      checkpoints.replicateCheckpoints(4);
      if (second == 2) {
        checkpoints.saveCheckpoint();
      }
    }
  }

  private void assertFallbackKeepsCounts(int stageCount) {
    List<List<Long>> expectedCounts = readCounts(stageCount);

    cluster.source.getFirstSplitOutage().activateFor(Duration.ofHours(1));
    checkpoints.startFallback();
    checkpoints.replicateCheckpoints(2);
    cluster.source.getFirstSplitOutage().deactivate();
    checkpoints.waitUntilRegained();

    assertThat(readCounts(stageCount)).as("counts after the fallback").isEqualTo(expectedCounts);
  }

  private List<List<Long>> readCounts(int stageCount) {
    return IntStream.range(0, stageCount)
        .mapToObj(stage -> KEYS.stream().map(key -> cluster.readCount(stage, key)).toList())
        .toList();
  }
}
