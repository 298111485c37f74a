package io.keyflow.worker.dataflow;

import static org.assertj.core.api.Assertions.assertThat;

import io.keyflow.api.JobBuilder;
import io.keyflow.api.function.KeyedContext;
import io.keyflow.protocol.control.AttemptFailure;
import io.keyflow.protocol.id.CheckpointId;
import io.keyflow.routing.KeyGroups;
import io.keyflow.worker.dataflow.CountingJob.Event;
import java.time.Duration;
import java.util.Collections;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** Records that turn out to be costly after cheap ones have filled the queues (B3). */
class DataflowQueueLimitTest {
  private static final int CHEAP_EVENT_COUNT = 20_000;
  private static final int EVENT_COUNT = CHEAP_EVENT_COUNT + 5000;
  private static final int POLL_MILLIS = 100;

  private final TestCluster cluster = new TestCluster(2, 1);
  private Duration recordCost = Duration.ZERO;
  private String output = "";
  private long maxBufferedBytes;
  private long maxCheckpointGapMillis;

  @AfterEach
  void closeCluster() {
    cluster.close();
  }

  @Test
  void boundsTheOutputOfQueuedRecords() {
    output = "x".repeat(10_000);

    runBacklog();

    assertThat(maxBufferedBytes).isLessThan(6L << 20);
    assertThat(cluster.saved.getOutput(0)).hasSize(EVENT_COUNT - CHEAP_EVENT_COUNT);
  }

  @Test
  void boundsTheOutputAfterTheMinimumQueueLimitHasGrown() {
    output = "x".repeat(10_000);
    recordCost = Duration.ofMillis(1);
    cluster.createWorkers(this::defineJob, 2, Map.of("shuffle.output-buffer-size", "1MiB"));
    for (TestWorker worker : cluster.workers) {
      worker.memory.maxOutputBytes = 4 << 20;
      worker.dataflow.setQueueLimit(256);
    }
    cluster.startAttempt(cluster.workers);
    String key = TestCluster.KEYS.getFirst();
    pollWorkers(); // No worker requests a limit, so this removes it.
    pollWorkers();

    for (int index = 0; index < EVENT_COUNT; index++) {
      cluster.source.appendRecord(index % 2, new Event(key, "", index).toJson());
    }
    for (int count = 0; count < 100; count++) {
      pollWorkers();
    }

    assertThat(maxBufferedBytes).isBetween(1L << 20, 6L << 20);
  }

  @Test
  void completesCheckpointsAfterQueuedRecordsHaveBecomeSlow() {
    recordCost = Duration.ofMillis(20);

    runBacklog();

    assertThat(maxCheckpointGapMillis).isLessThan(30_000);
    assertThat(cluster.attempt).isEqualTo(2);
  }

  @Test
  void neitherLimitsNorDiscardsCheapRecords() {
    runBacklog();

    assertThat(cluster.attempt).isOne();
    assertThat(cluster.workers).allMatch(worker -> worker.dataflow.checkQueues() == 0);
  }

  @Test
  void endsAPollWhoseRecordsHaveLargeOutput() {
    String text = "x".repeat(500_000);
    cluster.source.addSplit();
    cluster.source.addSplit();
    for (int index = 0; index < 32; index++) {
      cluster.source.appendRecord(index % 2 * 2, new Event("key", "", index).toJson());
    }
    cluster.startJob(
        job ->
            CountingJob.readEvents(job)
                .flatMap(event -> Collections.nCopies(10, new Event(event.key(), text, 0)))
                .writeJson("output", Event.class, Event::key),
        1,
        Map.of("shuffle.output-buffer-size", "1MiB"));

    int outputCount = 0;
    while (cluster.saved.sumOffsets() < 32) {
      pollWorkers();
      cluster.takeCheckpoint();
      outputCount += cluster.saved.getOutput(0).size();
      cluster.saved.getOutput(0).clear();
      cluster.workers.getFirst().snapshots.remove(cluster.checkpointId).close();
    }

    assertThat(maxBufferedBytes).isLessThan(22L << 20);
    assertThat(outputCount).isEqualTo(320);
  }

  private void runBacklog() {
    cluster.createWorkers(this::defineJob, 2, Map.of("shuffle.output-buffer-size", "1MiB"));
    cluster.workers.forEach(worker -> worker.memory.maxOutputBytes = 4 << 20);
    String key = TestCluster.KEYS.getFirst();
    for (int index = 0; index < EVENT_COUNT; index++) {
      cluster.source.appendRecord(index % 2, new Event(key, "", index).toJson());
    }
    cluster.startAttempt(cluster.workers);
    while (cluster.saved.sumOffsets() < EVENT_COUNT) {
      long startMillis = cluster.events.getWallMillis();
      while (!tryCheckpoint()) {
        pollWorkers();
        assertThat(cluster.attempt).isLessThan(4);
        cluster.startAttempt(cluster.workers);
      }
      maxCheckpointGapMillis =
          Math.max(maxCheckpointGapMillis, cluster.events.getWallMillis() - startMillis);
    }
    assertThat(cluster.sumCounts(0)).isEqualTo(EVENT_COUNT);
  }

  /** Returns false if the attempt fails first. */
  private boolean tryCheckpoint() {
    for (int count = 0; count < 10; count++) {
      pollWorkers();
    }
    long id = cluster.triggerCheckpoint(cluster.workers);
    while (!cluster.workers.stream().allMatch(worker -> worker.snapshots.containsKey(id))) {
      pollWorkers();
      for (TestWorker worker : cluster.workers) {
        if (worker.failure != null) {
          assertThat(worker.failure.getKind()).isEqualTo(AttemptFailure.Kind.KIND_QUEUE_OVERRUN);
          return false;
        }
      }
    }
    cluster.workers.forEach(worker -> cluster.saved.addSnapshot(worker.snapshots.get(id)));
    cluster.workers.forEach(worker -> worker.dataflow.completeCheckpoint(new CheckpointId(id)));
    return true;
  }

  /** Passes on the least request, as the leader does. */
  private void pollWorkers() {
    cluster.advanceMillis(POLL_MILLIS);
    long limitBytes =
        cluster.workers.stream()
            .mapToLong(worker -> worker.dataflow.checkQueues())
            .filter(bytes -> bytes > 0)
            .min()
            .orElse(0);
    for (TestWorker worker : cluster.workers) {
      worker.dataflow.setQueueLimit(limitBytes);
      maxBufferedBytes =
          Math.max(maxBufferedBytes, worker.dataflow.sampleStatistics().getBufferedBytes());
    }
  }

  private void defineJob(JobBuilder job) {
    CountingJob.readEvents(job)
        .keyBy(Event.class, Event::key)
        .process("first", this::processEvent)
        .withState(CountingJob.COUNT)
        .withView("first", CountingJob.COUNT)
        .writeJson("output", Event.class, Event::key);
  }

  private void processEvent(Event event, KeyedContext<Event> context) {
    context.get(CountingJob.COUNT).set(context.get(CountingJob.COUNT).getOrDefault(0L) + 1);
    if (event.time() >= CHEAP_EVENT_COUNT) {
      cluster
          .workers
          .get(KeyGroups.getKeyGroup(event.key()) / 128)
          .environment
          .getClock()
          .addTaskCost(recordCost);
      if (!output.isEmpty()) {
        context.emit(new Event(event.key(), output, 0));
      }
    }
  }
}
