package io.keyflow.coordinator.restore;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class UnreadableStateRestoreTest extends RestoreScenario {
  private static final RestoreRequest SKIPPING_EMPTY =
      new RestoreRequest(null, null, true, true, false, null);

  @ParameterizedTest
  @CsvSource({"1,1", "1000,0"})
  void givesUpTheReplacedStateOnlyIfItStaysUnreadable(int failureCount, int expectedKeptCount)
      throws IOException {
    failReadsOfAHeldEvent(failureCount);

    assertThat(cluster.restoreState(SKIPPING_EMPTY).keptRecordCount()).isEqualTo(expectedKeptCount);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void namesTheDamagedObjectWhoseHeldEventsAreLost(boolean isLogLost) throws IOException {
    failReadsOfAHeldEvent(Integer.MAX_VALUE);
    String manifestName = getManifestName();

    if (isLogLost) {
      cluster.store.writeObject(manifestName, new byte[64]);
      loseLog();
    }
    var refused = new RestoreRequest(null, null, true, false, isLogLost, null);
    var accepted = new RestoreRequest(null, null, true, true, isLogLost, null);
    var checkpoints = cluster.getMetadata().getCheckpointsList();

    assertThatThrownBy(() -> cluster.restoreState(refused))
        .hasMessageContainingAll(manifestName, "--skip-missing-input");
    assertThat(cluster.getMetadata().getCheckpointsList()).isEqualTo(checkpoints);
    assertThat(cluster.restoreState(accepted).toString())
        .as("the restore's result")
        .contains(manifestName);
  }

  @Test
  void refusalOfMissingInputAlsoNamesTheDamagedObject() throws Exception {
    cluster.writeSavepoint("savepoint");
    failReadsOfAHeldEvent(Integer.MAX_VALUE);

    assertThatThrownBy(() -> cluster.restoreState(requestSavepoint("savepoint", false)))
        .hasMessageContainingAll("offsets 0 to 9", getManifestName());
  }

  @Test
  void damageNeedsNoOptionIfAllInputIsReadAgain() throws IOException {
    cluster.completeCheckpoint(10, "alerts");
    cluster.store.writeObject(getManifestName(), new byte[64]);

    assertThat(cluster.restoreState(EMPTY).skippedInput()).isEmpty();
  }

  private String getManifestName() {
    return cluster.getMetadata().getCheckpointsList().getLast().getManifestName();
  }

  private void failReadsOfAHeldEvent(int failureCount) throws IOException {
    cluster.heldEventOffsets = List.of(5);
    cluster.completeCheckpoint(10, "alerts");
    services.source.setStartOffset(0, 10);
    String manifestName = getManifestName();
    var readCount = new AtomicInteger();
    cluster.store.setReadListener(
        name -> {
          if (name.equals(manifestName) && readCount.incrementAndGet() <= failureCount) {
            throw new UncheckedIOException(new IOException("Input/output error"));
          }
        });
  }
}
