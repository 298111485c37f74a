package io.keyflow.worker.dataflow;

import static org.assertj.core.api.Assertions.assertThat;

import io.keyflow.api.function.KeyedContext;
import io.keyflow.api.function.KeyedFunction;
import io.keyflow.api.time.TimeDomain;
import io.keyflow.protocol.manifest.RegainTimes;
import io.keyflow.worker.dataflow.CountingJob.Event;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** A fallback fires the processing-time timers that the lost checkpoint had fired (R2). */
class DataflowFallbackTimerTest {
  private static final String KEY = TestCluster.KEYS.getFirst();
  private static final String PERIODIC_KEY = TestCluster.KEYS.getLast();
  private static final String FIXED_RATE_KEY = TestCluster.KEYS.get(1);
  private static final long DELAY_MILLIS = 5000;
  private static final long PERIOD_MILLIS = 900;
  private static final long LOST_DURATION_MILLIS = DELAY_MILLIS + 1000;

  /** An event's time is the delay of its timer. */
  private static final class RelativeTimerFunction implements KeyedFunction<Event, Event> {
    @Override
    public void processEvent(Event event, KeyedContext<Event> context) {
      context.registerTimer(TimeDomain.PROCESSING_TIME, context.getProcessingTime() + event.time());
    }

    @Override
    public void onTimer(TimeDomain domain, long timestamp, KeyedContext<Event> context) {
      context.emit(new Event(context.getKey(), "", timestamp));
      if (context.getKey().equals(PERIODIC_KEY)) {
        context.registerTimer(domain, context.getProcessingTime() + PERIOD_MILLIS);
      } else if (context.getKey().equals(FIXED_RATE_KEY)) {
        context.registerTimer(domain, timestamp + PERIOD_MILLIS);
      }
    }
  }

  private final TestCluster cluster = new TestCluster(1, 1);

  @AfterEach
  void closeCluster() {
    cluster.close();
  }

  @Test
  void firesARelativeTimerOfALostCheckpointBeforeItReportsItsCatchUp() {
    assertThat(startFallback(KEY, DELAY_MILLIS)).isEqualTo(1);

    cluster.advanceMillis(DELAY_MILLIS - 1000);
    assertThat(cluster.readCount(1, KEY)).as("timers fired before their delay").isZero();
    assertThat(formatWaitConditions()).contains("wait for the processing-time timers");
    cluster.waitUntil(this::isCaughtUp);

    assertThat(cluster.readCount(1, KEY)).as("fired timers after the catch-up").isEqualTo(1);
    assertThat(formatWaitConditions()).doesNotContain("timers");
  }

  @Test
  void continuesTheWaitFromACheckpointThatFollowsTheReplay() {
    assertThat(startFallback(KEY, DELAY_MILLIS)).isEqualTo(1);
    cluster.advanceMillis(1000);
    cluster.takeCheckpoint();

    cluster.startAttempt(cluster.workers);
    cluster.waitUntil(this::isCaughtUp);

    assertThat(cluster.readCount(1, KEY)).isEqualTo(1);
  }

  @Test
  void firesAPeriodicTimerForTheLostDuration() {
    long lostCount = startFallback(PERIODIC_KEY, PERIOD_MILLIS);

    cluster.waitUntil(this::isCaughtUp);

    assertThat(cluster.readCount(1, PERIODIC_KEY)).isEqualTo(lostCount).isEqualTo(6);
  }

  @Test
  void doesNotWaitForATimerWhoseDelayExceedsTheLostDuration() {
    assertThat(startFallback(KEY, LOST_DURATION_MILLIS + 500)).isZero();

    cluster.advanceMillis(1000);

    assertThat(isCaughtUp()).isTrue();
  }

  @Test
  void doesNotWaitForTheTimerOfAnEventAfterTheReplay() {
    assertThat(startFallback(KEY, 2000)).isEqualTo(1);
    cluster.advanceMillis(1000);

    cluster.source.appendRecord(0, new Event(KEY, "", 4000).toJson());
    cluster.advanceMillis(2000);

    assertThat(isCaughtUp()).isTrue();
  }

  @Test
  void doesNotWaitForARestoredFixedRateTimerThatHasCaughtUp() {
    startJob();
    cluster.source.appendRecord(0, new Event(FIXED_RATE_KEY, "", PERIOD_MILLIS).toJson());
    cluster.advanceMillis(500);
    cluster.takeCheckpoint();
    cluster.advanceMillis(LOST_DURATION_MILLIS);
    long lostCount = cluster.readCount(1, FIXED_RATE_KEY);
    setRegainPosition();

    cluster.startAttempt(cluster.workers);
    cluster.advanceMillis(1000);

    assertThat(isCaughtUp()).isTrue();
    assertThat(cluster.readCount(1, FIXED_RATE_KEY)).isGreaterThan(lostCount);
  }

  /** Returns the number of timers that had fired before the fallback. */
  private long startFallback(String key, long delayMillis) {
    startJob();
    cluster.advanceMillis(1000);
    cluster.takeCheckpoint();
    cluster.source.appendRecord(0, new Event(key, "", delayMillis).toJson());
    cluster.advanceMillis(LOST_DURATION_MILLIS);
    long firedCount = cluster.readCount(1, key);
    setRegainPosition();
    cluster.startAttempt(cluster.workers);
    return firedCount;
  }

  private void startJob() {
    cluster.startJob(
        job ->
            CountingJob.countEvents(
                "fired",
                CountingJob.readEvents(job)
                    .keyBy(Event.class, Event::key)
                    .process("timers", new RelativeTimerFunction()),
                Event::key),
        2,
        Map.of());
  }

  private void setRegainPosition() {
    cluster.saved.setRegainOffset(1);
    cluster.saved.setRegainTimes(
        RegainTimes.newBuilder()
            .setEventTimeMillis(Long.MIN_VALUE)
            .setProcessingTimeMillis(cluster.events.getWallMillis())
            .setLostDurationMillis(LOST_DURATION_MILLIS)
            .build());
  }

  private boolean isCaughtUp() {
    return cluster.workers.stream().allMatch(worker -> worker.caughtUpAttempt == cluster.attempt);
  }

  private String formatWaitConditions() {
    return cluster.workers.stream()
        .map(worker -> worker.dataflow.getWaitConditions(true))
        .toList()
        .toString();
  }
}
