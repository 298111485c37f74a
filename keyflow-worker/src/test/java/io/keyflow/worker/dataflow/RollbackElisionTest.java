package io.keyflow.worker.dataflow;

import static io.keyflow.worker.dataflow.CountingJob.COUNT;
import static io.keyflow.worker.dataflow.CountingJob.appendEvents;
import static org.assertj.core.api.Assertions.assertThat;

import io.keyflow.api.Job;
import io.keyflow.api.function.KeyedContext;
import io.keyflow.worker.dataflow.CountingJob.Event;
import io.keyflow.worker.task.OutputBlock;
import io.keyflow.worker.task.RollbackMode;
import java.io.IOException;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** R1 when surviving tasks keep their state. */
class RollbackElisionTest {
  private static final int EVENT_COUNT = 2000;
  private static final String KEY = TestCluster.KEYS.getFirst();

  private int appliedEventCount;
  private long increment = 1;
  private boolean isFunctionBroken;

  @Test
  void appliesOnlyTheLostKeyGroupsEventsAgain() {
    try (TestCluster cluster = startWithAppliedEvents()) {
      long lostEventCount =
          TestCluster.KEYS.stream()
              .mapToLong(key -> cluster.workers.get(1).readCount(0, key))
              .sum();

      cluster.startAttempt(cluster.workers.subList(0, 1));
      cluster.waitUntilCaughtUp();

      assertThat(cluster.sumCounts(0)).isEqualTo(EVENT_COUNT);
      assertThat(appliedEventCount).isEqualTo(EVENT_COUNT + lostEventCount);
    }
  }

  @Test
  void rollsBackFromThenOnWhenTheReplayDiffers() {
    try (TestCluster cluster = startWithAppliedEvents()) {
      increment = 2;
      cluster.startAttempt(cluster.members);
      waitForFailureWithoutCatchUp(cluster, "different events");

      for (; increment <= 3; increment++) {
        cluster.startAttempt(cluster.members);
        cluster.waitUntilCaughtUp();
        assertThat(cluster.sumCounts(0)).isEqualTo(increment * EVENT_COUNT);
      }
    }
  }

  @Test
  void takesNoSnapshotOfStateThatIsAheadOfTheBarrier() {
    try (TestCluster cluster = startWithAppliedEvents()) {
      cluster.source.setFailure(new IOException("prevents the replay"));
      cluster.startAttempt(cluster.members);

      cluster.triggerCheckpoint(cluster.members);

      waitForFailureWithoutCatchUp(cluster, "a barrier");
      assertThat(cluster.members).allMatch(worker -> worker.snapshots.isEmpty());
    }
  }

  @Test
  void rejectsAnEventAgainInTheNextAttempt() {
    try (TestCluster cluster = startWithAppliedEvents()) {
      cluster.source.appendRecord(0, new Event(KEY, "reject", 0).toJson());
      cluster.waitUntil(() -> appliedEventCount > EVENT_COUNT);

      cluster.startAttempt(cluster.members);
      cluster.waitUntilCaughtUp();
      cluster.takeCheckpoint();

      assertThat(cluster.saved.getOutput(OutputBlock.REJECTED_RECORDS)).hasSize(1);
    }
  }

  @Test
  void doesNotSkipAnEventWhoseFunctionFailed() {
    try (TestCluster cluster = startWithAppliedEvents()) {
      isFunctionBroken = true;
      appendEvents(cluster, 10);
      cluster.waitUntil(() -> cluster.members.stream().anyMatch(worker -> worker.failure != null));
      isFunctionBroken = false;

      cluster.startAttempt(cluster.members);
      cluster.waitUntilCaughtUp();

      assertThat(cluster.sumCounts(0)).isEqualTo(EVENT_COUNT + 10);
    }
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5, 6})
  void appliesEachEventOnceWhenAttemptsInterruptEachOther(long seed) {
    try (TestCluster cluster = startCluster(seed, "64KiB")) {
      for (int round = 0; round < 100; round++) {
        appendEvents(cluster, 100);
        cluster.advanceMillis(cluster.random.nextInt(60));
        switch (cluster.random.nextInt(6)) {
          case 0 -> {
            cluster.waitUntilCaughtUp();
            cluster.takeCheckpoint();
          }
          case 1 -> {
            cluster.waitUntilCaughtUp();
            cluster.waitForSnapshots(cluster.triggerCheckpoint(cluster.members));
          }
          default ->
              cluster.startAttempt(cluster.workers.subList(0, 1 + cluster.random.nextInt(2)));
        }
      }
      cluster.startAttempt(cluster.workers.reversed());
      cluster.waitUntilCaughtUp();

      assertThat(cluster.sumCounts(0)).isEqualTo(10_000);
    }
  }

  private static void waitForFailureWithoutCatchUp(TestCluster cluster, String expectedCause) {
    cluster.advanceMillis(2000);
    for (TestWorker worker : cluster.members) {
      assertThat(worker.failure.getMessage()).contains(expectedCause);
      assertThat(worker.caughtUpAttempt).isLessThan(cluster.attempt);
    }
  }

  private TestCluster startWithAppliedEvents() {
    TestCluster cluster = startCluster(1, "0B");
    appendEvents(cluster, EVENT_COUNT);
    cluster.waitUntil(() -> appliedEventCount == EVENT_COUNT);
    return cluster;
  }

  /** Starts a job whose stateless function puts {@link #increment} into each event. */
  private TestCluster startCluster(long seed, String replayBufferSize) {
    Job job =
        builder ->
            CountingJob.readEvents(builder)
                .map(event -> new Event(event.key(), event.second(), increment))
                .keyBy(Event.class, Event::key)
                .process("counts", this::applyEvent)
                .withState(COUNT)
                .withView("counts", COUNT);
    var cluster = new TestCluster(3, seed);
    cluster.rollbackMode = RollbackMode.ELIDE;
    return cluster.startJob(job, 2, Map.of("source.replay-buffer-size", replayBufferSize));
  }

  private void applyEvent(Event event, KeyedContext<Void> context) {
    if (isFunctionBroken) {
      throw new IllegalStateException("injected failure");
    }
    appliedEventCount++;
    if (event.second().equals("reject")) {
      context.rejectEvent("injected rejection");
    } else {
      context.get(COUNT).set(context.get(COUNT).getOrDefault(0L) + event.time());
    }
  }
}
