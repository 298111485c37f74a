package io.keyflow.coordinator.restore;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

/** R2, for a restore that replaces a state which has not replayed its own input yet. */
class RepeatedRestoreTest extends RestoreScenario {
  @Test
  void awaitsTheInputThatTheFirstRestoreHasNotReplayed() throws Exception {
    cluster.completeCheckpoint(10, "alerts");
    cluster.writeSavepoint("first");
    cluster.completeCheckpoint(20, "alerts");
    cluster.writeSavepoint("second");
    cluster.completeCheckpoint(50, "alerts");

    for (String uri : List.of("first", "first", "second")) {
      cluster.restoreState(requestSavepoint(uri, false));
      assertThat(cluster.getMetadata().getInput().getSplits(0).getCatchUpOffset()).isEqualTo(50);
    }

    cluster.restoreState(LATEST);
    assertThat(cluster.getMetadata().getInput().getSplits(0).hasCatchUpOffset()).isFalse();
  }
}
