package io.keyflow.worker.dataflow;

import static org.assertj.core.api.Assertions.assertThat;

import io.keyflow.api.JobBuilder;
import io.keyflow.api.function.KeyedContext;
import io.keyflow.worker.dataflow.CountingJob.Event;
import java.time.Duration;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** A backlog behind a slow stateless function is no hung task, and delays no barrier for long. */
class DataflowSlowSourceTest {
  private static final String KEY = TestCluster.KEYS.getFirst();
  private static final int POLL_RECORD_COUNT = 2000;

  private final TestCluster cluster = new TestCluster(1, 1);
  private long firstSlowId;
  private long slowCallCount;
  private long maxStallMillis;
  private long maxCheckpointGapMillis;

  @AfterEach
  void closeCluster() {
    cluster.close();
  }

  @Test
  void endsSlowPollsWithoutRepeatingACall() {
    cluster.source.setPollSize(POLL_RECORD_COUNT, /* endsPollsOnRequest= */ true);
    runBacklog(POLL_RECORD_COUNT);

    assertThat(maxStallMillis).isLessThan(1000);
    assertThat(maxCheckpointGapMillis).isLessThan(2000);
    assertThat(slowCallCount).isEqualTo(POLL_RECORD_COUNT);
  }

  @Test
  void readsTheRestOfAPollAgainIfTheReaderDoesNotEndIt() {
    cluster.source.setPollSize(POLL_RECORD_COUNT, /* endsPollsOnRequest= */ false);
    runBacklog(POLL_RECORD_COUNT);

    assertThat(maxStallMillis).isLessThan(1000);
    assertThat(maxCheckpointGapMillis).isLessThan(10_000);
    assertThat(slowCallCount).isEqualTo(POLL_RECORD_COUNT);
  }

  @Test
  void reportsNoStallForASlowParallelDecode() {
    cluster.source.setPollSize(POLL_RECORD_COUNT, /* endsPollsOnRequest= */ true);
    firstSlowId = 3 * POLL_RECORD_COUNT;
    runBacklog(15 * POLL_RECORD_COUNT);

    assertThat(maxStallMillis).isLessThan(1000);
  }

  private void runBacklog(int eventCount) {
    cluster.startJob(this::defineJob, 1, Map.of());
    cluster.waitUntilCaughtUp();
    for (int id = 0; id < eventCount; id++) {
      cluster.source.appendRecord(0, new Event(KEY, "", id).toJson());
    }
    while (cluster.saved.sumOffsets() < eventCount) {
      long startMillis = cluster.events.getWallMillis();
      cluster.advanceMillis(10);
      cluster.takeCheckpoint();
      maxCheckpointGapMillis =
          Math.max(maxCheckpointGapMillis, cluster.events.getWallMillis() - startMillis);
    }
    assertThat(cluster.readCount(0, KEY)).isEqualTo(eventCount);
  }

  private void defineJob(JobBuilder job) {
    CountingJob.readEvents(job)
        .map(this::delayEvent)
        .keyBy(Event.class, Event::key)
        .process("first", this::countEvent)
        .withState(CountingJob.COUNT)
        .withView("first", CountingJob.COUNT);
  }

  /** The worker's other threads run during the delay. */
  private Event delayEvent(Event event) {
    if (event.time() >= firstSlowId && event.time() < firstSlowId + POLL_RECORD_COUNT) {
      slowCallCount++;
      cluster.events.runFor(Duration.ofMillis(10));
      maxStallMillis =
          Math.max(
              maxStallMillis,
              cluster.workers.getFirst().dataflow.sampleStatistics().getTaskStallMillis());
    }
    return event;
  }

  /** Counts only the events that arrive in order. */
  private void countEvent(Event event, KeyedContext<Event> context) {
    long count = context.get(CountingJob.COUNT).getOrDefault(0L);
    context.get(CountingJob.COUNT).set(event.time() == count ? count + 1 : -1);
  }
}
