package io.keyflow.worker.dataflow;

import static org.assertj.core.api.Assertions.assertThat;

import io.keyflow.protocol.control.WaitCondition;
import io.keyflow.state.StateStatistics;
import io.keyflow.worker.memory.MemoryLimits;
import io.keyflow.worker.memory.MemoryQuota;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** One worker's memory limit pauses the input of all workers, and nothing else (L9). */
class DataflowMemoryTest {
  private static final int EVENT_COUNT = 2000;

  private final TestCluster cluster =
      new TestCluster(4, 1).startJob(new CountingJob(), 3, Map.of());
  private final TestWorker limited = cluster.workers.getFirst();

  @BeforeEach
  void fillState() {
    CountingJob.appendEvents(cluster, EVENT_COUNT);
    cluster.waitUntil(() -> cluster.sumCounts(0) == EVENT_COUNT);
  }

  @AfterEach
  void closeCluster() {
    cluster.close();
  }

  @Test
  void pausesAtTheStateCapacityUntilAnotherWorkerTakesState() {
    cluster.takeCheckpoint();
    cluster.startAttempt(cluster.workers.subList(0, 2));
    cluster.waitUntilCaughtUp();
    limited.memory.limits = new MemoryLimits(Long.MAX_VALUE, measureStateBytes(), "the cgroup");

    assertInputPauses();
    assertThat(listMessages()).singleElement().asString().contains("Add a worker", "the cgroup");

    cluster.startAttempt(cluster.members);
    cluster.waitUntil(
        () ->
            cluster.members.stream().allMatch(worker -> worker.caughtUpAttempt == cluster.attempt));
    assertThat(cluster.sumCounts(0)).as("after a recovery").isGreaterThanOrEqualTo(EVENT_COUNT);

    cluster.startAttempt(cluster.workers);
    assertInputResumes();
  }

  @Test
  void pausesAndRequestsACheckpointWhenTheNextSnapshotWouldNotFit() {
    long stateBytes = measureStateBytes();
    limited.memory.limits = new MemoryLimits(10 * stateBytes, 5 * stateBytes, "the machine");
    limited.memory.allocatedBytes = 10 * stateBytes - 1;
    assertThat(limited.dataflow.isCheckpointRequested()).isTrue();

    assertInputPauses();
    assertThat(listMessages()).singleElement().asString().contains("snapshots", "the machine");

    limited.memory.allocatedBytes = stateBytes;
    assertInputResumes();
    assertThat(limited.dataflow.isCheckpointRequested()).isFalse();
  }

  @Test
  void endsARecoveryOfTwoStagesWhoseStateExceedsTheCapacity() {
    cluster.takeCheckpoint();
    limited.memory.limits = new MemoryLimits(Long.MAX_VALUE, 1, "the cgroup");

    cluster.startAttempt(cluster.workers.reversed());
    cluster.waitUntil(
        () ->
            cluster.members.stream().allMatch(worker -> worker.caughtUpAttempt == cluster.attempt));

    assertInputPauses();
  }

  @Test
  void detectsRecordsInFlightThatDoNotFitAndShortensTheNextAttemptsQueues() {
    var quota = new MemoryQuota(limited.memory, 1);
    limited.memory.limits = new MemoryLimits(2_000_000, 1_000_000, "the cgroup");
    MemoryQuota.Account account =
        quota.openAccount(new StateStatistics(0, 0, 900_000, 0, 0, 0, 0, 0, 0));
    long maxQueueBytes = quota.getMaxQueueBytes();
    assertThat(account.isOverrun()).isFalse();

    account.addInputBytes(1000);
    account.setStatistics(new StateStatistics(0, 0, 1_200_000, 0, 1_200_000, 0, 0, 0, 0));
    limited.memory.allocatedBytes = 1_200_000;

    assertThat(account.isOverrun()).isTrue();
    assertThat(quota.createSuccessor(1).getMaxQueueBytes()).isLessThan(maxQueueBytes / 9);
  }

  @Test
  void requestsACheckpointForTheChangesOfEarlierBarriersWhenBackupsLeaveLittleRoom() {
    var quota = new MemoryQuota(limited.memory, 1);
    limited.memory.limits = new MemoryLimits(2_000_000, 1_000_000, "the cgroup");
    MemoryQuota.Account account =
        quota.openAccount(new StateStatistics(0, 0, 700_000, 0, 0, 20_000, 0, 0, 0));
    quota.getBackupMemory().setBackupBytes(900_000);
    limited.memory.allocatedBytes = 1_620_000;
    assertThat(quota.isCheckpointRequested()).isFalse();

    account.setStatistics(new StateStatistics(0, 0, 700_000, 0, 0, 50_000, 0, 0, 0));
    limited.memory.allocatedBytes = 1_650_000;

    assertThat(quota.isCheckpointRequested()).isTrue();
    assertThat(quota.getBackupMemory().getExcessBytes()).isNegative();
  }

  /** B3, L9. */
  @Test
  void seedsALargeKeyGroupOnlyIfItsCopyFitsAndDropsBackupsForIt() {
    long mib = 1 << 20;
    var quota = new MemoryQuota(limited.memory, 1);
    limited.memory.limits = new MemoryLimits(1200 * mib, 600 * mib, "the cgroup");
    limited.memory.allocatedBytes = 450 * mib;
    MemoryQuota.Account account =
        quota.openAccount(new StateStatistics(1, 0, 450 * mib, 0, 0, 450 * mib, 0, 450 * mib, 0));
    assertThat(quota.hasRoomForSeed(450 * mib, true)).as("before its base is stored").isFalse();
    assertThat(quota.hasRoomForSeed(mib, false)).as("for a small key group").isTrue();

    account.setStatistics(new StateStatistics(1, 0, 450 * mib, 0, 0, 0, 0, 450 * mib, 0));
    assertThat(quota.hasRoomForSeed(450 * mib, false)).isTrue();

    quota.getBackupMemory().setBackupBytes(400 * mib);
    limited.memory.allocatedBytes = 850 * mib;
    assertThat(quota.hasRoomForSeed(450 * mib, false)).as("beside backups").isFalse();
    assertThat(quota.getBackupMemory().getExcessBytes()).isPositive();
  }

  private void assertInputPauses() {
    cluster.advanceMillis(3000);
    CountingJob.appendEvents(cluster, EVENT_COUNT);
    cluster.advanceMillis(3000);
    cluster.takeCheckpoint();
    assertThat(cluster.sumCounts(0)).isEqualTo(EVENT_COUNT);
    assertThat(cluster.saved.sumOffsets()).isEqualTo(EVENT_COUNT);
  }

  private void assertInputResumes() {
    cluster.waitUntil(() -> cluster.sumCounts(0) == 2 * EVENT_COUNT);
    assertThat(listMessages()).isEmpty();
  }

  /** A sample has the sizes that the previous one requested. */
  private long measureStateBytes() {
    limited.dataflow.sampleStatistics();
    cluster.advanceMillis(100);
    return limited.dataflow.sampleStatistics().getStateBytes();
  }

  private List<String> listMessages() {
    return limited.dataflow.getWaitConditions(false).stream()
        .filter(condition -> condition.getKind() == WaitCondition.Kind.KIND_MEMORY_FULL)
        .map(WaitCondition::getMessage)
        .toList();
  }
}
