package io.keyflow.coordinator.restore;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import io.keyflow.protocol.manifest.SplitPosition;
import io.keyflow.protocol.metadata.ClusterMetadata;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Input of a split that is younger than the restored state is never skipped silently. */
class AddedSplitRestoreTest extends RestoreScenario {
  @Test
  void reportsTheDeletedRecordsOfASplitThatWasAddedAfterTheSavepoint() throws Exception {
    cluster.writeSavepoint("savepoint");
    services.addSplit();
    services.source.setStartOffset(1, 15);
    var other = new RestoreFixture(services, "second", "other", EMPTY_LOG, INITIAL_SAVEPOINT);

    for (RestoreFixture target : List.of(cluster, other)) {
      assertThatIOException()
          .isThrownBy(() -> target.restoreState(requestSavepoint("savepoint", false)))
          .withMessageContaining("split 1: offsets 0 to 14 were deleted");
      assertThat(target.restoreState(requestSavepoint("savepoint", true)).skippedInput())
          .hasSize(1);
      assertThat(target.getMetadata().getInput().getSplitsList())
          .map(SplitPosition::getNextOffset)
          .containsExactly(0L, 15L);
    }
  }

  @Test
  void olderStateMustReachThePositionsOfOldAndAddedSplits() throws Exception {
    assertPositionsAreReached(false);
  }

  @Test
  void olderStateMustReachThePositionsOfALostLog() throws Exception {
    assertPositionsAreReached(true);
  }

  private void assertPositionsAreReached(boolean isLogLost) throws Exception {
    cluster.writeSavepoint("savepoint");
    services.addSplit();
    cluster.startNextTerm();
    cluster.completeCheckpoint(20, "alerts");
    if (isLogLost) {
      loseLog();
    }

    cluster.restoreState(requestSavepoint("savepoint", false));

    assertThat(cluster.getMetadata().getInput().getSplitsList())
        .allMatch(split -> split.getNextOffset() == 0)
        .map(SplitPosition::getCatchUpOffset)
        .as("catch-up offsets")
        .containsExactly(20L, 20L);
  }

  @Test
  void reportsASplitThatWasAddedReadAndDeletedAfterTheSavepoint() throws Exception {
    cluster.writeSavepoint("savepoint");
    cluster.process.killProcess();
    ClusterMetadata.Builder log = cluster.getMetadata().toBuilder();
    log.getInputBuilder()
        .addSplitsBuilder()
        .setIdentity("file")
        .setNextOffset(9)
        .getIdBuilder()
        .setSource("input")
        .setSplit("deleted");
    cluster = startCluster("first", log.build());

    assertThatIOException()
        .isThrownBy(() -> cluster.restoreState(requestSavepoint("savepoint", false)))
        .withMessageContaining("split deleted: it was read after the checkpoint");
  }

  @ParameterizedTest
  @CsvSource({"topic,2", "other data,1"})
  void leaderWithAnotherJobAddsOnlySplitsOfAKnownIdentity(String identity, int expectedCount) {
    cluster.process.killProcess();
    ClusterMetadata.Builder log = cluster.getMetadata().toBuilder();
    log.getJobBuilder().setFingerprint("previous job");
    log.getInputBuilder().getSplitsBuilder(0).setIdentity(identity);
    services.addSplit();

    cluster = startCluster("first", log.build());

    assertThat(cluster.getMetadata().getInput().getSplitsList()).hasSize(expectedCount);
  }
}
