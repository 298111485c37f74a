package io.keyflow.coordinator.savepoint;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class UnreadableStateRestoreTest extends RestoreScenario {
  @ParameterizedTest
  @CsvSource({"1,1", "1000,0"})
  void givesUpTheReplacedStateOnlyIfItStaysUnreadable(int failureCount, int expectedKeptCount)
      throws IOException {
    cluster.heldEventOffsets = List.of(5);
    cluster.completeCheckpoint(10, "alerts");
    services.source.setStartOffset(0, 10);
    String manifestName = cluster.getMetadata().getCheckpointsList().getLast().getManifestName();
    var readCount = new AtomicInteger();
    cluster.store.setReadListener(
        name -> {
          if (name.equals(manifestName) && readCount.incrementAndGet() <= failureCount) {
            throw new UncheckedIOException(new IOException("Input/output error"));
          }
        });

    assertThat(cluster.restoreState(EMPTY).keptRecordCount()).isEqualTo(expectedKeptCount);
  }
}
