package io.keyflow.coordinator.restore;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import io.keyflow.protocol.metadata.ClusterMetadata;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A restore reports a deleted file although a remaining one has the same first line. */
class SharedHeaderRestoreTest {
  @ParameterizedTest
  @CsvSource({"a.jsonl,b.jsonl", "a-1.jsonl,a.jsonl"})
  void refusesASavepointThatLacksTheDeletedFile(String remainingName, String deletedName)
      throws Exception {
    RestoreFixture cluster = readAndDeleteFile(remainingName, deletedName);

    assertThatIOException()
        .isThrownBy(
            () -> cluster.restoreState(RestoreScenario.requestSavepoint("savepoint", false)))
        .withMessageContaining("split " + deletedName + ": it was read after the checkpoint")
        .withMessageNotContaining(remainingName);
  }

  @Test
  void emptyRestoreReportsTheDeletedFile() throws Exception {
    RestoreFixture cluster = readAndDeleteFile("a.jsonl", "b.jsonl");

    assertThat(cluster.restoreState(RestoreScenario.EMPTY).skippedInput())
        .singleElement()
        .asString()
        .contains("b.jsonl");
  }

  /** The savepoint has only a.jsonl, which is called {@code remainingName} afterwards. */
  private static RestoreFixture readAndDeleteFile(String remainingName, String deletedName)
      throws Exception {
    var source = new ModelSource(/* hasFiles= */ true);
    source.matchesFilesByLength = true;
    var file = new ModelSource.Split("header");
    file.eventIds.addAll(Collections.nCopies(20, 0));
    source.splitsByName.put("a.jsonl", file);
    var services = new RestoreFixture.Services();
    services.sourceFactory = () -> source;
    var cluster =
        new RestoreFixture(services, "first", "store", RestoreScenario.EMPTY_LOG, Map.of());
    cluster.completeCheckpoint(20, "alerts");
    cluster.writeSavepoint("savepoint");

    // Only the start of an attempt moves a position, and there is no worker.
    cluster.process.killProcess();
    ClusterMetadata.Builder log = cluster.getMetadata().toBuilder();
    log.getInputBuilder().getSplitsBuilder(0).getIdBuilder().setSplit(remainingName);
    log.getInputBuilder()
        .addSplitsBuilder()
        .setIdentity("header")
        .getIdBuilder()
        .setSource("input")
        .setSplit(deletedName);
    source.splitsByName.clear();
    source.splitsByName.put(remainingName, file);
    cluster = new RestoreFixture(services, "first", "store", log.build(), Map.of());
    cluster.completeCheckpoint(
        name -> name.equals(deletedName) ? 10 : 20, _ -> {}, "alerts", List.of());
    return cluster;
  }
}
