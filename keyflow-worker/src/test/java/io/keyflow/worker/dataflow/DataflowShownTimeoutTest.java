package io.keyflow.worker.dataflow;

import static io.keyflow.worker.dataflow.CountingJob.COUNT;
import static io.keyflow.worker.dataflow.CountingJob.readEvents;
import static org.assertj.core.api.Assertions.assertThat;

import io.keyflow.api.JobBuilder;
import io.keyflow.api.function.KeyedContext;
import io.keyflow.api.function.KeyedFunction;
import io.keyflow.api.time.EventTime;
import io.keyflow.api.time.TimeDomain;
import io.keyflow.routing.KeyGroups;
import io.keyflow.testsupport.ExpectedFailure;
import io.keyflow.worker.dataflow.CountingJob.Event;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A replay ends with the event-time timeouts that the key's previous owner has shown (R4). */
class DataflowShownTimeoutTest {
  private static final long DEADLINE_MILLIS = 1000;

  /** The second worker owns it. */
  private static final String KEY =
      TestCluster.KEYS.stream()
          .filter(key -> KeyGroups.getKeyGroup(key) >= 128)
          .findFirst()
          .orElseThrow();

  private static final class TimeoutCounter implements KeyedFunction<Event, Void> {
    @Override
    public void processEvent(Event event, KeyedContext<Void> context) {
      if (event.time() < DEADLINE_MILLIS) {
        context.registerTimer(TimeDomain.EVENT_TIME, DEADLINE_MILLIS);
      }
    }

    @Override
    public void onTimer(TimeDomain domain, long timestamp, KeyedContext<Void> context) {
      context.get(COUNT).set(1L);
    }
  }

  /** The second partition is idle. */
  @AutoClose
  private final TestCluster cluster =
      new TestCluster(2, 1).startJob(DataflowShownTimeoutTest::defineJob, 2, Map.of());

  private final TestWorker survivor = cluster.workers.getFirst();

  @BeforeEach
  void fireTimerWhileTheSurvivorIsPaused() {
    cluster.source.appendRecord(0, new Event(KEY, "", 0).toJson());
    cluster.advanceMillis(40_000);
    cluster.takeCheckpoint();
    cluster.advanceMillis(55);
    survivor.setKeyedTasksPaused(true);
    cluster.source.appendRecord(0, new Event(KEY, "", 2 * DEADLINE_MILLIS).toJson());
    cluster.waitUntil(() -> cluster.readCount(0, KEY) == 1);
  }

  @Test
  void awaitsTheWatermarkThatTheNewOwnerHadNotTaken() {
    cluster.startAttempt(List.of(survivor));
    survivor.setKeyedTasksPaused(false);

    assertTimeoutAtTheEndOfTheReplay();
  }

  @Test
  @ExpectedFailure(bug = "early-answer-lacks-timeout", message = "timeouts after the replay")
  void awaitsTheWatermarkThatTheNewOwnerHadTakenAfterAPause() {
    survivor.setKeyedTasksPaused(false);
    cluster.advanceMillis(10);
    cluster.startAttempt(List.of(survivor));

    assertTimeoutAtTheEndOfTheReplay();
  }

  private void assertTimeoutAtTheEndOfTheReplay() {
    cluster.waitUntil(
        () ->
            survivor.caughtUpAttempt == cluster.attempt
                && survivor.dataflow.sampleCatchUp().isReplayed());
    assertThat(survivor.readCount(0, KEY)).as("timeouts after the replay").isOne();
  }

  private static void defineJob(JobBuilder job) {
    readEvents(job)
        .withEventTime(EventTime.of(Event::time, Duration.ZERO))
        .keyBy(Event.class, Event::key)
        .process("timeouts", new TimeoutCounter())
        .withState(COUNT)
        .withView("timeouts", COUNT);
  }
}
