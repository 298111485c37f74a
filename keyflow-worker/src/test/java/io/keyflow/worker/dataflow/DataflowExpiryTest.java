package io.keyflow.worker.dataflow;

import static io.keyflow.worker.dataflow.CountingJob.COUNT;
import static io.keyflow.worker.dataflow.CountingJob.readEvents;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.keyflow.api.function.KeyedContext;
import io.keyflow.api.function.KeyedFunction;
import io.keyflow.api.time.TimeDomain;
import io.keyflow.protocol.id.AttemptId;
import io.keyflow.protocol.id.CheckpointId;
import io.keyflow.protocol.id.OwnershipEpoch;
import io.keyflow.worker.dataflow.CountingJob.Event;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** No key expires before its TTL has passed, and every key does after it (K6). */
class DataflowExpiryTest {
  private static final String KEY = TestCluster.KEYS.get(0);
  private static final String OTHER_KEY = TestCluster.KEYS.get(1);
  private static final int TTL_SECONDS = 20;

  /** Counts an event at once or, if it has a time, in a timer at that time. */
  private record DelayedCounter() implements KeyedFunction<Event, Event> {
    @Override
    public void processEvent(Event event, KeyedContext<Event> context) {
      if (event.time() == 0) {
        onTimer(TimeDomain.PROCESSING_TIME, 0, context);
      } else {
        context.registerTimer(TimeDomain.PROCESSING_TIME, event.time());
      }
    }

    @Override
    public void onTimer(TimeDomain domain, long timestamp, KeyedContext<Event> context) {
      context.get(COUNT).set(context.get(COUNT).getOrDefault(0L) + 1);
    }
  }

  private final TestCluster cluster =
      new TestCluster(2, 1)
          .startJob(
              job ->
                  readEvents(job)
                      .keyBy(Event.class, Event::key)
                      .process("first", new DelayedCounter())
                      .withState(COUNT)
                      .withView("first", COUNT)
                      .withTimeToLive(Duration.ofSeconds(TTL_SECONDS)),
              3,
              Map.of("shuffle.buffer-size", "4KiB"));

  @AfterEach
  void closeCluster() {
    cluster.close();
  }

  @Test
  void expiresAKeyAgainAfterAFallbackButNotOneThatWasRenewed() {
    var checkpoints = new LostCheckpoints(cluster);
    appendRecord(0, KEY, -1);
    appendRecord(0, OTHER_KEY, -1);
    cluster.advanceMillis(TTL_SECONDS * 1000L - 2000);
    checkpoints.saveCheckpoint();
    appendRecord(0, OTHER_KEY, -1);
    checkpoints.replicateCheckpoints(20);
    assertThat(cluster.readCount(0, KEY)).isZero();

    checkpoints.startFallback();
    runForSeconds(4);

    assertThat(cluster.readCount(0, KEY)).isZero();
    assertThat(cluster.readCount(0, OTHER_KEY)).isEqualTo(2);
  }

  /** R4. A second attempt starts before the first has replayed anything. */
  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void neverAnswersWithAKeyThatARolledBackBarrierHadExpired(int attemptCount) {
    appendRecord(0, KEY, -1);
    runForSeconds(TTL_SECONDS - 1);
    while (true) {
      cluster.advanceMillis(200);
      long checkpointId = cluster.triggerCheckpoint(cluster.members);
      cluster.waitForSnapshots(checkpointId);
      if (cluster.readCount(0, KEY) == 0) {
        break;
      }
      cluster.members.forEach(
          worker -> cluster.saved.addSnapshot(worker.snapshots.get(checkpointId)));
    }

    cluster.workers.forEach(worker -> worker.setSourceTasksPaused(true));
    for (int count = 0; count < attemptCount; count++) {
      cluster.startAttempt(cluster.workers);
      cluster.advanceMillis(50);
    }
    assertThat(cluster.readCount(0, KEY)).as("the restored state").isOne();
    assertThat(cluster.workers).allMatch(worker -> worker.isRolledBack(KEY));
    cluster.workers.forEach(worker -> worker.setSourceTasksPaused(false));

    cluster.waitUntil(() -> cluster.workers.stream().anyMatch(worker -> !worker.isRolledBack(KEY)));
    assertThat(cluster.readCount(0, KEY)).isZero();
  }

  /** The timestamps are missing, far behind, in seconds, and far ahead. */
  @ParameterizedTest
  @ValueSource(longs = {-1, 0, 3600, Long.MAX_VALUE / 2})
  void expiresAKeyAfterItsTtlWhateverItsTimestampIs(long timestampMillis) {
    appendRecord(0, KEY, timestampMillis);
    appendRecord(1, OTHER_KEY, cluster.events.getWallMillis());

    assertExpiryAfterTtl();
  }

  @Test
  void expiresAKeyOfAReaderThatDoesNotKnowItsLag() {
    cluster.source.hideLag();
    appendRecord(0, KEY, -1);

    assertExpiryAfterTtl();
  }

  @ParameterizedTest
  @ValueSource(ints = {-60, 60})
  void ignoresAJumpOfTheWallClocks(int dayCount) {
    appendRecord(0, KEY, cluster.events.getWallMillis());
    runForSeconds(1);
    cluster.workers.forEach(
        worker -> worker.environment.getClock().setWallOffset(Duration.ofDays(dayCount)));
    cluster.startAttempt(cluster.workers.reversed());
    appendRecord(1, OTHER_KEY, -1);

    runForSeconds(TTL_SECONDS - 2);
    assertThat(cluster.sumCounts(0)).isEqualTo(2);
    runForSeconds(4);
    assertThat(cluster.sumCounts(0)).isZero();
  }

  @Test
  void keepsTheKeysOfABackfillWhenOneRecordHasACurrentTimestamp() {
    appendRecord(0, KEY, 1000);
    runForSeconds(2);
    appendRecord(1, OTHER_KEY, cluster.events.getWallMillis());
    runForSeconds(5);
    appendRecord(0, KEY, 2000);
    runForSeconds(1);

    assertThat(cluster.readCount(0, KEY)).isEqualTo(2);
  }

  @Test
  void keepsAKeyWhoseNextEventIsInAnUnreachablePartition() {
    appendRecord(0, KEY, cluster.events.getWallMillis());
    runForSeconds(5);
    cluster.source.stallSplit(1);
    appendRecord(1, KEY, cluster.events.getWallMillis());
    runForSeconds(2 * TTL_SECONDS);

    cluster.source.resumeSplit(1);
    runForSeconds(1);

    assertThat(cluster.readCount(0, KEY)).isEqualTo(2);
  }

  @Test
  void keepsAKeyWhoseNextEventIsAtTheEndOfTheBacklogOfAnOutage() {
    appendRecord(0, KEY, cluster.events.getWallMillis());
    runForSeconds(1);
    cluster.source.setFailure(new IOException("no broker"));
    for (int index = 0; index < 20_000; index++) {
      appendRecord(0, OTHER_KEY, Long.MAX_VALUE / 2);
    }
    appendRecord(0, KEY, cluster.events.getWallMillis());
    runForSeconds(2 * TTL_SECONDS);
    cluster.startAttempt(cluster.workers.reversed());

    cluster.source.setFailure(null);
    while (cluster.saved.sumOffsets() < 20_002) {
      cluster.advanceMillis(100);
      cluster.takeCheckpoint();
    }

    assertThat(cluster.readCount(0, KEY)).isEqualTo(2);
  }

  @Test
  void countsTheTtlOfATimersWriteFromThatWriteWhileTheInputIsBehind() {
    cluster.source.stallSplit(1);
    long timerMillis = cluster.events.getWallMillis() + 15_000;
    cluster.source.appendRecord(0, new Event(KEY, "", timerMillis).toJson());
    runForSeconds(15);
    cluster.advanceMillis(100);

    cluster.source.resumeSplit(1);

    assertExpiryAfterTtl();
  }

  @Test
  void continuesTheJobTimeOnAJoinerWhosePlanHasNone() {
    cluster.advanceMillis(60_000);
    cluster.startAttempt(cluster.workers.subList(0, 2));
    cluster
        .workers
        .getLast()
        .dataflow
        .startAttempt(
            new DataflowPlan(
                new AttemptId(cluster.attempt),
                new OwnershipEpoch(cluster.attempt),
                cluster.createAssignment(),
                CheckpointId.INITIAL,
                cluster.saved.getInput(List.of()),
                0));
    runForSeconds(1);
    new TestHandoff(cluster, cluster.workers.getLast()).switchOwnership();
    appendRecord(0, KEY, -1);

    assertExpiryAfterTtl();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void expiresNoKeyEarlyWhenAWorkerWithALatePlanLeaves(boolean isHandoff) {
    cluster.advanceMillis(60_000);
    cluster.planDelayMillis.put(cluster.workers.getFirst(), 8000L);
    cluster.startAttempt(cluster.workers);
    appendRecord(0, KEY, -1);
    runForSeconds(1);
    if (isHandoff) {
      new TestHandoff(cluster, cluster.workers.getLast()).switchOwnership();
    } else {
      cluster.startAttempt(cluster.workers.subList(1, 3));
    }
    runForSeconds(TTL_SECONDS - 4);
    assertThat(cluster.readCount(0, KEY)).isEqualTo(1);

    runForSeconds(14);
    assertThat(cluster.readCount(0, KEY)).isZero();
  }

  @Test
  void keepsAKeyWhoseNextEventIsInAPartitionThatIsNotAssignedYet() {
    appendRecord(0, KEY, -1);
    runForSeconds(TTL_SECONDS - 2);
    cluster.source.addSplit();
    appendRecord(2, KEY, -1);
    runForSeconds(5);
    cluster.startAttempt(cluster.workers);
    runForSeconds(1);

    assertThat(cluster.readCount(0, KEY)).isEqualTo(2);
  }

  private void assertExpiryAfterTtl() {
    runForSeconds(TTL_SECONDS - 1);
    assertThat(cluster.readCount(0, KEY)).isEqualTo(1);
    runForSeconds(2);
    assertThat(cluster.readCount(0, KEY)).isZero();
  }

  private void runForSeconds(int secondCount) {
    for (int second = 0; second < secondCount; second++) {
      long endMillis = cluster.events.getWallMillis() + 1000;
      cluster.advanceMillis(900);
      cluster.takeCheckpoint();
      cluster.advanceMillis(Math.max(0, endMillis - cluster.events.getWallMillis()));
    }
  }

  private void appendRecord(int partition, String key, long timestampMillis) {
    cluster.source.appendRecord(
        partition, timestampMillis, new Event(key, "", 0).toJson().getBytes(UTF_8));
  }
}
