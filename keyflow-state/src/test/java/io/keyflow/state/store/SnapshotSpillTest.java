package io.keyflow.state.store;

import static org.assertj.core.api.Assertions.assertThat;

import io.keyflow.state.BarrierSnapshot;
import io.keyflow.state.SnapshotMode;
import io.keyflow.state.SnapshotRequest;
import io.keyflow.state.StateMemory;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** L9. */
class SnapshotSpillTest {
  @TempDir Path directory;

  @AfterEach
  void disableSpilling() {
    StateMemory.configureSpilling(directory, Long.MAX_VALUE);
  }

  @Test
  void keepsAFullSnapshotWithinTheThreshold() {
    try (var test = new TestStore(64)) {
      for (int index = 0; index < 8000; index++) {
        test.addElement("k" + index, TestStore.LIST, "x".repeat(2000));
      }
      long thresholdBytes = StateMemory.getAllocatedBytes() + (2 << 20);
      StateMemory.configureSpilling(directory, thresholdBytes);
      List<BarrierSnapshot> snapshots = new ArrayList<>();

      test.store.startSnapshot(
          SnapshotRequest.withoutChanges(1, 0, SnapshotMode.FULL), snapshots::add);
      test.store.continueSnapshot(Long.MAX_VALUE);

      try (var stored = snapshots.getFirst().stored();
          var _ = snapshots.getFirst().changes()) {
        assertThat(StateMemory.getAllocatedBytes()).isLessThan(thresholdBytes + (1 << 20));
        assertThat(stored.getBlocks().stream().mapToInt(block -> block.toByteArray().length).sum())
            .isGreaterThan(16_000_000);
        assertThat(directory).isEmptyDirectory();
      }
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "missing"})
  void matchesTheModelWhetherOrNotTheFileCanBeWritten(String subdirectory) {
    StateMemory.configureSpilling(directory.resolve(subdirectory), 0);
    long allocatedBytes = StateMemory.getAllocatedBytes();

    for (int seed = 0; seed < 30; seed++) {
      try (var history = new RandomHistory(new Random(seed), false)) {
        for (int step = 0; step < 150; step++) {
          history.runStep();
        }
        history.recoverState();
      }
    }

    assertThat(StateMemory.getAllocatedBytes()).isEqualTo(allocatedBytes);
  }
}
