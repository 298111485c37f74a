package io.keyflow.coordinator.metadata;

import static org.assertj.core.api.Assertions.assertThat;

import io.keyflow.protocol.metadata.AllocateCheckpoint;
import io.keyflow.protocol.metadata.ClusterMetadata;
import io.keyflow.protocol.metadata.Handoff;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Cases that the simulation reaches rarely, or never because no correct leader causes them. */
class HandoffTransitionsTest {
  private static final long EPOCH = 2;
  private static final long BARRIER_ID = 7;

  @Test
  void neitherSupersedesNorCancelsACommittedBarrier() {
    HandoffTransitions transitions = createTransitions(Handoff.Phase.PHASE_COMMITTED);
    var allocation = AllocateCheckpoint.newBuilder().setCheckpointId(BARRIER_ID + 1);

    assertThat(transitions.admitAllocation(allocation.build())).isFalse();
    assertThat(transitions.admitAllocation(allocation.setHandoffEpoch(EPOCH).build())).isFalse();
    assertThat(transitions.cancelHandoff(EPOCH)).isFalse();
  }

  @Test
  void doesNotFinishBeforeACheckpointHasTheBarrier() {
    assertThat(createTransitions(Handoff.Phase.PHASE_SWITCHED).finishHandoff(EPOCH)).isFalse();
  }

  /** M7. Worker 2 has no output, but may hold the copy of worker 1's. */
  @ParameterizedTest
  @CsvSource({"0, 0", "7, 2"})
  void retainsAllLeavingWorkersIfOneHasUnsavedOutput(
      long lastOutputCheckpointId, int expectedCount) {
    ClusterMetadata.Builder metadata = createTransitions(Handoff.Phase.PHASE_SWITCHED).next();
    metadata.addCheckpointsBuilder();
    metadata.getHandoffBuilder().addLeavingWorkersBuilder().setIncarnation(1);
    metadata.getHandoffBuilder().addLeavingWorkersBuilder().setIncarnation(2);
    metadata
        .getReplicatedCheckpointBuilder()
        .setCheckpointId(BARRIER_ID + 1)
        .addHoldingsBuilder()
        .setIncarnation(1)
        .setLastOutputCheckpointId(lastOutputCheckpointId);

    assertThat(new HandoffTransitions(metadata.build(), metadata).finishHandoff(EPOCH)).isTrue();

    assertThat(metadata.getRetainedWorkersList()).hasSize(expectedCount);
  }

  private static HandoffTransitions createTransitions(Handoff.Phase phase) {
    ClusterMetadata metadata =
        ClusterMetadata.newBuilder()
            .setHandoff(
                Handoff.newBuilder().setEpoch(EPOCH).setPhase(phase).setCheckpointId(BARRIER_ID))
            .build();
    return new HandoffTransitions(metadata, metadata.toBuilder());
  }
}
