package io.keyflow.state.store;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class MaintenanceTest {
  private static final int KEY_GROUP_COUNT = 512;

  @Test
  void reclaimsSmallGarbageOnlyOnceTheStoreIsIdle() {
    try (var test = new TestStore(KEY_GROUP_COUNT)) {
      appendToEveryKey(test);
      test.finishMaintenance(1000);
      appendToEveryKey(test);
      long allocatedBytes = test.store.getStatistics().allocatedBytes();

      test.finishMaintenance(2000);
      assertThat(test.store.getStatistics().allocatedBytes()).isEqualTo(allocatedBytes);

      for (int round = 3; round < 7; round++) {
        test.runCheckpoint();
        test.finishMaintenance(round * 1000L);
      }
      assertThat(test.store.getStatistics().allocatedBytes()).isLessThan(allocatedBytes);
    }
  }

  private static void appendToEveryKey(TestStore test) {
    for (int key = 0; key < KEY_GROUP_COUNT; key++) {
      test.addElement(Character.toString(key), TestStore.LIST, "x".repeat(100));
    }
  }
}
