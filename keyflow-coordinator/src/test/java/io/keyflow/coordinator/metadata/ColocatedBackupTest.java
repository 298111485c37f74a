package io.keyflow.coordinator.metadata;

import static org.assertj.core.api.Assertions.assertThat;

import io.keyflow.protocol.assignment.KeyGroupSets;
import io.keyflow.protocol.manifest.KeyGroupSet;
import io.keyflow.protocol.metadata.ClusterMetadata;
import io.keyflow.protocol.metadata.ReplicatedCheckpoint;
import java.util.BitSet;
import java.util.List;
import org.junit.jupiter.api.Test;

class ColocatedBackupTest {
  @Test
  void doesNotCountABackupOnTheOwnersMachineInAClusterOfTwoMachines() {
    assertThat(countProtectedKeyGroups(3, "b")).isOne();
    assertThat(countProtectedKeyGroups(2, "b"))
        .as("key groups protected by the owner's machine")
        .isZero();
  }

  @Test
  void countsEveryBackupInAClusterOfOneMachine() {
    assertThat(countProtectedKeyGroups(2, "a")).isOne();
  }

  /** Worker 1 owns one key group, and shares machine "a" with worker 2. */
  private static int countProtectedKeyGroups(long holderIncarnation, String thirdMachine) {
    ClusterMetadata.Builder metadata = ClusterMetadata.newBuilder();
    ReplicatedCheckpoint.Builder checkpoint =
        metadata.getReplicatedCheckpointBuilder().setCheckpointId(1);
    long incarnation = 0;
    for (String machine : List.of("a", "a", thirdMachine)) {
      incarnation++;
      metadata
          .getAttemptBuilder()
          .getAssignmentBuilder()
          .addWorkersBuilder()
          .getWorkerBuilder()
          .setIncarnation(incarnation)
          .setMachine(machine);
      checkpoint.addHoldingsBuilder().setIncarnation(incarnation);
    }
    KeyGroupSet keyGroups = KeyGroupSets.encode(BitSet.valueOf(new long[] {1}));
    checkpoint
        .getHoldingsBuilder(0)
        .setKeyGroups(keyGroups)
        .addBackupsBuilder()
        .setHolderIncarnation(holderIncarnation)
        .setKeyGroups(keyGroups);
    return new BackupCoverage(metadata.build()).countKeyGroups(1);
  }
}
