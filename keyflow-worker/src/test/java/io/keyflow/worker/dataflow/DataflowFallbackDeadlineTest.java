package io.keyflow.worker.dataflow;

import static io.keyflow.worker.dataflow.CountingJob.COUNT;
import static io.keyflow.worker.dataflow.CountingJob.readEvents;
import static org.assertj.core.api.Assertions.assertThat;

import io.keyflow.api.function.KeyedContext;
import io.keyflow.api.function.KeyedFunction;
import io.keyflow.api.time.TimeDomain;
import io.keyflow.testsupport.ExpectedFailure;
import io.keyflow.worker.dataflow.CountingJob.Event;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A fallback awaits a timer from the system clock, but no deadline that an event has (R2). */
class DataflowFallbackDeadlineTest {
  private static final String KEY = TestCluster.KEYS.getFirst();
  private static final long SYSTEM_CLOCK = 0;
  private static final long ROUNDED_SYSTEM_CLOCK = 1;

  private final TestCluster cluster = new TestCluster(1, 1);
  private final LostCheckpoints checkpoints = new LostCheckpoints(cluster, 1 << 20);

  /** Counts fired timers. An event's time is its deadline, or one of the constants. */
  private final class DeadlineFunction implements KeyedFunction<Event, Event> {
    @Override
    public void processEvent(Event event, KeyedContext<Event> context) {
      long millis = cluster.events.getWallMillis() + 3000;
      if (event.time() != SYSTEM_CLOCK) {
        millis = event.time() == ROUNDED_SYSTEM_CLOCK ? millis / 1000 * 1000 : event.time();
      }
      context.registerTimer(TimeDomain.PROCESSING_TIME, millis);
    }

    @Override
    public void onTimer(TimeDomain domain, long timestamp, KeyedContext<Event> context) {
      context.get(COUNT).set(context.get(COUNT).getOrDefault(0L) + 1);
    }
  }

  @BeforeEach
  void startJob() {
    cluster.startJob(
        job ->
            readEvents(job)
                .keyBy(Event.class, Event::key)
                .process("first", new DeadlineFunction())
                .withState(COUNT)
                .withView("first", COUNT),
        2,
        Map.of());
    cluster.advanceMillis(1000);
    checkpoints.saveCheckpoint();
  }

  @AfterEach
  void closeCluster() {
    cluster.close();
  }

  /** The first deadline is either due in the lost checkpoint, or as distant as the others. */
  @ParameterizedTest
  @ValueSource(longs = {500, 9000})
  void waitsForNoDeadlineOfALaterEvent(long firstDelayMillis) {
    appendDeadline(firstDelayMillis);
    for (int index = 0; index < 32; index++) {
      checkpoints.replicateCheckpoints(1);
      appendDeadline(9000);
    }
    checkpoints.replicateCheckpoints(1);

    assertThat(measureFallbackMillis()).isLessThan(1500);
  }

  @Test
  void waitsForNoDeadlineOfAKeyWithThousandsOfEvents() {
    for (int index = 0; index < 3000; index++) {
      appendDeadline(10_000 + index);
    }
    checkpoints.replicateCheckpoints(32);

    assertThat(measureFallbackMillis()).isLessThan(1500);
  }

  @Test
  void waitsForATimerFromTheSystemClockThatFollowsADeadline() {
    appendDeadline(9000);
    cluster.advanceMillis(10);
    appendDeadline(9000);
    cluster.source.appendRecord(0, new Event(KEY, "", SYSTEM_CLOCK).toJson());
    checkpoints.replicateCheckpoints(20);
    assertThat(cluster.readCount(0, KEY)).isEqualTo(1);

    assertThat(measureFallbackMillis()).isLessThan(4000);

    assertThat(cluster.readCount(0, KEY)).isEqualTo(1);
  }

  /** A repetition of the call registers the same timer. */
  @Test
  void waitsForATimerFromTheRoundedSystemClock() {
    for (long expectedCount = 1; expectedCount <= 2; expectedCount++) {
      cluster.source.appendRecord(0, new Event(KEY, "", ROUNDED_SYSTEM_CLOCK).toJson());
      checkpoints.replicateCheckpoints(21);
      assertThat(cluster.readCount(0, KEY)).isEqualTo(expectedCount);

      checkpoints.startFallback();
      checkpoints.waitUntilRegained();

      assertThat(cluster.readCount(0, KEY)).isEqualTo(expectedCount);
      checkpoints.saveCheckpoint();
    }
  }

  @Test
  @ExpectedFailure(
      bug = "fallback-omits-rounded-timer",
      message = "fired timers after the fallback")
  void waitsForATimerFromTheRoundedSystemClockAfterALongerTimer() {
    appendDeadline(3_600_000);
    checkpoints.replicateCheckpoints(1);
    checkpoints.saveCheckpoint();
    cluster.source.appendRecord(0, new Event(KEY, "", ROUNDED_SYSTEM_CLOCK).toJson());
    checkpoints.replicateCheckpoints(21);
    assertThat(cluster.readCount(0, KEY)).isEqualTo(1);

    checkpoints.startFallback();
    checkpoints.waitUntilRegained();

    assertThat(cluster.readCount(0, KEY)).as("fired timers after the fallback").isEqualTo(1);
  }

  private void appendDeadline(long delayMillis) {
    cluster.source.appendRecord(
        0, new Event(KEY, "", cluster.events.getWallMillis() + delayMillis).toJson());
  }

  /** Appends new input too, which waits for the deferred events. */
  private long measureFallbackMillis() {
    long startMillis = cluster.events.getWallMillis();
    checkpoints.startFallback();
    cluster.advanceMillis(50);
    appendDeadline(3_600_000);
    checkpoints.waitUntilRegained();
    return cluster.events.getWallMillis() - startMillis;
  }
}
