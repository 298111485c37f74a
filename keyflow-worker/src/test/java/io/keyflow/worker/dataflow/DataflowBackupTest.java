package io.keyflow.worker.dataflow;

import static io.keyflow.worker.dataflow.CountingJob.appendEvents;
import static org.assertj.core.api.Assertions.assertThat;

import io.keyflow.protocol.NodeAddress;
import io.keyflow.protocol.control.AttemptFailure;
import io.keyflow.protocol.control.BackupPlan;
import io.keyflow.worker.memory.MemoryLimits;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.ValueSource;

/** Invariants M1, M3, M5 and M6 on the workers' side. */
@ParameterizedClass
@ValueSource(longs = {1, 2, 3})
class DataflowBackupTest {
  private static final int BATCH_EVENT_COUNT = 300;

  private final TestCluster cluster;
  private final ReplicatingLeader leader;
  private final List<TestWorker> workers;
  private int eventCount;

  DataflowBackupTest(long seed) {
    cluster =
        new TestCluster(4, seed)
            .startJob(new CountingJob(), 4, Map.of("source.replay-buffer-size", "0B"));
    leader = new ReplicatingLeader(cluster);
    workers = cluster.workers;
  }

  /** Leaves output and state in a durable checkpoint, in a replicated one, and after that. */
  @BeforeEach
  void takeCheckpoints() {
    processEvents();
    cluster.takeCheckpoint();
    leader.replicateUntilAllHaveBackups();
    processEvents();
    leader.sendBarrier();
    processEvents();
    leader.replicateCheckpoint();
    processEvents();
    leader.sendBarrier();
    processEvents();
  }

  @AfterEach
  void closeCluster() {
    cluster.close();
  }

  @Test
  void aPromotedBackupHoldsExactlyTheReplicatedCheckpoint() {
    preventReplay();

    leader.promoteBackupOf(workers.getFirst());

    assertThat(leader.sumOffsets()).isEqualTo(3 * BATCH_EVENT_COUNT);
    assertStateReflects(leader.sumOffsets());
    assertThat(cluster.members).allMatch(worker -> worker.restoredKeyGroupCount == 0);
    assertEachEventCountsOnce();
  }

  @Test
  void aFurtherLossBeforeAnyCheckpointRestoresTheSameOne() {
    preventReplay();
    leader.promoteBackupOf(workers.get(0));
    leader.sendBarrier();

    leader.promoteBackupOf(workers.get(2));

    assertStateReflects(leader.sumOffsets());
    assertEachEventCountsOnce();
  }

  @Test
  void anAttemptThatEndsDuringItsPromotionLeavesTheCopiesToTheNext() {
    preventReplay();

    leader.promoteBackupInSecondAttempt(workers.getFirst());

    assertStateReflects(leader.sumOffsets());
    assertEachEventCountsOnce();
  }

  @Test
  void adoptedOutputAndKeyGroupsGetABackupAgain() {
    leader.promoteBackupOf(workers.get(0));
    leader.sendBarrier();
    leader.restoreReplicatedCheckpoint();
    leader.replicateUntilAllHaveBackups();

    leader.promoteBackupOf(workers.get(1));

    assertEachEventCountsOnce();
  }

  @Test
  void survivingBackupsContinueOnTheirConnections() {
    long connectionCount = cluster.network.getOpenedConnectionCount();

    leader.restoreReplicatedCheckpoint();
    processEvents();
    leader.replicateCheckpoint();

    assertThat(cluster.network.getOpenedConnectionCount()).isEqualTo(connectionCount);
    assertThat(workers).allMatch(leader::hasFullBackup);
    leader.promoteBackupOf(workers.getLast());
    assertEachEventCountsOnce();
  }

  @Test
  void survivorsReturnToTheDurableCheckpointInMemoryAfterAReplicatedOne() {
    leader.restoreReplicatedCheckpoint();
    processEvents();
    leader.replicateCheckpoint();
    preventReplay();

    cluster.startAttempt(workers);
    cluster.advanceMillis(100);

    assertStateReflects(BATCH_EVENT_COUNT);
    assertThat(workers).allMatch(worker -> worker.restoredKeyGroupCount == 0);
    assertEachEventCountsOnce();
  }

  @Test
  void aFallbackDropsPromotedKeyGroupsAndAdoptedOutput() {
    leader.promoteBackupOf(workers.getFirst());
    preventReplay();

    cluster.startAttempt(cluster.members);
    cluster.advanceMillis(100);

    assertStateReflects(BATCH_EVENT_COUNT);
    assertEachEventCountsOnce();
  }

  @Test
  void aCopyOutlivesItsConnection() {
    cluster.resetConnections();
    cluster.advanceMillis(5000);

    leader.promoteBackupOf(workers.getFirst());

    assertEachEventCountsOnce();
  }

  @Test
  void continuesNoCopyOnAConnectionThatMissesABarrier() {
    cluster.resetConnections();
    cluster.advanceMillis(1100);
    for (TestWorker worker : workers) {
      cluster.network.blockServer(
          new NodeAddress(worker.descriptor.getHost(), worker.descriptor.getPort())
              .getTransferEndpoint(),
          Duration.ofSeconds(1));
    }
    // The first barrier opens the connections, and the second one passes before they are accepted.
    for (int count = 0; count < 2; count++) {
      leader.restoreReplicatedCheckpoint();
      leader.sendBarrier();
    }
    cluster.advanceMillis(2000);
    leader.replicateUntilAllHaveBackups();
    preventReplay();

    leader.promoteBackupOf(workers.getFirst());

    assertStateReflects(leader.sumOffsets());
    assertEachEventCountsOnce();
  }

  @Test
  void reportsACopyThatALaterCheckpointHasNotConfirmed() {
    TestWorker owner = workers.getFirst();
    owner
        .dataflow
        .getBackups()
        .applyPlan(BackupPlan.newBuilder().setAttempt(cluster.attempt).build());
    leader.replicateCheckpoint();
    assertThat(leader.hasFullBackup(owner)).isFalse();

    leader.promoteBackupOf(owner);

    assertThat(workers.get(1).failure.getKind()).isEqualTo(AttemptFailure.Kind.KIND_COPY_MISSING);
    assertThat(workers.get(1).caughtUpAttempt).isLessThan(cluster.attempt);
  }

  @Test
  void aHolderThatIsShortOfMemoryGivesUpItsBackupInsteadOfPausingTheInput() {
    limitHolderMemory(92);
    for (int count = 0; count < 20; count++) {
      cluster.advanceMillis(250);
      leader.replicateCheckpoint();
      assertThat(leader.hasFullBackup(workers.getFirst())).isFalse();
    }
    processEvents();
    assertThat(workers.subList(1, workers.size())).allMatch(leader::hasFullBackup);
    assertThat(workers)
        .filteredOn(worker -> worker.dataflow.sampleStatistics().getLacksBackupMemory())
        .containsExactly(workers.get(1));

    limitHolderMemory(50);
    leader.replicateUntilAllHaveBackups();
    leader.promoteBackupOf(workers.getFirst());

    assertEachEventCountsOnce();
  }

  @Test
  void aHolderRefusesABackupOfTheDroppedSizeForAMinute() {
    TestWorker holder = workers.get(1);
    cluster.takeCheckpoint();
    holder.dataflow.sampleStatistics();
    limitHolderMemory(92);
    leader.replicateCheckpoint();
    holder.memory.allocatedBytes =
        (85L << 30) - holder.dataflow.sampleStatistics().getStateBytes() / 4;

    for (int second = 0; second < 50; second++) {
      cluster.advanceMillis(1000);
      leader.replicateCheckpoint();
      assertThat(leader.hasFullBackup(workers.getFirst())).isFalse();
    }
    cluster.advanceMillis(45_000);

    leader.replicateUntilAllHaveBackups();
  }

  @Test
  void aCopyThatIsGivenUpStaysUntilACheckpointCompletesWithoutIt() {
    limitHolderMemory(92);

    leader.promoteBackupOf(workers.getFirst());

    assertEachEventCountsOnce();
  }

  @Test
  void fallsBackIfTheAdoptedOutputDoesNotFitOnTheHeap() {
    workers.get(1).memory.maxOutputBytes = 1000;

    leader.promoteBackupOf(workers.getFirst());

    assertThat(workers.get(1).failure)
        .extracting(AttemptFailure::getKind)
        .isEqualTo(AttemptFailure.Kind.KIND_COPY_MISSING);
    cluster.startAttempt(cluster.members);
    assertEachEventCountsOnce();
  }

  @Test
  void aCriticalShortageFreesACopyAtOnceAndTheRecoveryFallsBack() {
    limitHolderMemory(97);

    leader.promoteBackupOf(workers.getFirst());
    assertThat(workers.get(1).failure.getKind()).isEqualTo(AttemptFailure.Kind.KIND_COPY_MISSING);
    cluster.startAttempt(cluster.members);

    assertEachEventCountsOnce();
  }

  /** Sets the share of its memory that the first worker's holder uses. */
  private void limitHolderMemory(int usedPercent) {
    FakeMemory memory = workers.get(1).memory;
    memory.limits = new MemoryLimits(100L << 30, 50L << 30, "the cgroup");
    memory.allocatedBytes = (long) usedPercent << 30;
    cluster.advanceMillis(250);
  }

  @Test
  void seedsALaterStageWhileAnEarlierOneHasChanges() {
    leader.promoteBackupOf(workers.getFirst());

    for (int count = 0; count < 10; count++) {
      processEvents();
      leader.replicateCheckpoint();
    }

    assertThat(cluster.members).allMatch(leader::hasFullBackup);
  }

  private void processEvents() {
    appendEvents(cluster, BATCH_EVENT_COUNT);
    eventCount += BATCH_EVENT_COUNT;
    cluster.waitUntil(() -> cluster.sumCounts(1) == 2L * eventCount);
  }

  private void preventReplay() {
    cluster.source.setFailure(new IOException("prevents the replay"));
  }

  private void assertStateReflects(long expectedEventCount) {
    assertThat(cluster.members).allMatch(worker -> worker.failure == null);
    assertThat(cluster.sumCounts(0)).isEqualTo(expectedEventCount);
    assertThat(cluster.sumCounts(1)).isEqualTo(2 * expectedEventCount);
  }

  /** Checks the state in memory, the published output, and the state in the store. */
  private void assertEachEventCountsOnce() {
    cluster.source.setFailure(null);
    cluster.advanceMillis(2000);
    assertStateReflects(eventCount);
    cluster.takeCheckpoint();
    assertThat(cluster.saved.getOutput(0)).hasSize(eventCount).doesNotHaveDuplicates();
    cluster.startAttempt(cluster.members.reversed());
    cluster.advanceMillis(100);
    assertStateReflects(eventCount);
  }
}
