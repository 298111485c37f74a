package io.keyflow.coordinator.replication;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Duration;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class FeatureLevelRaiseTest {
  private final LeaderFixture leader = new LeaderFixture(3, Map.of());

  @Test
  void isRefusedUntilAnEvictedWorkerHasExpired() {
    leader.events.runFor(Duration.ofSeconds(2));
    leader.workers.getLast().process.loseMachine();
    leader.waitUntil(
        () -> leader.getMetadata().getAttempt().getAssignment().getWorkersCount() == 2);

    assertThatThrownBy(raiseLevel()::join).hasMessageContaining("worker-2 (");

    leader.events.runFor(Duration.ofSeconds(61));
    assertThat(raiseLevel()).isCompleted();
  }

  private CompletableFuture<?> raiseLevel() {
    CompletableFuture<?> raise = leader.coordinator.raiseFeatureLevel();
    leader.waitUntil(raise::isDone);
    return raise;
  }
}
