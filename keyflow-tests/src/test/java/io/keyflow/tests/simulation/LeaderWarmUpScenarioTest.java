package io.keyflow.tests.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.keyflow.coordinator.metadata.BackupCoverage;
import io.keyflow.coordinator.metadata.MetadataQueries;
import io.keyflow.coordinator.metadata.ReplicaIndex;
import io.keyflow.protocol.metadata.ClusterMetadata;
import io.keyflow.tests.simulation.cluster.SimulatedCoordinator;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class LeaderWarmUpScenarioTest extends SimulationScenario {
  private static final int KEY_GROUP_COUNT = 16;

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void runsAWholeRecoveryWithoutAnEffectOnTheCluster(boolean hasBackups) throws IOException {
    startCluster(4, 1, Map.of("checkpoint.backups", Boolean.toString(hasBackups)));
    runForSeconds(2);
    driver.waitUntil(
        () -> "every key group to have a backup",
        () ->
            !hasBackups
                || (ReplicaIndex.isCurrent(cluster.getMetadata())
                    && new BackupCoverage(cluster.getMetadata()).countKeyGroups(1)
                        == KEY_GROUP_COUNT));
    ClusterMetadata before = cluster.getMetadata();
    long frameCount = cluster.getNetwork().getFrameCount();
    List<String> eventTypes = new ArrayList<>();
    cluster.addEventListener((_, type) -> eventTypes.add(type));

    for (SimulatedCoordinator coordinator : cluster.getCoordinators()) {
      long blockingCallCount = coordinator.getProcess().getBlockingCallCount();

      ClusterMetadata recovered = coordinator.getWarmUp().runRecovery(before);

      assertThat(recovered.getAttempt().getNumber()).isEqualTo(2);
      assertThat(recovered.getAttempt().getAssignment().getWorkersCount()).isEqualTo(3);
      assertThat(recovered.hasReplicatedCheckpoint()).isEqualTo(hasBackups);
      assertThat(MetadataQueries.isServing(recovered)).isTrue();
      assertThat(coordinator.getProcess().getBlockingCallCount()).isEqualTo(blockingCallCount);
    }

    assertThat(cluster.getMetadata()).isEqualTo(before);
    assertThat(cluster.getNetwork().getFrameCount()).isEqualTo(frameCount);
    assertThat(eventTypes).isEmpty();
    driver.verifyFinalState();
    assertNoRollback();
  }
}
