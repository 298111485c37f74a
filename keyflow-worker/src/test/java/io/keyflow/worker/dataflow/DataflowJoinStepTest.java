package io.keyflow.worker.dataflow;

import static io.keyflow.worker.dataflow.CountingJob.countEvents;
import static io.keyflow.worker.dataflow.CountingJob.readEvents;
import static org.assertj.core.api.Assertions.assertThat;

import io.keyflow.api.AsyncOptions;
import io.keyflow.api.EventStream;
import io.keyflow.api.JobBuilder;
import io.keyflow.api.time.EventTime;
import io.keyflow.worker.dataflow.CountingJob.Event;
import io.keyflow.worker.shuffle.Progress;
import io.keyflow.worker.task.keyed.AppliedOffsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** The offsets and the lag behind a record whose pairs need several steps of a join (Q3, Q5). */
class DataflowJoinStepTest {
  private static final String KEY = TestCluster.KEYS.getFirst();
  private static final int PARTNER_COUNT = 100;

  /** The second partition stays empty, so the join has no watermark. */
  @AutoClose private final TestCluster cluster = new TestCluster(2, 1);

  private long failingPartnerTime = -1;

  @Test
  void emitsAllPairsWithoutAWatermark() {
    cluster.startJob(job -> countEvents("counts", joinEvents(job), Event::key), 2, Map.of());

    sendEvents();
    cluster.advanceMillis(1000);

    assertThat(isLastRecordApplied(1)).isTrue();
    assertThat(cluster.readCount(1, KEY)).isEqualTo(PARTNER_COUNT);
  }

  @Test
  void holdsBackOffsetsAndLagWhileAStepIsHeldAlsoAcrossARecovery() {
    failingPartnerTime = 50;
    cluster.startJob(job -> countEvents("counts", joinEvents(job), Event::key), 2, Map.of());
    sendEvents();

    cluster.advanceMillis(5000);
    assertThat(isLastRecordApplied(1)).isFalse();
    assertThat(computeMinLagMillis(1)).isGreaterThan(4500);

    cluster.takeCheckpoint();
    cluster.startAttempt(cluster.members);
    cluster.advanceMillis(1000);
    assertThat(isLastRecordApplied(1)).isFalse();
    assertThat(computeMinLagMillis(1)).isBetween(5500L, 10_000L);

    failingPartnerTime = -1;
    cluster.waitUntil(() -> isLastRecordApplied(1));
    assertThat(cluster.readCount(1, KEY)).isEqualTo(PARTNER_COUNT);
    cluster.waitUntil(() -> computeMinLagMillis(1) < 1000);
  }

  @Test
  void holdsBackOffsetsWhileAPairOfAStepAwaitsItsCall() {
    List<CompletableFuture<Event>> replies = new ArrayList<>();
    cluster.startJob(
        job ->
            countEvents(
                "counts",
                joinEvents(job)
                    .keyBy(Event.class, Event::key)
                    .mapAsync(
                        "calls",
                        pair -> {
                          if (pair.time() != PARTNER_COUNT - 1) {
                            return CompletableFuture.completedFuture(pair);
                          }
                          replies.add(new CompletableFuture<>());
                          return replies.getLast();
                        },
                        AsyncOptions.DEFAULT.withTimeout(Duration.ofMinutes(1))),
                Event::key),
        2,
        Map.of());
    sendEvents();

    cluster.waitUntil(() -> isLastRecordApplied(1) && !replies.isEmpty());
    assertThat(isLastRecordApplied(2)).isFalse();
    cluster.advanceMillis(3000);
    assertThat(isLastRecordApplied(2)).isFalse();

    replies.getFirst().complete(new Event(KEY, "", 0));
    cluster.waitUntil(() -> isLastRecordApplied(2));
    assertThat(cluster.readCount(2, KEY)).isEqualTo(PARTNER_COUNT);
  }

  private EventStream<Event> joinEvents(JobBuilder job) {
    EventStream<Event> events =
        readEvents(job).withEventTime(EventTime.of(Event::time, Duration.ofSeconds(5)));
    return events
        .filter(event -> event.second().equals("left"))
        .keyBy(Event.class, Event::key)
        .intervalJoin(
            events.filter(event -> event.second().equals("right")).keyBy(Event.class, Event::key))
        .between(Duration.ofHours(-1), Duration.ofHours(1))
        .apply(
            "pairs",
            (Event _, Event partner) -> {
              if (partner.time() == failingPartnerTime) {
                throw new IllegalStateException("unreachable");
              }
              return partner;
            });
  }

  private void sendEvents() {
    for (int index = 0; index < PARTNER_COUNT; index++) {
      cluster.source.appendRecord(0, new Event(KEY, "right", index).toJson());
    }
    cluster.advanceMillis(1000);
    cluster.source.appendRecord(0, new Event(KEY, "left", PARTNER_COUNT).toJson());
    listOffsets(1).forEach(AppliedOffsets::requestOffsets);
  }

  /** Returns whether every task of the stage would answer a read after the left record. */
  private boolean isLastRecordApplied(int stageIndex) {
    listOffsets(stageIndex).forEach(AppliedOffsets::requestOffsets);
    return listOffsets(stageIndex).stream()
        .map(AppliedOffsets::getSnapshot)
        .allMatch(snapshot -> snapshot.offsets().containsRecord(0, PARTNER_COUNT));
  }

  private List<AppliedOffsets> listOffsets(int stageIndex) {
    List<AppliedOffsets> offsets = new ArrayList<>();
    for (TestWorker worker : cluster.members) {
      for (int taskIndex = 0; taskIndex < TestWorker.TASK_COUNT; taskIndex++) {
        offsets.add(worker.dataflow.getJob().getAppliedOffsets(stageIndex, taskIndex));
      }
    }
    return offsets;
  }

  private long computeMinLagMillis(int stageIndex) {
    long minLagMillis = Long.MAX_VALUE;
    for (TestWorker worker : cluster.members) {
      long readUpToNanos = worker.dataflow.getJob().getReadUpToNanos(stageIndex, 0);
      assertThat(readUpToNanos).isNotEqualTo(Progress.UNKNOWN_TIME);
      long nowNanos = worker.environment.getClock().getElapsedNanos();
      minLagMillis = Math.min(minLagMillis, Progress.computeLagMillis(readUpToNanos, nowNanos));
    }
    return minLagMillis;
  }
}
