package io.keyflow.worker.memory;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import io.keyflow.protocol.control.Assignment;
import io.keyflow.testsupport.ExpectedFailure;
import java.util.function.LongUnaryOperator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class OffloadPolicyTest {
  private static final long MIB = 1 << 20;

  private final MemoryQuota quota = new MemoryQuota(new FixedMemory(1000 * MIB), 1);

  /** A worker that has {@code allocatableBytes} beside its JVM. */
  private record FixedMemory(long allocatableBytes) implements WorkerMemory {
    @Override
    public MemoryLimits getLimits() {
      return new MemoryLimits(allocatableBytes, allocatableBytes / 2, "test");
    }

    @Override
    public long getAllocatedBytes() {
      return 0;
    }
  }

  @ParameterizedTest
  @CsvSource({
    "1, 1, 1, 400", // No other worker holds a backup, and none can be lost.
    "2, 2, 1, 200",
    "8, 2, 1, 200",
    "8, 1, 1, 275",
    "50, 25, 1, 275",
    "50, 25, 2, 183",
    "50, 25, 0, 384"
  })
  void leavesRoomForBackupsAndForALostMachineByDefault(
      int workerCount, int machineCount, int backupCount, long expectedMebibytes) {
    var policy =
        new OffloadPolicy(
            new OffloadSettings(0, backupCount, false),
            quota,
            createAssignment(workerCount, machineCount));

    assertThat(policy.getLimitBytes()).isCloseTo(expectedMebibytes * MIB, withinPercentage(1));
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void staysWithinThePartOfAConfiguredCapacityThatAcceptsBackups(int backupCount) {
    var policy =
        new OffloadPolicy(new OffloadSettings(0, backupCount, true), quota, createAssignment(8, 8));

    assertThat(policy.getLimitBytes() * (1 + backupCount)).isBetween(300 * MIB, 350 * MIB);
  }

  /** The leader places a backup only within 62% of its holder's memory. */
  @Test
  void keepsNoMoreKeysHotThanASmallerHolderCanBackUp() {
    var settings = new OffloadSettings(0, 1, false);
    var holderQuota = new MemoryQuota(new FixedMemory(500 * MIB), 1);
    var owner = new OffloadPolicy(settings, quota, createAssignment(4, 4));
    var holder = new OffloadPolicy(settings, holderQuota, createAssignment(4, 4));

    quota.getBackupMemory().setMaxResidentBytes(holder.getReportedStateMemoryBytes() / 2);
    holderQuota.getBackupMemory().setBackupBytes(owner.getLimitBytes());

    assertThat(holder.getLimitBytes() + owner.getLimitBytes())
        .as("the holder's state and backup")
        .isLessThan(310 * MIB);
  }

  /** A new JVM has about 256 MiB, and reaches 450 MiB within seconds of an input of large keys. */
  @Test
  @ExpectedFailure(bug = "cold-keys-on-small-workers", message = "state and backups")
  void leavesRoomForTheGrowthOfTheJvmOfASmallWorker() {
    LongUnaryOperator subtractJvm =
        jvmBytes ->
            MemoryLimits.divideMemory(520 * MIB, "test", jvmBytes, jvmBytes, 0).allocatableBytes();
    var policy =
        new OffloadPolicy(
            new OffloadSettings(0, 1, false),
            new MemoryQuota(new FixedMemory(subtractJvm.applyAsLong(256 * MIB)), 1),
            createAssignment(2, 2));

    assertThat(2 * policy.getLimitBytes())
        .as("state and backups")
        .isLessThan(subtractJvm.applyAsLong(450 * MIB));
  }

  @Test
  void yieldsAtMostHalfOfItsShareToBackups() {
    OffloadPolicy policy = createPolicy(1);

    quota.getBackupMemory().setBackupBytes(60 * MIB);
    assertThat(policy.getLimitBytes()).isEqualTo(40 * MIB);
    quota.getBackupMemory().setBackupBytes(200 * MIB);
    assertThat(policy.getLimitBytes()).isEqualTo(25 * MIB);
  }

  @Test
  void keepsItsDefaultShareBesideSomewhatLargerBackups() {
    var policy = new OffloadPolicy(new OffloadSettings(0, 1, false), quota, createAssignment(8, 8));
    long shareBytes = policy.getLimitBytes();

    quota.getBackupMemory().setBackupBytes(shareBytes * 3 / 2);
    assertThat(policy.getLimitBytes()).isEqualTo(shareBytes);
    quota.getBackupMemory().setBackupBytes(2 * shareBytes);
    assertThat(policy.getLimitBytes()).isLessThan(shareBytes);
  }

  @Test
  void offloadsOnlyTheExcessAndOnlyFromTasksWithMuchState() {
    OffloadPolicy policy = createPolicy(0);
    OffloadPolicy.Account counters = openAccount(policy, 5, 5);
    OffloadPolicy.Account parcels = openAccount(policy, 84, 84);
    assertThat(parcels.computeExcessBytes()).isNegative();

    parcels.setSizes(95 * MIB, 95 * MIB);
    parcels.setPendingBytes(4 * MIB);
    assertThat(parcels.computeExcessBytes()).isEqualTo(6 * MIB);
    assertThat(counters.computeExcessBytes()).isZero();

    parcels.setCanOffload(false);
    assertThat(counters.computeExcessBytes()).isPositive();
  }

  @Test
  void keepsActiveKeysHotWhenStubsFillTheMemory() {
    OffloadPolicy policy = createPolicy(0);
    OffloadPolicy.Account account = openAccount(policy, 200, 25);
    assertThat(account.computeExcessBytes()).isZero();
    assertThat(policy.isInputTooFast()).isFalse();

    account.setSizes(300 * MIB, 26 * MIB);
    assertThat(account.computeExcessBytes()).isEqualTo(MIB);
    assertThat(policy.isInputTooFast()).isFalse();
  }

  @Test
  void pausesTheInputForGrowthButNotForAPromotion() {
    OffloadPolicy policy = createPolicy(0);
    OffloadPolicy.Account account = openAccount(policy, 180, 180);
    assertThat(policy.isInputTooFast()).isFalse();
    account.setSizes(150 * MIB, 150 * MIB);
    assertThat(policy.isInputTooFast()).isFalse();

    account.setSizes(165 * MIB, 165 * MIB);
    assertThat(policy.isInputTooFast()).isTrue();
    account.setSizes(160 * MIB, 160 * MIB);
    assertThat(policy.isInputTooFast()).isFalse();
  }

  @Test
  void leavesThePauseToTheStateCapacityWhileNothingCanBeOffloaded() {
    OffloadPolicy policy = createPolicy(0);
    OffloadPolicy.Account account = openAccount(policy, 95, 95);
    assertThat(policy.isInputTooFast()).isFalse();
    account.setSizes(200 * MIB, 200 * MIB);
    assertThat(policy.isInputTooFast()).isTrue();

    account.setCanOffload(false);

    assertThat(policy.isInputTooFast()).isFalse();
  }

  private OffloadPolicy createPolicy(int backupCount) {
    return new OffloadPolicy(
        new OffloadSettings(100 * MIB, backupCount, false), quota, createAssignment(3, 3));
  }

  private static OffloadPolicy.Account openAccount(
      OffloadPolicy policy, long stateMebibytes, long hotMebibytes) {
    OffloadPolicy.Account account = policy.openAccount();
    account.setSizes(stateMebibytes * MIB, hotMebibytes * MIB);
    account.setCanOffload(true);
    return account;
  }

  private static Assignment createAssignment(int workerCount, int machineCount) {
    Assignment.Builder assignment = Assignment.newBuilder();
    for (int index = 0; index < workerCount; index++) {
      assignment
          .addWorkersBuilder()
          .getWorkerBuilder()
          .setMachine("machine-" + index % machineCount);
    }
    return assignment.build();
  }
}
