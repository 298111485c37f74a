package io.keyflow.tests.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.keyflow.runtime.Clock;
import java.time.Duration;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** When a slow worker that makes the job lag, and cannot hand its state over, is evicted. */
@Tag("long")
class StragglerDeadlineScenarioTest extends SimulationScenario {
  @Test
  void doesNotCountTheTimeOfAnEarlierMove() {
    startCluster(4, 1, NO_BACKUPS);
    getWorker(1).getProcess().stallThread("transfer", PERMANENT);
    var _ = getWorker(0).getController().requestDrain();
    runForSeconds(30);

    assertThat(measureTimeUntilEviction())
        .isBetween(Duration.ofSeconds(14), Duration.ofSeconds(30));
  }

  @Test
  void waitsLongerIfTheEvictionNeedsTheStore() {
    startCluster(4);
    getWorker(1).getProcess().stallThread("transfer", PERMANENT);
    runForSeconds(30);

    assertThat(measureTimeUntilEviction())
        .isBetween(Duration.ofSeconds(74), Duration.ofSeconds(90));
  }

  /**
   * Slows worker 1 down, and measures from the moment at which status reports that. It uses the
   * leader's clock, as the timeout does, because a clock's rate errs by up to 2.4%.
   */
  private Duration measureTimeUntilEviction() {
    getWorker(1).getSlowdown().activateFor(PERMANENT);
    driver.waitUntil(
        () -> "the straggler's detection",
        () ->
            getAttempt() > 1
                || driver.getStatus().waitReasons().stream()
                    .anyMatch(reason -> reason.message().contains("worker-1 is slow")));
    cluster.getProducer().raiseRate();
    Clock leaderClock = cluster.getLeader().getProcess().getClock();
    long startNanos = leaderClock.getElapsedNanos();
    driver.waitUntil(() -> "the eviction", () -> getAttempt() > 1);
    assertThat(cluster.getMetadata().getAttempt().getCause()).contains("worker-1 is slow");
    return Duration.ofNanos(leaderClock.getElapsedNanos() - startNanos);
  }
}
