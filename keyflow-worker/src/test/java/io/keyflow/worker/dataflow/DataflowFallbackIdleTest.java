package io.keyflow.worker.dataflow;

import static io.keyflow.worker.dataflow.CountingJob.COUNT;
import static io.keyflow.worker.dataflow.CountingJob.countEvents;
import static io.keyflow.worker.dataflow.CountingJob.readEvents;
import static io.keyflow.worker.dataflow.DataflowFallbackLaterStageTimerTest.DEADLINE;
import static org.assertj.core.api.Assertions.assertThat;

import io.keyflow.api.EventStream;
import io.keyflow.api.function.KeyedContext;
import io.keyflow.api.function.KeyedFunction;
import io.keyflow.api.time.TimeDomain;
import io.keyflow.protocol.id.CheckpointId;
import io.keyflow.testsupport.ExpectedFailure;
import io.keyflow.worker.dataflow.CountingJob.Event;
import io.keyflow.worker.dataflow.DataflowFallbackLaterStageTimerTest.TimeoutFunction;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** An idle job takes no checkpoints, but a fallback knows that it had no events meanwhile (R2). */
class DataflowFallbackIdleTest {
  private static final String KEY = TestCluster.KEYS.getFirst();
  private static final long HOUR_MILLIS = 3_600_000;

  private final TestCluster cluster = new TestCluster(1, 1);
  private final LostCheckpoints checkpoints = new LostCheckpoints(cluster, 1 << 20);
  private int timeoutStageIndex;

  @AfterEach
  void closeCluster() {
    cluster.close();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void repeatsATimeoutBetweenTwoEventsOfAnIdleJob(boolean hasEarlierStage) {
    startJob(hasEarlierStage);
    appendEvent(1500);
    checkpoints.replicateCheckpoints(12);
    cluster.advanceMillis(4000);
    appendEvent(HOUR_MILLIS);
    checkpoints.replicateCheckpoints(2);

    assertFallbackKeepsTimeoutCount(1);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void waitsForNoTimerOfTheFirstEventAfterAnIdlePeriod(boolean hasEarlierStage) {
    startJob(hasEarlierStage);
    cluster.advanceMillis(8000);
    appendEvent(7000);
    checkpoints.replicateCheckpoints(2);

    assertFallbackKeepsTimeoutCount(0);
  }

  /** The only recorded idle period follows a barrier that is not in the history. */
  @Test
  void firesNoTimerThatWasDeletedBeforeAnIncompleteCheckpoint() {
    startJob(false);
    appendEvent(1500);
    checkpoints.replicateCheckpoints(2);
    appendEvent(HOUR_MILLIS);
    cluster.advanceMillis(250);
    cluster.waitForSnapshots(cluster.triggerCheckpoint(cluster.members, CheckpointId.NONE));
    cluster.advanceMillis(4000);
    checkpoints.replicateCheckpoints(2);

    assertFallbackKeepsTimeoutCount(0);
  }

  /** The replay postpones the first stage's timer beyond the last barrier before an idle period. */
  @Test
  @ExpectedFailure(bug = "idle-fallback-omits-timeout", message = "timeouts after the fallback")
  void repeatsATimeoutThatATimerStartedJustBeforeAnIdlePeriod() {
    assertFallbackKeepsChainedTimeout(100);
  }

  @Test
  void repeatsATimeoutThatATimerStartedABarrierIntervalBeforeAnIdlePeriod() {
    assertFallbackKeepsChainedTimeout(250);
  }

  /** A barrier follows the first stage's timer after {@code barrierDelayMillis}. */
  private void assertFallbackKeepsChainedTimeout(long barrierDelayMillis) {
    cluster.startJob(
        job ->
            readEvents(job)
                .keyBy(Event.class, Event::key)
                .process("first", new DelayFunction())
                .withState(COUNT)
                .withView("first", COUNT)
                .keyBy(Event.class, Event::key)
                .process("timeouts", new TimeoutFunction())
                .withState(COUNT, DEADLINE)
                .withView("timeouts", COUNT),
        2,
        Map.of());
    cluster.advanceMillis(1000);
    checkpoints.saveCheckpoint();
    appendEvent(2500);
    cluster.advanceMillis(200);
    checkpoints.replicateCheckpoint();
    cluster.advanceMillis(2300 + barrierDelayMillis);
    checkpoints.replicateCheckpoint();
    cluster.advanceMillis(2200 - barrierDelayMillis);
    checkpoints.replicateCheckpoint();
    cluster.advanceMillis(500);
    appendEvent(HOUR_MILLIS);
    checkpoints.replicateCheckpoints(2);
    assertThat(cluster.readCount(1, KEY)).isEqualTo(1);

    checkpoints.startFallback();
    checkpoints.waitUntilRegained();

    assertThat(cluster.readCount(1, KEY)).as("timeouts after the fallback").isEqualTo(1);
  }

  /** Forwards an event whose time is an hour. Any other time is the delay of a 2.1 s timeout. */
  private static final class DelayFunction implements KeyedFunction<Event, Event> {
    @Override
    public void processEvent(Event event, KeyedContext<Event> context) {
      if (event.time() == HOUR_MILLIS) {
        context.emit(event);
      } else {
        context.registerTimer(
            TimeDomain.PROCESSING_TIME, context.getProcessingTime() + event.time());
      }
    }

    @Override
    public void onTimer(TimeDomain domain, long timestamp, KeyedContext<Event> context) {
      context.emit(new Event(KEY, "", 2100));
    }
  }

  private void startJob(boolean hasEarlierStage) {
    timeoutStageIndex = hasEarlierStage ? 1 : 0;
    cluster.startJob(
        job -> {
          EventStream<Event> events = readEvents(job);
          (hasEarlierStage ? countEvents("first", events, Event::key) : events)
              .keyBy(Event.class, Event::key)
              .process("timeouts", new TimeoutFunction())
              .withState(COUNT, DEADLINE)
              .withView("timeouts", COUNT);
        },
        2,
        Map.of());
    cluster.advanceMillis(1000);
    checkpoints.saveCheckpoint();
    checkpoints.saveCheckpoint();
  }

  private void appendEvent(long timeoutMillis) {
    cluster.source.appendRecord(0, new Event(KEY, "", timeoutMillis).toJson());
  }

  private void assertFallbackKeepsTimeoutCount(long expectedCount) {
    assertThat(cluster.readCount(timeoutStageIndex, KEY)).isEqualTo(expectedCount);
    long startMillis = cluster.events.getWallMillis();

    checkpoints.startFallback();
    checkpoints.waitUntilRegained();

    assertThat(cluster.events.getWallMillis() - startMillis)
        .as("simulated duration of the fallback")
        .isLessThan(1500);
    assertThat(cluster.readCount(timeoutStageIndex, KEY)).isEqualTo(expectedCount);
  }
}
