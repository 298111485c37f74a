package io.keyflow.worker.dataflow;

import static io.keyflow.worker.dataflow.CountingJob.COUNT;
import static io.keyflow.worker.dataflow.CountingJob.readEvents;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.keyflow.api.AsyncOptions;
import io.keyflow.worker.dataflow.CountingJob.Event;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** A counting stage with a TTL waits for the pending calls of the stage before it (K16). */
class DataflowAsyncCallTest {
  private static final String KEY = TestCluster.KEYS.getFirst();
  private static final int COUNTING_STAGE = 1;

  private final List<CompletableFuture<Event>> replies = new ArrayList<>();
  private final TestCluster cluster =
      new TestCluster(2, 1)
          .startJob(
              job ->
                  readEvents(job)
                      .keyBy(Event.class, Event::key)
                      .mapAsync(
                          "calls",
                          _ -> {
                            replies.add(new CompletableFuture<>());
                            return replies.getLast();
                          },
                          AsyncOptions.DEFAULT.withTimeout(Duration.ofMinutes(1)))
                      .keyBy(Event.class, Event::key)
                      .process(
                          "counts",
                          (_, context) ->
                              context.get(COUNT).set(context.get(COUNT).getOrDefault(0L) + 1))
                      .withState(COUNT)
                      .withView("counts", COUNT)
                      .withTimeToLive(Duration.ofSeconds(5)),
              3,
              Map.of());

  @AfterEach
  void closeCluster() {
    cluster.close();
  }

  /** K6. */
  @Test
  void expiresNoKeyBeforeAPendingEventThatWasInTime() {
    sendEvent();
    completeCall(0);
    takeCheckpoints(2);
    sendEvent();

    takeCheckpoints(10);
    completeCall(1);
    assertThat(cluster.readCount(COUNTING_STAGE, KEY)).isEqualTo(2);

    takeCheckpoints(8);
    assertThat(cluster.readCount(COUNTING_STAGE, KEY)).isZero();
  }

  /** R4. */
  @Test
  void finishesTheReplayOnlyOnceItsCallsAreRepeated() {
    sendEvent();
    cluster.takeCheckpoint();
    completeCall(0);

    cluster.startAttempt(cluster.workers);
    cluster.waitUntil(() -> replies.size() == 2);
    cluster.advanceMillis(3000);
    assertThat(cluster.readCount(COUNTING_STAGE, KEY)).isZero();
    assertThat(cluster.workers).noneMatch(worker -> worker.dataflow.sampleCatchUp().isReplayed());

    completeCall(1);
    assertThat(cluster.readCount(COUNTING_STAGE, KEY)).isOne();
    assertThat(cluster.workers).allMatch(worker -> worker.dataflow.sampleCatchUp().isReplayed());
  }

  /** R2. */
  @Test
  void awaitsTheRepeatedCallsInTheLaterStageAlsoAcrossAHandoff() {
    sendEvent();
    cluster.takeCheckpoint();
    completeCall(0);
    assertThat(isAwaitingCallResults()).isFalse();

    cluster.startAttempt(cluster.workers);
    cluster.advanceMillis(3000);
    assertThat(isAwaitingCallResults()).isTrue();

    var handoff = new TestHandoff(cluster, cluster.workers.getLast());
    handoff.switchOwnership();
    cluster.advanceMillis(1000);
    assertThat(isAwaitingCallResults()).isTrue();

    completeCall(replies.size() - 1);
    assertThat(cluster.readCount(COUNTING_STAGE, KEY)).isOne();
    assertThat(isAwaitingCallResults()).isFalse();
  }

  private boolean isAwaitingCallResults() {
    return cluster.workers.getLast().dataflow.getJob().isAwaitingCallResults(COUNTING_STAGE, 0);
  }

  private void sendEvent() {
    int replyCount = replies.size();
    cluster.source.appendRecord(0, -1, new Event(KEY, "", 0).toJson().getBytes(UTF_8));
    cluster.waitUntil(() -> replies.size() > replyCount);
  }

  private void completeCall(int index) {
    replies.get(index).complete(new Event(KEY, "", 0));
    cluster.advanceMillis(500);
  }

  /** Takes one each second. */
  private void takeCheckpoints(int count) {
    for (int index = 0; index < count; index++) {
      cluster.advanceMillis(1000);
      cluster.takeCheckpoint();
    }
  }
}
