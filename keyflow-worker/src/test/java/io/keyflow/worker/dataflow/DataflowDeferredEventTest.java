package io.keyflow.worker.dataflow;

import static io.keyflow.worker.dataflow.CountingJob.COUNT;
import static org.assertj.core.api.Assertions.assertThat;

import io.keyflow.api.JobBuilder;
import io.keyflow.api.time.TimeDomain;
import io.keyflow.worker.dataflow.CountingJob.Event;
import java.io.IOException;
import java.time.Duration;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/**
 * Opens a checkpoint that release 0.2.1 wrote during a fallback. Its state has 50 deferred events
 * of one key, and its positions precede one more event.
 */
class DataflowDeferredEventTest {
  private static final String KEY = TestCluster.KEYS.getFirst();
  private static final int EVENT_COUNT = 50;

  private final TestCluster cluster = new TestCluster(2, 1);
  private boolean isFailing;

  @BeforeEach
  void loadCheckpoint() throws IOException {
    cluster.saved.loadResource("deferred-events-0.2.1.bin");
    cluster.checkpointId = cluster.saved.getLatestId();
    for (int index = 0; index < EVENT_COUNT; index++) {
      cluster.source.appendRecord(0, new Event(KEY, "", index).toJson());
    }
    cluster.source.appendRecord(1, new Event(KEY, "blocking", 0).toJson());
    assertThat(cluster.saved.sumOffsets()).isEqualTo(EVENT_COUNT);
    cluster.createWorkers(this::defineJob, 1, Map.of());
  }

  @AfterEach
  void closeCluster() {
    cluster.close();
  }

  @Test
  void appliesEveryEventOnceBeforeItServes() {
    cluster.startAttempt(cluster.workers);
    cluster.waitUntil(() -> cluster.workers.getFirst().caughtUpAttempt == cluster.attempt);

    assertThat(cluster.readCount(0, KEY)).isEqualTo(EVENT_COUNT + 1);
    cluster.takeCheckpoint();
    assertThat(cluster.saved.getClocks("first").getUnknownFields().asMap()).isEmpty();
  }

  @Test
  void holdsTheEventsIfTheyFailNow() {
    isFailing = true;
    cluster.startAttempt(cluster.workers);
    cluster.waitUntil(() -> cluster.workers.getFirst().caughtUpAttempt == cluster.attempt);
    isFailing = false;
    cluster.advanceMillis(2000);

    assertThat(cluster.readCount(0, KEY)).isEqualTo(EVENT_COUNT + 1);
  }

  private void defineJob(JobBuilder job) {
    CountingJob.readEvents(job)
        .keyBy(Event.class, Event::key)
        .<Void>process(
            "first",
            (_, context) -> {
              if (isFailing) {
                throw new IllegalStateException("injected");
              }
              cluster.events.skipTime(Duration.ofMillis(10));
              context.get(COUNT).set(context.get(COUNT).getOrDefault(0L) + 1);
              context.registerTimer(TimeDomain.PROCESSING_TIME, context.getProcessingTime() + 500);
            })
        .withState(COUNT)
        .withView("first", COUNT)
        .withTimeToLive(Duration.ofSeconds(20));
  }
}
