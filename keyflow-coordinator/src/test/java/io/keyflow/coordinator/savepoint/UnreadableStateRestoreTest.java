package io.keyflow.coordinator.savepoint;

import static org.assertj.core.api.Assertions.assertThat;

import io.keyflow.testsupport.ExpectedFailure;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class UnreadableStateRestoreTest extends RestoreScenario {
  @ParameterizedTest
  @CsvSource({"1,1", "1000,0"})
  void givesUpTheReplacedStateOnlyIfItStaysUnreadable(int failureCount, int expectedKeptCount)
      throws IOException {
    failReadsOfAHeldEvent(failureCount);

    assertThat(cluster.restoreState(EMPTY).keptRecordCount()).isEqualTo(expectedKeptCount);
  }

  @Test
  @ExpectedFailure(bug = "restore-omits-damaged-state", message = "the restore's result")
  void namesTheDamagedObjectWhoseHeldEventsAreLost() throws IOException {
    failReadsOfAHeldEvent(Integer.MAX_VALUE);
    String manifestName = getManifestName();

    assertThat(cluster.restoreState(EMPTY).toString())
        .as("the restore's result")
        .contains(manifestName);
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
