package io.keyflow.coordinator.restore;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import io.keyflow.protocol.metadata.ClusterMetadata;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** The input of a source that the job no longer has is never skipped silently. */
class RemovedSourceRestoreTest extends RestoreScenario {
  @Test
  void reportsASourceThatWasAddedReadAndRemovedAfterTheSavepoint() throws Exception {
    cluster.writeSavepoint("savepoint");
    setRemovedSource("backfill", 9);

    assertThatIOException()
        .isThrownBy(() -> cluster.restoreState(requestSavepoint("savepoint", false)))
        .withMessageContaining("source backfill, split old-0: offsets 0 to 8 are not read again");
    assertThat(cluster.restoreState(requestSavepoint("savepoint", true)).skippedInput()).hasSize(1);
  }

  @Test
  void reportsOnlyWhatARenamedSourceHasReadAfterTheSavepoint() throws Exception {
    setRemovedSource("backfill", 0);
    cluster.completeCheckpoint(4, "alerts");
    cluster.writeSavepoint("savepoint");
    setRemovedSource("renamed", 9);

    assertThatIOException()
        .isThrownBy(() -> cluster.restoreState(requestSavepoint("savepoint", false)))
        .withMessageContaining("source renamed, split old-0: offsets 4 to 8 are not read again");
  }

  @Test
  void reportsNothingForASourceWhoseDataTheJobReadsUnderAnotherName() throws Exception {
    ClusterMetadata.Builder log = cluster.getMetadata().toBuilder();
    log.getInputBuilder().getSplitsBuilder(0).setNextOffset(9).getIdBuilder().setSource("former");

    assertThat(
            RemovedSources.describeLaterInput(
                log.getInput(),
                cluster.getMetadata().getInput(),
                Map.of("input", services.sourceFactory.get())))
        .isEmpty();
  }

  /** Restarts the cluster with the position of one source that its job lacks. */
  private void setRemovedSource(String sourceName, long nextOffset) {
    cluster.process.killProcess();
    ClusterMetadata.Builder log = cluster.getMetadata().toBuilder();
    log.setInput(
        InputPlanner.selectSplits(
            log.getInput(), split -> split.getId().getSource().equals("input")));
    log.getInputBuilder()
        .addSplitsBuilder()
        .setIdentity("old topic")
        .setNextOffset(nextOffset)
        .getIdBuilder()
        .setSource(sourceName)
        .setSplit("old-0");
    cluster = startCluster("first", log.build());
  }
}
