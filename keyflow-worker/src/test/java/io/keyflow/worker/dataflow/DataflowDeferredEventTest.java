package io.keyflow.worker.dataflow;

import static io.keyflow.worker.dataflow.CountingJob.COUNT;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.keyflow.api.JobBuilder;
import io.keyflow.api.time.TimeDomain;
import io.keyflow.operators.ViewReader;
import io.keyflow.routing.KeyGroups;
import io.keyflow.worker.dataflow.CountingJob.Event;
import io.keyflow.worker.shuffle.TaskPartitioner;
import java.time.Duration;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A restore or an upgrade ends a stalled fallback, whose checkpoint has deferred events. */
class DataflowDeferredEventTest {
  private static final String KEY = TestCluster.KEYS.getFirst();
  private static final int EVENT_COUNT = 500;

  private final TestCluster cluster = new TestCluster(2, 1);
  private boolean isBlocked;
  private Duration callCost = Duration.ZERO;

  @BeforeEach
  void saveStalledFallback() {
    cluster.startJob(this::defineJob, 1, Map.of("source.replay-buffer-size", "0B"));
    var checkpoints = new LostCheckpoints(cluster, Integer.MAX_VALUE);
    cluster.waitUntilCaughtUp();
    checkpoints.saveCheckpoint();
    for (int index = 0; index < EVENT_COUNT; index++) {
      cluster.source.appendRecord(0, new Event(KEY, "", index).toJson());
    }
    cluster.source.appendRecord(1, new Event(KEY, "blocking", 0).toJson());
    checkpoints.replicateCheckpoints(8);
    isBlocked = true;
    checkpoints.startFallback();
    cluster.advanceMillis(2000);
    cluster.takeCheckpoint();
    cluster.saved.clearRegainTargets();
  }

  @AfterEach
  void closeCluster() {
    cluster.close();
  }

  @Test
  void appliesThemBeforeItServes() {
    callCost = Duration.ofMillis(1);
    cluster.startAttempt(cluster.workers);

    cluster.waitUntil(() -> cluster.workers.getFirst().caughtUpAttempt == cluster.attempt);

    assertThat(cluster.readCount(0, KEY)).isEqualTo(EVENT_COUNT);
  }

  @Test
  void refusesTheKeyAsBusy() {
    ViewReader reader =
        cluster
            .workers
            .getFirst()
            .dataflow
            .createViewReader(
                0, TaskPartitioner.getTaskIndex(KeyGroups.getKeyGroup(KEY), TestWorker.TASK_COUNT));
    byte[] key = KEY.getBytes(UTF_8);

    assertThat(reader.readView(0, KeyGroups.getKeyGroup(KEY), key, 0, key.length))
        .isEqualTo(ViewReader.Result.BUSY);
  }

  @Test
  void recordsTheInputsOnlyWhileEventsAreDeferred() {
    assertThat(cluster.saved.getClocks("first").getDeferredInputsList()).hasSize(1);

    cluster.startAttempt(cluster.workers);
    cluster.advanceMillis(1000);
    cluster.takeCheckpoint();

    assertThat(cluster.saved.getClocks("first").getDeferredInputsList()).isEmpty();
  }

  private void defineJob(JobBuilder job) {
    CountingJob.readEvents(job)
        .filter(this::checkEvent)
        .keyBy(Event.class, Event::key)
        .<Void>process(
            "first",
            (_, context) -> {
              cluster.events.skipTime(callCost);
              context.get(COUNT).set(context.get(COUNT).getOrDefault(0L) + 1);
              context.registerTimer(TimeDomain.PROCESSING_TIME, context.getProcessingTime() + 500);
            })
        .withState(COUNT)
        .withView("first", COUNT);
  }

  private boolean checkEvent(Event event) {
    if (isBlocked && event.second().equals("blocking")) {
      throw new IllegalStateException("injected");
    }
    return true;
  }
}
