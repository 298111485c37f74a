package io.keyflow.worker.dataflow;

import static io.keyflow.worker.dataflow.CountingJob.countEvents;
import static io.keyflow.worker.dataflow.CountingJob.readEvents;
import static org.assertj.core.api.Assertions.assertThat;

import io.keyflow.api.EventStream;
import io.keyflow.api.codec.Codecs;
import io.keyflow.api.function.KeyedContext;
import io.keyflow.api.function.KeyedFunction;
import io.keyflow.api.time.EventTime;
import io.keyflow.api.time.LatePolicy;
import io.keyflow.api.time.TimeDomain;
import io.keyflow.api.window.Windows;
import io.keyflow.testsupport.connector.SimulatedSource;
import io.keyflow.worker.dataflow.CountingJob.Event;
import io.keyflow.worker.memory.WorkerMemory;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A watermark makes no punctual event late, and waits for no idle input (K7). */
class DataflowLatenessTest {
  private static final String KEY = TestCluster.KEYS.getFirst();
  private static final EventTime<Event> EVENT_TIME =
      EventTime.of(Event::time, Duration.ofMillis(100));
  private static final Map<String, String> SETTINGS = Map.of("source.time-jump-delay", "500ms");

  private final TestCluster cluster = new TestCluster(1, 1);

  @AfterEach
  void closeCluster() {
    cluster.close();
  }

  @Test
  void waitsForAnAddedPartitionThatIsNotAssignedYet() {
    cluster.startJob(
        job -> countPunctualEvents(readEvents(job).withEventTime(EVENT_TIME)), 2, SETTINGS);
    cluster.advanceMillis(1000);
    cluster.source.addSplit();
    cluster.source.appendRecord(1, formatEvent(1000));
    cluster.source.appendRecord(0, formatEvent(1500));
    cluster.advanceMillis(16_000);
    assertThat(cluster.workers.getFirst().dataflow.getWaitConditions(false))
        .asString()
        .contains("not assigned yet");

    cluster.takeCheckpoint();
    cluster.startAttempt(cluster.workers);
    cluster.advanceMillis(3000);
    cluster.takeCheckpoint();
    assertThat(cluster.readCount(0, KEY)).isEqualTo(2);
    assertThat(cluster.saved.getClocks("punctual").getEventTimeMillis()).isEqualTo(899);
  }

  @Test
  void waitsForABackfillThatReachesIdlePartitionsOneByOne() {
    cluster.source.addSplit();
    cluster.startJob(
        job -> countPunctualEvents(readEvents(job).withEventTime(EVENT_TIME)), 2, Map.of());
    long startMillis = cluster.events.getWallMillis() - Duration.ofDays(2).toMillis();
    cluster.advanceMillis(13_000);

    for (int partition = 0; partition < 2; partition++) {
      for (int index = 0; index < 200; index++) {
        cluster.source.appendRecord(partition, formatEvent(startMillis + 100L * index));
      }
      cluster.advanceMillis(3000);
    }
    cluster.advanceMillis(20_000);

    cluster.takeCheckpoint();
    assertThat(cluster.readCount(0, KEY)).isEqualTo(400);
    assertThat(cluster.saved.getClocks("punctual").getEventTimeMillis())
        .isEqualTo(startMillis + 19_900 - 101);
  }

  @Test
  void trustsTheFirstJumpOfABackfillThatHasFilledTheState() {
    cluster.startJob(
        job -> countPunctualEvents(readEvents(job).withEventTime(EVENT_TIME)), 1, Map.of());
    long startMillis = cluster.events.getWallMillis() - Duration.ofDays(2).toMillis();
    cluster.source.appendRecord(0, formatEvent(startMillis));
    cluster.advanceMillis(500);
    cluster.takeCheckpoint();
    cluster.workers.getFirst().memory.limits = WorkerMemory.ofStateCapacity(1).getLimits();
    cluster.startAttempt(cluster.workers);
    cluster.source.appendRecord(0, formatEvent(startMillis + 100));

    cluster.advanceMillis(15_000);
    cluster.takeCheckpoint();
    assertThat(cluster.saved.getClocks("punctual").getEventTimeMillis()).isEqualTo(Long.MIN_VALUE);
    cluster.advanceMillis(7000);
    cluster.takeCheckpoint();

    assertThat(cluster.readCount(0, KEY)).isEqualTo(1);
    assertThat(cluster.saved.getClocks("punctual").getEventTimeMillis())
        .isEqualTo(startMillis - 101);
  }

  @Test
  void advancesWhileSomeNewPartitionIsAlwaysInItsFirstJump() {
    assertAdvanceWithNewPartitions(1, /* staysActive= */ false);
  }

  @Test
  void advancesWhileEachNewPartitionIsTheFirstOfItsTask() {
    assertAdvanceWithNewPartitions(12, /* staysActive= */ false);
  }

  @Test
  void advancesWhileNewPartitionsAreAddedAndNoneBecomesIdle() {
    assertAdvanceWithNewPartitions(3, /* staysActive= */ true);
  }

  @Test
  void trustsNoFirstJumpByTheIdleAdvanceOfAnotherTask() {
    cluster.source.addSplit();
    cluster.startJob(
        job -> countPunctualEvents(readEvents(job).withEventTime(EVENT_TIME.withIdleAdvance())),
        2,
        Map.of());
    for (int second = 0; second < 23; second++) {
      cluster.source.appendRecord(0, formatEvent(1000L * second));
      cluster.advanceMillis(1000);
    }
    cluster.advanceMillis(7000);
    cluster.source.appendRecord(1, formatEvent(Duration.ofHours(8).toMillis()));
    cluster.advanceMillis(6000);

    cluster.source.appendRecord(1, formatEvent(23_000));
    cluster.advanceMillis(1000);

    assertThat(cluster.readCount(0, KEY)).isEqualTo(25);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void trustsNoFirstJumpByTheIdleAdvanceOfAnEarlierStage(boolean becomesActiveAgain) {
    EventTime<Event> eventTime = EVENT_TIME.withIdleAdvance();
    cluster.addSecondSource();
    cluster.startJob(
        job ->
            countPunctualEvents(
                countEvents("first", readEvents(job).withEventTime(eventTime), Event::key)
                    .mergeWith(job.readJson("table", Event.class).withEventTime(eventTime))),
        2,
        Map.of());
    for (int second = 0; second < 23; second++) {
      cluster.source.appendRecord(0, formatEvent(1000L * second));
      cluster.advanceMillis(1000);
    }
    cluster.advanceMillis(7000);
    cluster.table.appendRecord(0, formatEvent(Duration.ofHours(8).toMillis()));
    cluster.advanceMillis(6000);
    if (becomesActiveAgain) {
      cluster.source.appendRecord(0, new Event(TestCluster.KEYS.getLast(), "", 22_000).toJson());
      cluster.advanceMillis(2000);
    }

    cluster.table.appendRecord(0, formatEvent(23_000));
    cluster.advanceMillis(1000);

    assertThat(cluster.readCount(1, KEY)).isEqualTo(25);
  }

  private void assertAdvanceWithNewPartitions(int workerCount, boolean staysActive) {
    cluster.startJob(
        job -> countPunctualEvents(readEvents(job).withEventTime(EVENT_TIME)),
        workerCount,
        Map.of());
    long startMillis = cluster.events.getWallMillis();
    for (int index = 0; index < 12; index++) {
      for (int split = staysActive ? 0 : index; split <= index; split++) {
        cluster.source.appendRecord(split, formatEvent(cluster.events.getWallMillis()));
      }
      cluster.advanceMillis(8000);
      cluster.takeCheckpoint();
      cluster.source.addSplit();
      cluster.startAttempt(cluster.workers);
    }
    cluster.advanceMillis(1000);

    assertThat(cluster.readCount(0, KEY)).isEqualTo(staysActive ? 12 * 13 / 2 : 12);
    assertThat(cluster.saved.getClocks("punctual").getEventTimeMillis())
        .as("watermark after 12 partitions")
        .isGreaterThan(startMillis + 30_000);
  }

  @Test
  void doesNotWaitForAnUnassignedCopyOfAnAssignedSplit() {
    cluster.startJob(
        job -> countPunctualEvents(readEvents(job).withEventTime(EVENT_TIME)), 2, SETTINGS);
    cluster.advanceMillis(1000);
    cluster.source.addCopySplit();
    cluster.advanceMillis(3000);
    cluster.source.appendRecord(0, formatEvent(1500));
    cluster.advanceMillis(3000);

    cluster.takeCheckpoint();
    assertThat(cluster.saved.getClocks("punctual").getEventTimeMillis()).isEqualTo(1399);
  }

  @Test
  void waitsForTheFirstPartitionOfASourceThatHadNone() {
    cluster.startJob(
        job ->
            countPunctualEvents(
                readEvents(job)
                    .withEventTime(EVENT_TIME)
                    .mergeWith(job.readJson("table", Event.class).withEventTime(EVENT_TIME))),
        2,
        SETTINGS);
    cluster.source.appendRecord(0, formatEvent(1000));
    cluster.advanceMillis(3000);
    cluster.table.addSplit();
    cluster.source.appendRecord(0, formatEvent(1500));
    cluster.advanceMillis(3000);
    cluster.takeCheckpoint();

    assertThat(cluster.saved.getClocks("punctual").getEventTimeMillis()).isEqualTo(899);
  }

  @Test
  void advancesWhileIdleByTheGreatestDisorderOfItsSources() {
    cluster.addSecondSource();
    cluster.startJob(
        job ->
            countPunctualEvents(
                readEvents(job)
                    .withEventTime(EVENT_TIME.withIdleAdvance())
                    .mergeWith(
                        job.readJson("table", Event.class)
                            .withEventTime(
                                EventTime.of(Event::time, Duration.ofMinutes(10))
                                    .withIdleAdvance()))),
        2,
        SETTINGS);
    cluster.advanceMillis(1000);
    cluster.source.appendRecord(0, formatEvent(cluster.events.getWallMillis()));
    cluster.advanceMillis(35_000);
    cluster.table.appendRecord(0, formatEvent(cluster.events.getWallMillis() - 20_000));
    cluster.advanceMillis(1000);

    assertThat(cluster.readCount(0, KEY)).isEqualTo(2);
  }

  @Test
  void passesAnUpstreamStageWhoseSourceIsIdle() {
    cluster.addSecondSource();
    cluster.startJob(
        job ->
            countPunctualEvents(
                countEvents(
                        "corrections",
                        job.readJson("table", Event.class).withEventTime(EVENT_TIME),
                        Event::key)
                    .mergeWith(readEvents(job).withEventTime(EVENT_TIME))),
        2,
        SETTINGS);
    for (int second = 0; second < 40; second++) {
      cluster.advanceMillis(1000);
      (second % 20 == 0 ? cluster.table : cluster.source)
          .appendRecord(0, formatEvent(cluster.events.getWallMillis()));
    }
    cluster.advanceMillis(1000);
    cluster.takeCheckpoint();

    assertThat(cluster.readCount(1, KEY)).isEqualTo(40);
    assertThat(cluster.saved.getClocks("punctual").getEventTimeMillis())
        .isGreaterThan(cluster.events.getWallMillis() - 5000);
  }

  @ParameterizedTest
  @ValueSource(strings = {"resumed source", "held timer", "held timer in a recovery"})
  void givesTheOutputOfAProcessingTimeTimerATimeAfterItsStagesIdleness(String trigger) {
    long timerDelayMillis = trigger.equals("resumed source") ? 50 : 20_000;
    var isFailing = new AtomicBoolean(!trigger.equals("resumed source"));
    var delayedOutput =
        new KeyedFunction<Event, Event>() {
          @Override
          public void processEvent(Event event, KeyedContext<Event> context) {
            context.registerTimer(
                TimeDomain.PROCESSING_TIME, context.getProcessingTime() + timerDelayMillis);
          }

          @Override
          public void onTimer(TimeDomain domain, long timestamp, KeyedContext<Event> context) {
            if (isFailing.get()) {
              throw new IllegalStateException("injected");
            }
            context.emit(new Event(TestCluster.KEYS.getLast(), "", 0));
          }
        };
    cluster.source.addSplit(); // It stays idle, which delays the watermark after an event.
    cluster.addSecondSource();
    cluster.startJob(
        job ->
            countPunctualEvents(
                readEvents(job)
                    .withEventTime(EventTime.of(Event::time, Duration.ofSeconds(5)))
                    .keyBy(Event.class, Event::key)
                    .process("timers", delayedOutput)
                    .mergeWith(job.readJson("table", Event.class).withEventTime(EVENT_TIME))),
        2,
        SETTINGS);
    cluster.source.appendRecord(0, formatEvent(cluster.events.getWallMillis()));
    appendEventEverySecond(cluster.table, 22);
    if (trigger.equals("held timer in a recovery")) {
      cluster.takeCheckpoint();
      cluster.startAttempt(cluster.workers.reversed());
      appendEventEverySecond(cluster.table, 1);
    }

    isFailing.set(false);
    cluster.source.appendRecord(0, formatEvent(cluster.events.getWallMillis()));
    appendEventEverySecond(cluster.table, 25);

    assertThat(cluster.readCount(1, TestCluster.KEYS.getLast())).isEqualTo(2);
  }

  @Test
  void waitsForTheEventTimeTimersOfAnIdleUpstreamStage() {
    cluster.addSecondSource();
    cluster.startJob(
        job ->
            countPunctualEvents(
                job.readJson("table", Event.class)
                    .withEventTime(EVENT_TIME)
                    .keyBy(Event.class, Event::key)
                    .aggregateWindows(
                        "windows",
                        Windows.ofTumbling(Duration.ofSeconds(2)),
                        Codecs.LONG,
                        () -> 0L,
                        (count, _) -> count + 1)
                    .map(_ -> new Event(TestCluster.KEYS.getLast(), "", 0))
                    .mergeWith(readEvents(job).withEventTime(EVENT_TIME))),
        2,
        SETTINGS);
    for (int second = 0; second < 30; second++) {
      cluster.advanceMillis(1000);
      (second % 20 == 0 ? cluster.table : cluster.source)
          .appendRecord(0, formatEvent(cluster.events.getWallMillis()));
    }

    assertThat(cluster.readCount(1, TestCluster.KEYS.getLast())).isEqualTo(1);

    appendEventEverySecond(15);
    assertThat(cluster.workers.getFirst().dataflow.getWaitConditions(false))
        .asString()
        .contains("punctual", "a window or timer of an earlier stage");
    cluster.table.appendRecord(0, formatEvent(cluster.events.getWallMillis()));
    appendEventEverySecond(5);
    assertThat(cluster.workers.getFirst().dataflow.getWaitConditions(false)).isEmpty();
    assertThat(cluster.readCount(1, TestCluster.KEYS.getLast())).isEqualTo(2);
  }

  @Test
  void advancesUpToTheFirstTimerOfAnIdleStageBehindAnotherStage() {
    cluster.addSecondSource();
    long timerMillis = cluster.events.getWallMillis() + 25_000;
    cluster.startJob(
        job ->
            countPunctualEvents(
                countEvents(
                        "intermediate",
                        job.readJson("table", Event.class)
                            .withEventTime(EVENT_TIME)
                            .keyBy(Event.class, Event::key)
                            .<Event>process(
                                "timers",
                                (_, context) ->
                                    context.registerTimer(TimeDomain.EVENT_TIME, timerMillis)),
                        Event::key)
                    .mergeWith(readEvents(job).withEventTime(EVENT_TIME))),
        2,
        SETTINGS);
    cluster.table.appendRecord(0, formatEvent(cluster.events.getWallMillis()));
    appendEventEverySecond(40);
    cluster.takeCheckpoint();
    cluster.startAttempt(cluster.workers);
    appendEventEverySecond(15);
    cluster.takeCheckpoint();

    assertThat(cluster.saved.getClocks("punctual").getEventTimeMillis()).isEqualTo(timerMillis - 1);
  }

  @Test
  void passesAnIdleUpstreamStageWithAPendingEventTimeTimer() {
    cluster.addSecondSource();
    long timerMillis = cluster.events.getWallMillis() + Duration.ofDays(1).toMillis();
    cluster.startJob(
        job ->
            countPunctualEvents(
                job.readJson("table", Event.class)
                    .withEventTime(EVENT_TIME)
                    .keyBy(Event.class, Event::key)
                    .<Event>process(
                        "timers",
                        (_, context) -> context.registerTimer(TimeDomain.EVENT_TIME, timerMillis))
                    .mergeWith(readEvents(job).withEventTime(EVENT_TIME))),
        2,
        SETTINGS);
    for (int second = 0; second < 40; second++) {
      (second == 0 ? cluster.table : cluster.source)
          .appendRecord(0, formatEvent(cluster.events.getWallMillis()));
      cluster.advanceMillis(1000);
    }
    cluster.takeCheckpoint();

    assertThat(cluster.readCount(1, KEY)).isEqualTo(39);
    assertThat(cluster.saved.getClocks("punctual").getEventTimeMillis())
        .as("watermark of the two-input stage")
        .isGreaterThan(cluster.events.getWallMillis() - 5000);
  }

  private void appendEventEverySecond(int eventCount) {
    appendEventEverySecond(cluster.source, eventCount);
  }

  private void appendEventEverySecond(SimulatedSource source, int eventCount) {
    for (int index = 0; index < eventCount; index++) {
      source.appendRecord(0, formatEvent(cluster.events.getWallMillis()));
      cluster.advanceMillis(1000);
    }
  }

  private static void countPunctualEvents(EventStream<Event> events) {
    countEvents("punctual", events, Event::key).withLatePolicy(LatePolicy.DROP);
  }

  private static String formatEvent(long time) {
    return new Event(KEY, "", time).toJson();
  }
}
