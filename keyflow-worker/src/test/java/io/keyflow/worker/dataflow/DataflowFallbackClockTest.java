package io.keyflow.worker.dataflow;

import static io.keyflow.worker.dataflow.CountingJob.COUNT;
import static io.keyflow.worker.dataflow.CountingJob.countEvents;
import static io.keyflow.worker.dataflow.CountingJob.readEvents;
import static org.assertj.core.api.Assertions.assertThat;

import io.keyflow.api.EventStream;
import io.keyflow.api.Job;
import io.keyflow.api.Stage;
import io.keyflow.api.codec.Codecs;
import io.keyflow.api.function.KeySelector;
import io.keyflow.api.function.KeyedContext;
import io.keyflow.api.function.KeyedFunction;
import io.keyflow.api.state.ValueStateDescriptor;
import io.keyflow.api.time.EventTime;
import io.keyflow.api.time.TimeDomain;
import io.keyflow.testsupport.ExpectedFailure;
import io.keyflow.worker.dataflow.CountingJob.Event;
import io.keyflow.worker.shuffle.Progress;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A fallback repeats the expiries and timers of the lost checkpoints, without waiting (R2, K6). */
class DataflowFallbackClockTest {
  private static final List<String> KEYS = TestCluster.KEYS.subList(0, 20);
  private static final int PARTITION_COUNT = 3;
  private static final int MAX_HISTORY_BYTES = 1 << 20;
  private static final long PERIOD_MILLIS = 700;
  private static final ValueStateDescriptor<Long> DEADLINE =
      new ValueStateDescriptor<>("deadline", Codecs.LONG);

  /** Each counts its fired timers. An event's time is a delay. */
  private enum TimerFunction implements KeyedFunction<Event, Event> {
    DELAY,
    PERIODIC,
    INACTIVITY;

    @Override
    public void processEvent(Event event, KeyedContext<Event> context) {
      Long previous = context.get(DEADLINE).get();
      if (this == INACTIVITY && previous != null) {
        context.deleteTimer(TimeDomain.PROCESSING_TIME, previous);
      }
      if (this != PERIODIC || previous == null) {
        context.get(DEADLINE).set(context.getProcessingTime() + event.time());
        context.registerTimer(TimeDomain.PROCESSING_TIME, context.get(DEADLINE).get());
      }
    }

    @Override
    public void onTimer(TimeDomain domain, long timestamp, KeyedContext<Event> context) {
      context.get(COUNT).set(context.get(COUNT).getOrDefault(0L) + 1);
      context.emit(new Event(context.getKey(), "", PERIOD_MILLIS));
      if (this == PERIODIC) {
        context.registerTimer(domain, context.getProcessingTime() + PERIOD_MILLIS);
      }
    }
  }

  /** Counts events and timers. An event with a second key has a timer, whose delay is that key. */
  private record RenewingFunction(TimeDomain timerDomain) implements KeyedFunction<Event, Event> {
    @Override
    public void processEvent(Event event, KeyedContext<Event> context) {
      onTimer(timerDomain, 0, context);
      if (!event.second().isEmpty()) {
        context.registerTimer(timerDomain, event.time() + Long.parseLong(event.second()));
      }
    }

    @Override
    public void onTimer(TimeDomain domain, long timestamp, KeyedContext<Event> context) {
      context.get(COUNT).set(context.get(COUNT).getOrDefault(0L) + 1);
    }
  }

  private TestCluster cluster;
  private boolean isPartitionedByKey;
  private LostCheckpoints checkpoints;

  static LongStream listSeeds() {
    return LongStream.range(0, Long.getLong("fallback.seeds", 12));
  }

  @AfterEach
  void closeCluster() {
    cluster.close();
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void repeatsEveryExpiry(long seed) {
    isPartitionedByKey = seed % 2 == 0;
    startExpiringJob(seed, MAX_HISTORY_BYTES, Map.of());
    for (int fallbackIndex = 0; fallbackIndex < 2; fallbackIndex++) {
      appendRandomEvents(30);
      List<Long> expectedFirst = readCounts(0);
      List<Long> expectedSecond = readCounts(1);
      // These arrive after the lost checkpoint.
      for (int index = 0; index < 5; index++) {
        appendEvent(new Event(KEYS.get(index), KEYS.get(index), 0));
        expectedFirst.set(index, expectedFirst.get(index) + 1);
        expectedSecond.set(index, expectedSecond.get(index) + 1);
      }

      fallBackWithALatePartition();

      assertThat(readCounts(0)).isEqualTo(expectedFirst);
      // A key's output keeps the order of the replay, in which its partitions interleave
      // differently.
      assertCountsAbove(1, expectedSecond, isPartitionedByKey ? 0 : 1000);
      checkpoints.saveCheckpoint();
    }
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void expiresNoFurtherKeyIfHistoryOrHeldEventsAreAtTheirLimit(long seed) {
    startExpiringJob(
        seed,
        seed % 2 == 0 ? 2000 : MAX_HISTORY_BYTES,
        Map.of("worker.held-events-size", seed % 2 == 0 ? "1MiB" : "1KiB"));
    appendRandomEvents(60);
    List<List<Long>> lostCounts = List.of(readCounts(0), readCounts(1));

    fallBackWithALatePartition();

    assertCountsAbove(0, lostCounts.getFirst(), 1000);
    assertCountsAbove(1, lostCounts.getLast(), 1000);
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void repeatsEveryExpiryAfterARecoveryDuringTheReplay(long seed) {
    startExpiringJob(seed, MAX_HISTORY_BYTES, Map.of());
    appendRandomEvents(30);
    List<List<Long>> lostCounts = List.of(readCounts(0), readCounts(1));

    fallBackAndRecoverDuringTheReplay();

    assertThat(readCounts(0)).isEqualTo(lostCounts.getFirst());
    // The first stage no longer knows the latest barrier of each key's output.
    assertCountsAbove(1, lostCounts.getLast(), 1000);
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void firesEveryLostTimerAfterARecoveryDuringTheReplay(long seed) {
    List<List<Long>> lostCounts = runPeriodicTimers(seed);
    long lostMillis = cluster.events.getWallMillis();

    fallBackAndRecoverDuringTheReplay();

    // The second recovery can lose the keys' times, and then waits for the timers.
    int periodCount = (int) ((cluster.events.getWallMillis() - lostMillis) / PERIOD_MILLIS);
    assertCountsAbove(0, lostCounts.getFirst(), periodCount + 2);
    assertCountsAbove(1, lostCounts.getLast(), periodCount + 2);
  }

  @ParameterizedTest
  @ValueSource(longs = {0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11})
  void waitsForNoTimerAfterARecoveryDuringTheReplay(long seed) {
    List<List<Long>> lostCounts = runPeriodicTimers(seed);

    fallBackAndRecoverDuringTheReplay();

    assertCountsAbove(0, lostCounts.getFirst(), 3);
    assertCountsAbove(1, lostCounts.getLast(), 3);
  }

  /** Returns the fired timer counts of both stages at the last replicated checkpoint. */
  private List<List<Long>> runPeriodicTimers(long seed) {
    startJob(
        seed,
        job ->
            countTimers(
                "second",
                countTimers("first", readEvents(job), Event::key, TimerFunction.PERIODIC),
                Event::key,
                TimerFunction.PERIODIC));
    for (int barrierIndex = 0; barrierIndex < 40; barrierIndex++) {
      appendEvent(new Event(selectKey(), "", PERIOD_MILLIS));
      checkpoints.replicateCheckpoints(1);
      if (barrierIndex == 5) {
        checkpoints.saveCheckpoint();
      }
    }
    return List.of(readCounts(0), readCounts(1));
  }

  private void fallBackAndRecoverDuringTheReplay() {
    cluster.source.getFirstSplitOutage().activateFor(Duration.ofHours(1));
    checkpoints.startFallback();
    cluster.advanceMillis(300);
    checkpoints.saveCheckpoint();
    assertThat(cluster.saved.getClocks("first").hasRegainTimes()).isTrue();

    checkpoints.startFallback();
    checkpoints.replicateCheckpoints(2);
    cluster.source.getFirstSplitOutage().deactivate();
    checkpoints.waitUntilRegained();
  }

  @ParameterizedTest
  @CsvSource({
    "PROCESSING_TIME, 3000, 3",
    "PROCESSING_TIME, 6000, 2",
    "EVENT_TIME, 3000, 3",
    "EVENT_TIME, 6000, 2"
  })
  void repeatsATimerBeforeOrAfterTheExpiry(TimeDomain domain, long delayMillis, long expected) {
    startJob(
        1,
        job ->
            readEvents(job)
                .withEventTime(EventTime.of(Event::time, Duration.ZERO))
                .keyBy(Event.class, Event::key)
                .process("first", new RenewingFunction(domain))
                .withState(COUNT)
                .withView("first", COUNT)
                .withTimeToLive(Duration.ofSeconds(4)));
    // The first watermark waits for source.time-jump-delay.
    for (int barrierIndex = -70; barrierIndex < 28; barrierIndex++) {
      long nowMillis = cluster.events.getWallMillis();
      if (barrierIndex == 0 || barrierIndex == 26) {
        appendEvent(
            new Event(KEYS.getFirst(), barrierIndex == 0 ? "" + delayMillis : "", nowMillis));
      }
      for (int partition = 0; partition < PARTITION_COUNT; partition++) {
        cluster.source.appendRecord(partition, new Event(KEYS.getLast(), "", nowMillis).toJson());
      }
      checkpoints.replicateCheckpoints(1);
      if (barrierIndex == 0) {
        checkpoints.saveCheckpoint();
      }
    }
    assertThat(readCounts(0).getFirst()).isEqualTo(expected);

    fallBackWithALatePartition();

    assertThat(readCounts(0).getFirst()).isEqualTo(expected);
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void firesEachRelativeTimerOfTheLostCheckpointAndNoneEarly(long seed) {
    assertRelativeTimersFire(seed, 300, 1500);
  }

  @ParameterizedTest
  @ValueSource(longs = {0, 1, 2, 3, 4, 6, 7, 8, 10, 11})
  void firesRelativeTimersOfAnyDelayWithoutWaiting(long seed) {
    assertRelativeTimersFire(seed, 0, 1500);
  }

  /** The limit is that of docs/fallbacks.md: the unsaved duration plus 1 s. */
  @ParameterizedTest
  @ValueSource(longs = {5, 9})
  void firesEachRelativeTimerAfterADelayBelowTheBarrierInterval(long seed) {
    assertRelativeTimersFire(seed, 0, 11_000);
  }

  /** A key with such a delay sees the present time. */
  @ParameterizedTest
  @ValueSource(longs = {5, 9})
  @ExpectedFailure(bug = "fallback-unknown-times", message = "simulated duration of the fallback")
  void waitsForNoTimerAfterADelayBelowTheBarrierInterval(long seed) {
    assertRelativeTimersFire(seed, 0, 1500);
  }

  private void assertRelativeTimersFire(long seed, long minDelayMillis, long maxDurationMillis) {
    startJob(seed, job -> countTimers("first", readEvents(job), Event::key, TimerFunction.DELAY));
    List<Event> deadlines = new ArrayList<>();
    for (int barrierIndex = 0; barrierIndex < 40; barrierIndex++) {
      var event = new Event(selectKey(), "", minDelayMillis + cluster.random.nextInt(9000));
      long dueMillis = cluster.events.getWallMillis() + event.time();
      // Two close timers of one key can become equal in a replay.
      if (deadlines.stream()
          .noneMatch(
              timer ->
                  timer.key().equals(event.key()) && Math.abs(timer.time() - dueMillis) < 300)) {
        deadlines.add(new Event(event.key(), "", dueMillis));
        appendEvent(event);
      }
      checkpoints.replicateCheckpoints(1);
    }
    List<Long> lostCounts = readCounts(0);

    fallBackWithALatePartition(maxDurationMillis);

    for (String key : KEYS) {
      long dueCount =
          deadlines.stream()
              .filter(
                  timer ->
                      timer.key().equals(key) && timer.time() <= cluster.events.getWallMillis())
              .count();
      assertThat(cluster.readCount(0, key)).isBetween(lostCounts.get(KEYS.indexOf(key)), dueCount);
    }
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void catchesUpWithThePeriodicTimersOfLaterStages(long seed) {
    startJob(
        seed,
        job -> {
          Stage<Event> first = countEvents("first", readEvents(job), Event::key);
          Stage<Event> second = countTimers("second", first, Event::second, TimerFunction.PERIODIC);
          countTimers("third", second, Event::key, TimerFunction.PERIODIC);
        });
    for (int barrierIndex = 0; barrierIndex < 100; barrierIndex++) {
      int keyIndex = cluster.random.nextInt(KEYS.size());
      cluster.source.appendRecord(
          keyIndex % PARTITION_COUNT,
          new Event(KEYS.get(keyIndex), selectKey(), PERIOD_MILLIS).toJson());
      checkpoints.replicateCheckpoints(1);
      if (barrierIndex == 10) {
        checkpoints.saveCheckpoint();
      }
    }
    List<List<Long>> lostCounts = List.of(readCounts(1), readCounts(2));

    fallBackWithALatePartition();

    assertCountsAbove(1, lostCounts.getFirst(), 3);
    assertCountsAbove(2, lostCounts.getLast(), 3);
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void firesOnlyTheInactivityTimersThatNoEventHadReplaced(long seed) {
    startJob(
        seed, job -> countTimers("first", readEvents(job), Event::key, TimerFunction.INACTIVITY));
    // Gaps are at most 2.1 s or at least 3 s.
    for (int second = 0; second <= 12; second++) {
      for (String key : KEYS) {
        if (second == 12 || cluster.random.nextBoolean()) {
          appendEvent(new Event(key, "", 2600));
        }
      }
      checkpoints.replicateCheckpoints(second == 12 ? 1 : 4);
      if (second == 1) {
        checkpoints.saveCheckpoint();
      }
    }
    List<Long> lostCounts = readCounts(0);

    fallBackWithALatePartition();

    assertThat(readCounts(0)).isEqualTo(lostCounts).contains(1L);
  }

  @Test
  void keepsTheOrderOfOneKeysOutputInALaterStageThatSortsItsEvents() {
    startJob(
        1,
        job ->
            readEvents(job)
                .keyBy(Event.class, Event::key)
                .<Event>process(
                    "first",
                    (event, context) -> {
                      context.get(COUNT).set(context.get(COUNT).getOrDefault(0L) + 1);
                      context.emit(new Event(event.key(), "", context.get(COUNT).get()));
                    })
                .withState(COUNT)
                .withView("first", COUNT)
                .keyBy(Event.class, Event::key)
                .<Event>process(
                    "second",
                    (event, context) -> {
                      context.get(COUNT).set(event.time());
                      context.registerTimer(
                          TimeDomain.PROCESSING_TIME, context.getProcessingTime());
                    })
                .withState(COUNT)
                .withView("second", COUNT));
    appendRandomEvents(30);

    fallBackWithALatePartition();

    assertThat(readCounts(1)).isEqualTo(readCounts(0));
  }

  @Test
  void doesNotHoldAnEventThatFailsOnlyAtItsFirstProcessingTime() {
    startJob(
        1,
        job ->
            countEvents(
                "second",
                readEvents(job)
                    .keyBy(Event.class, Event::key)
                    .<Event>process(
                        "first",
                        (event, context) -> {
                          if (context.getProcessingTime() < event.time()) {
                            throw new IllegalStateException("too early");
                          }
                          context.emit(event);
                        }),
                Event::key));
    appendEvent(new Event(KEYS.getFirst(), "", cluster.events.getWallMillis() + 1000));
    checkpoints.replicateCheckpoints(12);

    checkpoints.startFallback();
    checkpoints.waitUntilRegained();

    assertThat(readCounts(1).getFirst()).isEqualTo(1);
  }

  @Test
  void repeatsEveryExpiryAfterAStageThatHoldsAnotherKey() {
    isPartitionedByKey = true;
    startJob(
        1,
        job ->
            countEvents(
                    "second",
                    readEvents(job)
                        .keyBy(Event.class, Event::key)
                        .<Event>process(
                            "first",
                            (event, context) -> {
                              if (event.time() < 0) {
                                throw new IllegalArgumentException("time is negative");
                              }
                              context.emit(event);
                            }),
                    Event::key)
                .withTimeToLive(Duration.ofSeconds(2)));
    cluster.source.appendRecord(0, new Event(TestCluster.KEYS.getLast(), "", -1).toJson());
    appendRandomEvents(30);
    List<Long> lostCounts = readCounts(1);

    fallBackWithALatePartition();

    assertThat(readCounts(1)).isEqualTo(lostCounts);
  }

  @Test
  void keepsAKeyWhoseRenewalTheReplayDerivesFromALaterDuplicate() {
    startJob(
        1,
        job ->
            countEvents(
                    "second",
                    readEvents(job)
                        .keyBy(Event.class, Event::key)
                        .<Event>process(
                            "first",
                            (event, context) -> {
                              if (context.get(COUNT).get() == null) {
                                context.get(COUNT).set(1L);
                                context.emit(event);
                              }
                            })
                        .withState(COUNT),
                    Event::second)
                .withTimeToLive(Duration.ofSeconds(6)));
    appendEvent(new Event(KEYS.get(1), KEYS.getFirst(), 0));
    checkpoints.replicateCheckpoints(16);
    checkpoints.saveCheckpoint();
    String duplicate = new Event(KEYS.get(2), KEYS.getFirst(), 0).toJson();
    cluster.source.appendRecord(0, duplicate);
    checkpoints.replicateCheckpoints(16);
    cluster.source.appendRecord(1, duplicate);
    checkpoints.replicateCheckpoints(1);

    fallBackWithALatePartition();

    assertThat(readCounts(1).getFirst()).isEqualTo(2);
  }

  @Test
  @ExpectedFailure(bug = "fallback-unknown-times", message = "counts after the fallback")
  void repeatsEveryExpiryWithoutAHistory() {
    startExpiringJob(1, 0, Map.of());
    appendRandomEvents(30);
    List<Long> lostCounts = readCounts(0);

    fallBackWithALatePartition();

    assertThat(readCounts(0)).as("counts after the fallback").isEqualTo(lostCounts);
  }

  @Test
  @ExpectedFailure(bug = "fallback-unknown-times", message = "simulated duration of the fallback")
  void waitsForNoTimerWithoutAHistory() {
    startJob(
        1,
        job -> countTimers("first", readEvents(job), Event::key, TimerFunction.DELAY),
        0,
        Map.of());
    cluster.source.appendRecord(0, new Event(KEYS.getFirst(), "", 8000).toJson());
    checkpoints.replicateCheckpoints(36);

    fallBackWithALatePartition();

    assertThat(readCounts(0).getFirst()).isEqualTo(1);
  }

  @Test
  void firesNoInactivityTimerInALongIntervalWithoutBarriers() {
    startJob(1, job -> countTimers("first", readEvents(job), Event::key, TimerFunction.INACTIVITY));
    for (int index = 0; index < 20; index++) {
      cluster.source.appendRecord(0, new Event(KEYS.getFirst(), "", 2000).toJson());
      cluster.advanceMillis(200);
      if (index == 0) {
        checkpoints.replicateCheckpoint();
      }
    }
    cluster.source.appendRecord(0, new Event(KEYS.getFirst(), "", 3_600_000).toJson());
    checkpoints.replicateCheckpoints(1);

    checkpoints.startFallback();
    checkpoints.waitUntilRegained();

    assertThat(readCounts(0).getFirst()).isZero();
  }

  @Test
  void firesNoTimerOfARetriedEventEarly() {
    var isFailing = new AtomicBoolean(true);
    List<Long> processingTimes = new ArrayList<>();
    startJob(
        1,
        job ->
            forwardEvents(
                readEvents(job),
                _ -> isFailing.get(),
                context -> processingTimes.add(context.getProcessingTime())));
    cluster.source.appendRecord(0, new Event(KEYS.getFirst(), "", 0).toJson());
    checkpoints.replicateCheckpoints(8);
    isFailing.set(false);
    checkpoints.replicateCheckpoints(16);

    fallBackWithALatePartition();

    assertThat(processingTimes).hasSize(2).isSorted();
  }

  @Test
  void keepsAKeyWhoseRenewalIsHeldOnlyInTheReplay() {
    var isFailing = new AtomicBoolean();
    startJob(
        1,
        job ->
            countEvents(
                    "second",
                    forwardEvents(
                        readEvents(job),
                        event -> isFailing.get() && event.key().equals(KEYS.get(1)),
                        _ -> {}),
                    Event::second)
                .withTimeToLive(Duration.ofSeconds(6)));
    for (int index = 0; index < 3; index++) {
      cluster.source.appendRecord(0, new Event(KEYS.get(index), KEYS.getFirst(), 0).toJson());
      checkpoints.replicateCheckpoints(16);
      if (index == 0) {
        checkpoints.saveCheckpoint();
      }
    }
    isFailing.set(true);

    fallBackWithALatePartition();

    assertThat(readCounts(1).getFirst()).isEqualTo(2);
  }

  @Test
  void firesNoTimerBeforeOutputThatAnotherPartitionHasOvertaken() {
    startJob(
        1,
        job ->
            countTimers(
                "second",
                countEvents("first", readEvents(job), Event::key),
                Event::second,
                TimerFunction.INACTIVITY));
    cluster.source.appendRecord(1, new Event(KEYS.get(1), KEYS.getFirst(), 3000).toJson());
    checkpoints.replicateCheckpoints(1);
    cluster.source.appendRecord(0, new Event(KEYS.get(1), KEYS.getFirst(), 3_600_000).toJson());
    checkpoints.replicateCheckpoints(20);
    cluster.source.appendRecord(1, new Event(KEYS.get(1), KEYS.getLast(), 3_600_000).toJson());
    checkpoints.replicateCheckpoints(1);

    fallBackWithALatePartition(5000);

    assertThat(readCounts(1).getFirst()).isZero();
  }

  @Test
  void appliesTheEventsThatHadPrecededAFailingOne() {
    startJob(
        1,
        job ->
            countEvents(
                "second",
                forwardEvents(readEvents(job), event -> event.time() < 0, _ -> {}),
                Event::key));
    cluster.source.appendRecord(0, new Event(KEYS.getFirst(), "", 0).toJson());
    checkpoints.replicateCheckpoints(4);
    cluster.source.appendRecord(1, new Event(KEYS.getFirst(), "", -1).toJson());
    checkpoints.replicateCheckpoints(4);

    fallBackWithALatePartition();

    assertThat(readCounts(1).getFirst()).isEqualTo(1);
  }

  @Test
  void reportsTheLagBehindAHeldKeyAfterAFallback() {
    startJob(
        1,
        job ->
            countEvents(
                "second",
                forwardEvents(readEvents(job), event -> event.time() < 0, _ -> {}),
                Event::key));
    cluster.source.appendRecord(1, new Event(KEYS.getFirst(), "", -1).toJson());
    checkpoints.replicateCheckpoints(8);
    assertThat(computeMaxLagMillis(1)).as("lag_ms before the fallback").isBetween(2000L, 60_000L);

    checkpoints.startFallback();
    checkpoints.waitUntilRegained();
    checkpoints.replicateCheckpoints(8);

    assertThat(computeMaxLagMillis(1)).isGreaterThanOrEqualTo(2000);
    assertThat(computeMaxLagMillis(1)).as("lag_ms after the fallback").isLessThan(60_000);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void reportsTheLagBehindARestoredHeldKeyBeforeAnyProgress(boolean hasSnapshotTimes) {
    startJob(
        1,
        job ->
            countEvents("second", forwardEvents(readEvents(job), _ -> true, _ -> {}), Event::key));
    cluster.source.appendRecord(1, new Event(KEYS.getFirst(), "", 0).toJson());
    checkpoints.replicateCheckpoints(80);
    checkpoints.saveCheckpoint();
    if (!hasSnapshotTimes) {
      cluster.saved.clearSnapshotTimes();
    }

    cluster.members.getLast().setKeyedTasksPaused(true);
    cluster.startAttempt(cluster.members);
    cluster.advanceMillis(1000);

    TestWorker worker = cluster.members.getFirst();
    long nowNanos = worker.environment.getClock().getElapsedNanos();
    for (int taskIndex = 0; taskIndex < TestWorker.TASK_COUNT; taskIndex++) {
      long readUpToNanos = worker.dataflow.getReadUpToNanos(1, taskIndex);
      assertThat(readUpToNanos).isNotEqualTo(Progress.UNKNOWN_TIME);
      assertThat(Progress.computeLagMillis(readUpToNanos, nowNanos))
          .isBetween(20_000L, hasSnapshotTimes ? 60_000L : Long.MAX_VALUE);
    }
    assertThat(worker.dataflow.getLagMillis())
        .as("the worker's reported lag")
        .isBetween(hasSnapshotTimes ? 20_000L : 0L, 60_000L);
    cluster.members.getLast().setKeyedTasksPaused(false);
  }

  @Test
  void reportsTheLagOfAHeldEventThatTheNextStageHoldsAfterARecovery() {
    assertLagOfEventHeldAgain(() -> {});
  }

  @Test
  @ExpectedFailure(bug = "held-key-unknown-lag", message = "lag_ms of the third stage")
  void reportsTheLagOfAHeldEventThatTheNextStageHoldsAfterAnUpgrade() {
    assertLagOfEventHeldAgain(() -> cluster.saved.clearSnapshotTimes());
  }

  /**
   * The event is older than the restored checkpoint, and reaches the second stage before any
   * progress.
   */
  private void assertLagOfEventHeldAgain(Runnable checkpointEditor) {
    var isFirstStageFailing = new AtomicBoolean(true);
    startJob(
        1,
        job ->
            countEvents(
                "third",
                forwardEvents(readEvents(job), _ -> isFirstStageFailing.get(), _ -> {})
                    .keyBy(Event.class, Event::key)
                    .<Event>process(
                        "second",
                        (_, _) -> {
                          throw new IllegalStateException("invalid event");
                        }),
                Event::key));
    cluster.source.appendRecord(1, new Event(KEYS.getFirst(), "", 0).toJson());
    checkpoints.replicateCheckpoints(80);
    checkpoints.saveCheckpoint();
    checkpointEditor.run();

    isFirstStageFailing.set(false);
    cluster.startAttempt(cluster.members);
    checkpoints.waitUntilRegained();
    checkpoints.replicateCheckpoints(8);

    assertThat(computeMaxLagMillis(1)).isLessThan(1000);
    assertThat(computeMaxLagMillis(2)).as("lag_ms of the third stage").isBetween(20_000L, 60_000L);
  }

  @Test
  void firesNoShorterTimerOfALaterEventInALongIntervalWithoutBarriers() {
    startJob(1, job -> countTimers("first", readEvents(job), Event::key, TimerFunction.INACTIVITY));
    cluster.source.appendRecord(0, new Event(KEYS.getFirst(), "", 5000).toJson());
    cluster.source.appendRecord(0, new Event(KEYS.getFirst(), "", 2000).toJson());
    checkpoints.replicateCheckpoints(1);
    cluster.source.appendRecord(0, new Event(KEYS.getFirst(), "", 3_600_000).toJson());
    cluster.advanceMillis(3000);
    checkpoints.replicateCheckpoints(8);

    fallBackWithALatePartition(6000);

    assertThat(readCounts(0).getFirst()).isZero();
  }

  @Test
  @ExpectedFailure(
      bug = "fallback-fires-deleted-timer",
      message = "fired timers after the fallback")
  void firesNoTimerThatWasDeletedJustBeforeItWasDue() {
    startJob(1, job -> countTimers("first", readEvents(job), Event::key, TimerFunction.INACTIVITY));
    cluster.advanceMillis(200);
    cluster.source.appendRecord(0, new Event(KEYS.getFirst(), "", 1200).toJson());
    cluster.advanceMillis(50);
    checkpoints.replicateCheckpoint();
    checkpoints.replicateCheckpoints(4);
    cluster.source.appendRecord(0, new Event(KEYS.getFirst(), "", 3_600_000).toJson());
    checkpoints.replicateCheckpoints(2);
    assertThat(readCounts(0).getFirst()).isZero();

    fallBackWithALatePartition();

    assertThat(readCounts(0).getFirst()).as("fired timers after the fallback").isZero();
  }

  /** Has the same barriers and offsets as the previous test, but its second event is later. */
  @Test
  void repeatsATimerThatFiredJustBeforeAnEvent() {
    startJob(1, job -> countTimers("first", readEvents(job), Event::key, TimerFunction.INACTIVITY));
    cluster.advanceMillis(200);
    cluster.source.appendRecord(0, new Event(KEYS.getFirst(), "", 1200).toJson());
    cluster.advanceMillis(50);
    checkpoints.replicateCheckpoint();
    checkpoints.replicateCheckpoints(4);
    cluster.advanceMillis(200);
    cluster.source.appendRecord(0, new Event(KEYS.getFirst(), "", 3_600_000).toJson());
    cluster.advanceMillis(50);
    checkpoints.replicateCheckpoint();
    checkpoints.replicateCheckpoints(1);
    assertThat(readCounts(0).getFirst()).isEqualTo(1);

    fallBackWithALatePartition();

    assertThat(readCounts(0).getFirst()).isEqualTo(1);
  }

  /** An event's time is its absolute deadline, or 0 for one from the system clock. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void waitsForATimerFromTheSystemClockButNotForAnAbsoluteOne(boolean usesSystemClock) {
    var function =
        new KeyedFunction<Event, Event>() {
          @Override
          public void processEvent(Event event, KeyedContext<Event> context) {
            context.registerTimer(
                TimeDomain.PROCESSING_TIME,
                event.time() == 0 ? cluster.events.getWallMillis() + 3000 : event.time());
          }

          @Override
          public void onTimer(TimeDomain domain, long timestamp, KeyedContext<Event> context) {
            context.get(COUNT).set(1L);
          }
        };
    startJob(
        1,
        job ->
            readEvents(job)
                .keyBy(Event.class, Event::key)
                .process("first", function)
                .withState(COUNT)
                .withView("first", COUNT));
    long deadline = usesSystemClock ? 0 : cluster.events.getWallMillis() + 9000;
    cluster.source.appendRecord(0, new Event(KEYS.getLast(), "", Long.MAX_VALUE / 2).toJson());
    cluster.source.appendRecord(1, new Event(KEYS.getFirst(), "", deadline).toJson());
    checkpoints.replicateCheckpoints(20);

    fallBackWithALatePartition(usesSystemClock ? 4000 : 1500);

    assertThat(readCounts(0).getFirst()).isEqualTo(usesSystemClock ? 1 : 0);
  }

  private static Stage<Event> forwardEvents(
      EventStream<Event> events,
      Predicate<Event> isFailing,
      Consumer<KeyedContext<Event>> callObserver) {
    return events
        .keyBy(Event.class, Event::key)
        .process(
            "first",
            (event, context) -> {
              if (isFailing.test(event)) {
                throw new IllegalStateException("unreachable");
              }
              callObserver.accept(context);
              context.emit(event);
            });
  }

  private static Stage<Event> countTimers(
      String name,
      EventStream<Event> events,
      KeySelector<Event> keySelector,
      TimerFunction function) {
    return events
        .keyBy(Event.class, keySelector)
        .process(name, function)
        .withState(COUNT, DEADLINE)
        .withView(name, COUNT);
  }

  private void startExpiringJob(long seed, int maxHistoryBytes, Map<String, String> settings) {
    Duration timeToLive = Duration.ofMillis(1000 + (seed * 1237) % 9000);
    startJob(
        seed,
        job ->
            countEvents(
                    "second",
                    countEvents("first", readEvents(job), Event::key).withTimeToLive(timeToLive),
                    Event::second)
                .withTimeToLive(timeToLive),
        maxHistoryBytes,
        settings);
    appendRandomEvents(30);
    checkpoints.saveCheckpoint();
  }

  private void startJob(long seed, Job job) {
    startJob(seed, job, MAX_HISTORY_BYTES, Map.of());
  }

  private void startJob(long seed, Job job, int maxHistoryBytes, Map<String, String> settings) {
    cluster = new TestCluster(PARTITION_COUNT, seed).startJob(job, 2, settings);
    checkpoints = new LostCheckpoints(cluster, maxHistoryBytes);
    cluster.advanceMillis(1000);
    checkpoints.saveCheckpoint();
  }

  private void appendRandomEvents(int barrierCount) {
    for (int barrierIndex = 0; barrierIndex < barrierCount; barrierIndex++) {
      for (int index = 0; index < 2; index++) {
        appendEvent(new Event(selectKey(), selectKey(), 0));
        cluster.advanceMillis(60 + cluster.random.nextInt(130));
      }
      checkpoints.replicateCheckpoint();
    }
  }

  private void fallBackWithALatePartition() {
    fallBackWithALatePartition(1500);
  }

  private void fallBackWithALatePartition(long maxDurationMillis) {
    cluster.source.getFirstSplitOutage().activateFor(Duration.ofHours(1));
    long startMillis = cluster.events.getWallMillis();
    checkpoints.startFallback();
    checkpoints.replicateCheckpoints(1);
    assertThat(cluster.workers).allMatch(worker -> worker.caughtUpAttempt < cluster.attempt);
    cluster.source.getFirstSplitOutage().deactivate();
    checkpoints.waitUntilRegained();
    assertThat(cluster.events.getWallMillis() - startMillis)
        .as("simulated duration of the fallback")
        .isLessThan(maxDurationMillis);
  }

  private void assertCountsAbove(int stageIndex, List<Long> minCounts, int maxExcess) {
    List<Long> counts = readCounts(stageIndex);
    for (int index = 0; index < KEYS.size(); index++) {
      assertThat(counts.get(index)).isGreaterThanOrEqualTo(minCounts.get(index));
      assertThat(counts.get(index) - minCounts.get(index))
          .as("excess over the lost count")
          .isLessThanOrEqualTo(maxExcess);
    }
  }

  private long computeMaxLagMillis(int stageIndex) {
    long maxLagMillis = 0;
    for (TestWorker worker : cluster.members) {
      long nowNanos = worker.environment.getClock().getElapsedNanos();
      for (int taskIndex = 0; taskIndex < TestWorker.TASK_COUNT; taskIndex++) {
        long readUpToNanos = worker.dataflow.getReadUpToNanos(stageIndex, taskIndex);
        assertThat(readUpToNanos).isNotEqualTo(Progress.UNKNOWN_TIME);
        maxLagMillis = Math.max(maxLagMillis, Progress.computeLagMillis(readUpToNanos, nowNanos));
      }
    }
    return maxLagMillis;
  }

  private void appendEvent(Event event) {
    cluster.source.appendRecord(
        isPartitionedByKey
            ? KEYS.indexOf(event.key()) % PARTITION_COUNT
            : cluster.random.nextInt(PARTITION_COUNT),
        event.toJson());
  }

  private String selectKey() {
    return KEYS.get(cluster.random.nextInt(KEYS.size()));
  }

  private List<Long> readCounts(int stageIndex) {
    return new ArrayList<>(KEYS.stream().map(key -> cluster.readCount(stageIndex, key)).toList());
  }
}
