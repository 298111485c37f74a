package io.keyflow.tests.simulation.check;

import static org.assertj.core.api.Assertions.assertThat;

import io.keyflow.protocol.metadata.Attempt;
import io.keyflow.protocol.metadata.ClusterMetadata;
import io.keyflow.protocol.metadata.CompletedCheckpoint;
import io.keyflow.tests.simulation.cluster.ClusterSpec;
import io.keyflow.tests.simulation.cluster.SimulatedCluster;
import io.keyflow.tests.simulation.workload.CountingJob;
import io.keyflow.tests.simulation.workload.JobShape;
import io.keyflow.testsupport.runtime.EventQueue;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class AnswerCheckerTest {
  /** Attempt 1 has saved offset 20 and replicated offset 30. Attempt 2 has no workers. */
  @ParameterizedTest
  @CsvSource({
    "restore of the latest state, 2, 20, 20",
    "restore of older state, 2, 10, 30",
    "late completion of an upload, 1, 25, 30"
  })
  void lowersRequiredOffsetsOnlyAtARestoreOfTheLatestState(
      String description, long checkpointAttempt, long offset, long expectedOffset) {
    var spec = new ClusterSpec(1, 1, 1, JobShape.ALL_FEATURES, Map.of());
    try (var cluster = new SimulatedCluster(new EventQueue(1, _ -> {}), spec)) {
      AnswerChecker checker = cluster.getAnswerChecker();
      ClusterMetadata.Builder replicated = createMetadata(1, 1);
      replicated
          .getReplicatedCheckpointBuilder()
          .getInputBuilder()
          .addSplitsBuilder()
          .setNextOffset(30)
          .getIdBuilder()
          .setSource(CountingJob.SOURCE)
          .setSplit("0");
      checker.recordCommit(replicated.build(), createContent(20));

      checker.recordCommit(createMetadata(2, checkpointAttempt).build(), createContent(offset));

      assertThat(checker.computeRequiredOffsets()).as(description).containsExactly(expectedOffset);
    }
  }

  private static ClusterMetadata.Builder createMetadata(long checkpointId, long checkpointAttempt) {
    return ClusterMetadata.newBuilder()
        .setAttempt(Attempt.newBuilder().setNumber(2))
        .addCheckpoints(
            CompletedCheckpoint.newBuilder()
                .setCheckpointId(checkpointId)
                .setAttempt(checkpointAttempt));
  }

  private static CheckpointContent createContent(long offset) {
    return new CheckpointContent(Map.of(0, offset), Set.of(), Map.of());
  }
}
