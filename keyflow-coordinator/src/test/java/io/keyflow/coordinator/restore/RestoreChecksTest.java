package io.keyflow.coordinator.restore;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import io.keyflow.protocol.manifest.HeldRecord;
import io.keyflow.protocol.manifest.InputPosition;
import io.keyflow.protocol.manifest.Manifest;
import io.keyflow.protocol.metadata.ClusterMetadata;
import java.io.IOException;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A restore that would lose state or input is refused before the job stops. */
class RestoreChecksTest extends RestoreScenario {
  private static final RestoreRequest SKIP_MISSING_INPUT =
      new RestoreRequest(null, null, false, true, false, null);

  @Test
  void verifiesTheLatestCheckpointToo() throws IOException {
    cluster.completeCheckpoint(10, "alerts");
    String name =
        cluster.store.getObjectNames().stream()
            .filter(candidate -> candidate.endsWith(".data"))
            .findFirst()
            .orElseThrow();
    byte[] content = cluster.store.readObject(name);
    content[Integer.BYTES] ^= 1;
    cluster.store.writeObject(name, content);

    assertThatIOException()
        .isThrownBy(() -> cluster.restoreState(SKIP_MISSING_INPUT))
        .withMessageContaining("checksum");
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void remembersThatAnEarlierRestoreHasDroppedASplit(int logLossCount) throws Exception {
    cluster.writeSavepoint("savepoint");
    cluster.process.killProcess();
    ClusterMetadata.Builder log = cluster.getMetadata().toBuilder();
    log.getInputBuilder()
        .addSplitsBuilder()
        .setIdentity("file")
        .getIdBuilder()
        .setSource("input")
        .setSplit("deleted");
    cluster = startCluster("first", log.build());
    cluster.completeCheckpoint(10, "alerts");
    cluster.restoreState(SKIP_MISSING_INPUT);
    if (logLossCount > 0) {
      cluster.writeSavepoint("later");
    }
    for (int count = 0; count < logLossCount; count++) {
      loseLog();
      assertThat(cluster.restoreState(requestSavepoint("later", false)).skippedInput()).isEmpty();
    }

    assertThatIOException()
        .isThrownBy(() -> cluster.restoreState(requestSavepoint("savepoint", false)))
        .withMessageContaining("no longer exist");
  }

  @Test
  void reportsTheInputAndKeepsTheHeldRecordsOfARemovedSource() throws IOException {
    Manifest.Builder manifest = Manifest.newBuilder();
    manifest
        .getInputBuilder()
        .addSplitsBuilder()
        .setNextOffset(2)
        .addHeldRecords(HeldRecord.getDefaultInstance())
        .getIdBuilder()
        .setSource("removed")
        .setSplit("0");
    InputPosition.Builder previous = manifest.getInput().toBuilder();
    previous.getSplitsBuilder(0).setNextOffset(5);

    InputRepair repair = InputMigration.planInput(manifest.build(), previous.build(), Map.of());

    assertThat(repair.skippedInput())
        .singleElement()
        .asString()
        .contains("offsets 2 to 4 are not read again");
    assertThat(OrphanedRecords.countRecords(repair.droppedSplits())).isOne();
  }

  @Test
  void keepsTheEffectsOfDeletedInputThatOnlyTheWorkersHave() throws IOException {
    cluster.process.killProcess();
    ClusterMetadata.Builder log = cluster.getMetadata().toBuilder();
    log.getAttemptBuilder()
        .setNumber(1)
        .getAssignmentBuilder()
        .addWorkersBuilder()
        .getWorkerBuilder()
        .setIncarnation(1);
    cluster = startCluster("first", log.build());
    cluster.liveOffset = 10;
    services.source.setStartOffset(0, 20);

    assertThat(cluster.restoreState(SKIP_MISSING_INPUT).skippedInput())
        .singleElement()
        .asString()
        .contains("offsets 10 to 19");
  }
}
