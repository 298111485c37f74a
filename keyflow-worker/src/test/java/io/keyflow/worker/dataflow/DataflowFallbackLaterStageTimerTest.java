package io.keyflow.worker.dataflow;

import static io.keyflow.worker.dataflow.CountingJob.COUNT;
import static io.keyflow.worker.dataflow.CountingJob.countEvents;
import static io.keyflow.worker.dataflow.CountingJob.readEvents;
import static org.assertj.core.api.Assertions.assertThat;

import io.keyflow.api.Job;
import io.keyflow.api.codec.Codecs;
import io.keyflow.api.function.KeyedContext;
import io.keyflow.api.function.KeyedFunction;
import io.keyflow.api.state.ValueStateDescriptor;
import io.keyflow.api.time.TimeDomain;
import io.keyflow.worker.dataflow.CountingJob.Event;
import java.time.Duration;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A fallback repeats the outcome of a second stage's processing-time timeouts (R2). */
class DataflowFallbackLaterStageTimerTest {
  private static final String SHOP_KEY = TestCluster.KEYS.get(0);
  private static final String ORDER_KEY = TestCluster.KEYS.get(1);
  private static final String OTHER_ORDER_KEY = TestCluster.KEYS.get(2);
  private static final int LATE_PARTITION = 0;
  private static final int OTHER_PARTITION = 1;
  private static final int MAX_HISTORY_BYTES = 1 << 20;
  private static final long TIMEOUT_MILLIS = 3000;
  private static final long HOUR_MILLIS = 3_600_000;
  static final ValueStateDescriptor<Long> DEADLINE =
      new ValueStateDescriptor<>("deadline", Codecs.LONG);

  /** Counts fired timers. An event replaces its key's timer, and its time is the new delay. */
  static final class TimeoutFunction implements KeyedFunction<Event, Event> {
    @Override
    public void processEvent(Event event, KeyedContext<Event> context) {
      Long previousMillis = context.get(DEADLINE).get();
      if (previousMillis != null) {
        context.deleteTimer(TimeDomain.PROCESSING_TIME, previousMillis);
      }
      long deadlineMillis = context.getProcessingTime() + event.time();
      context.get(DEADLINE).set(deadlineMillis);
      context.registerTimer(TimeDomain.PROCESSING_TIME, deadlineMillis);
    }

    @Override
    public void onTimer(TimeDomain domain, long timestamp, KeyedContext<Event> context) {
      context.get(COUNT).set(context.get(COUNT).getOrDefault(0L) + 1);
    }
  }

  private TestCluster cluster;
  private LostCheckpoints checkpoints;

  @BeforeEach
  void startJob() {
    Job timeoutJob =
        job ->
            countEvents("first", readEvents(job), Event::key)
                .keyBy(Event.class, Event::second)
                .process("second", new TimeoutFunction())
                .withState(COUNT, DEADLINE)
                .withView("second", COUNT);
    cluster = new TestCluster(3, 1).startJob(timeoutJob, 2, Map.of());
    checkpoints = new LostCheckpoints(cluster, MAX_HISTORY_BYTES);
    cluster.advanceMillis(1000);
    checkpoints.saveCheckpoint();
  }

  @AfterEach
  void closeCluster() {
    cluster.close();
  }

  @Test
  void repeatsATimeoutIfTheFirstStageKeyIsInOneSplit() {
    assertFallbackRepeatsTimeout(LATE_PARTITION);
  }

  @Test
  void repeatsATimeoutIfTheFirstStageKeyIsInTwoSplits() {
    assertFallbackRepeatsTimeout(OTHER_PARTITION);
  }

  @Test
  void firesNoDeletedTimerIfTheFirstStageKeyIsInOneSplit() {
    assertFallbackFiresNoDeletedTimer(LATE_PARTITION);
  }

  @Test
  void firesNoDeletedTimerIfTheFirstStageKeyIsInTwoSplits() {
    assertFallbackFiresNoDeletedTimer(OTHER_PARTITION);
  }

  /** The timer fires 2 s before the event that would delete it. */
  private void assertFallbackRepeatsTimeout(int lastEventPartition) {
    appendEvent(LATE_PARTITION, ORDER_KEY, TIMEOUT_MILLIS);
    checkpoints.replicateCheckpoints(20);
    appendEvent(LATE_PARTITION, ORDER_KEY, HOUR_MILLIS);
    checkpoints.replicateCheckpoints(4);
    appendEvent(lastEventPartition, OTHER_ORDER_KEY, HOUR_MILLIS);
    checkpoints.replicateCheckpoints(1);

    assertFallbackKeepsTimerCount(1);
  }

  /** The timer is in the durable checkpoint, and is deleted over 2 s before it is due. */
  private void assertFallbackFiresNoDeletedTimer(int lastEventPartition) {
    appendEvent(LATE_PARTITION, ORDER_KEY, TIMEOUT_MILLIS);
    checkpoints.replicateCheckpoints(1);
    checkpoints.saveCheckpoint();
    appendEvent(LATE_PARTITION, ORDER_KEY, HOUR_MILLIS);
    checkpoints.replicateCheckpoints(20);
    appendEvent(lastEventPartition, OTHER_ORDER_KEY, HOUR_MILLIS);
    checkpoints.replicateCheckpoints(1);

    assertFallbackKeepsTimerCount(0);
  }

  /** The replay reads {@link #LATE_PARTITION} after the other partitions. */
  private void assertFallbackKeepsTimerCount(long expectedCount) {
    assertThat(cluster.readCount(1, ORDER_KEY))
        .as("fired timers before the fallback")
        .isEqualTo(expectedCount);

    cluster.source.getFirstSplitOutage().activateFor(Duration.ofHours(1));
    checkpoints.startFallback();
    checkpoints.replicateCheckpoints(1);
    cluster.source.getFirstSplitOutage().deactivate();
    checkpoints.waitUntilRegained();

    assertThat(cluster.readCount(1, ORDER_KEY))
        .as("fired timers after the fallback")
        .isEqualTo(expectedCount);
  }

  private void appendEvent(int partition, String orderKey, long delayMillis) {
    cluster.source.appendRecord(partition, new Event(SHOP_KEY, orderKey, delayMillis).toJson());
  }
}
