package io.keyflow.state.store;

import static org.assertj.core.api.Assertions.assertThat;

import io.keyflow.state.memory.Allocator;
import java.util.Random;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;

/**
 * Runs random histories of two stores against a model. Rollbacks, stored blocks, backups and
 * exports must all give the model's state, across aborts, deletions, expiry, promotions, handoffs
 * and the limits of the logs (K2, K3, K6, M5, H4).
 */
class StoreModelTest {
  @Property(tries = 300)
  void matchesModelAndFreesAllMemory(@ForAll long seed) {
    runHistory(seed, false);
  }

  /** Adds offloads, loads, compactions and the deletion of unlisted segments (K4, K10, K13). */
  @Property(tries = 300)
  void matchesModelWithColdKeys(@ForAll long seed) {
    runHistory(seed, true);
  }

  private static void runHistory(long seed, boolean hasColdKeys) {
    long allocatedBytes = Allocator.INSTANCE.getAllocatedBytes();
    try (var history = new RandomHistory(new Random(seed), hasColdKeys)) {
      for (int step = 0; step < 150; step++) {
        history.runStep();
      }
      history.recoverState();
    }
    assertThat(Allocator.INSTANCE.getAllocatedBytes()).isEqualTo(allocatedBytes);
  }
}
