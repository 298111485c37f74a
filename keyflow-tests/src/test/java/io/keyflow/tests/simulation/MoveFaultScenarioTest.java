package io.keyflow.tests.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.keyflow.coordinator.operation.PinnedCheckpoint;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;

/** A slow store or a transient fault only delays a move. */
class MoveFaultScenarioTest extends SimulationScenario {
  private final List<String> eventTypes = new ArrayList<>();

  @Test
  void joinsAndDrainsWhenAReadTakesLongerThanTheCheckpointInterval() {
    startServing(Map.of("checkpoint.interval", "1s"));

    cluster.startWorker(2);
    cluster
        .getWorkers()
        .forEach(worker -> worker.getStore().setReadDuration(Duration.ofSeconds(2)));
    driver.waitUntilServing(2);
    driver.callLeader(leader -> leader.drainWorker("worker-0"));

    assertThat(cluster.getMembers()).containsExactlyInAnyOrder(getWorker(1), getWorker(2));
    assertNoRollbackOrQuarantine();
  }

  @Test
  void joinsAfterTheWorkersFirstReadsFail() {
    startServing(Map.of());

    cluster.startWorker(2);
    getWorker(2).getStore().getOutage().activateFor(Duration.ofSeconds(1));
    driver.waitUntilServing(2);

    assertThat(cluster.getMembers()).hasSize(3);
    assertNoRollbackOrQuarantine();
  }

  @Test
  void joinsAfterTheFirstTransferOfStateFails() {
    startServing(Map.of());

    joinAndIsolateAtHandoff(_ -> !eventTypes.contains("handoff_cancelled"), PERMANENT);
    driver.waitUntilServing(2);

    assertThat(eventTypes).contains("handoff_cancelled");
    assertThat(cluster.getMembers()).hasSize(3);
    assertNoRollbackOrQuarantine();
  }

  @Test
  void joinsInOneHandoffAlthoughTheWorkerStallsBriefly() {
    startServing(Map.of());
    cluster.addCoordinatorEventListener(
        (type, _) -> {
          if (type.equals("handoff_started")) {
            getWorker(2).getProcess().pauseFor(Duration.ofMillis(800));
          }
        });

    cluster.startWorker(2);
    driver.waitUntilServing(2);

    assertThat(eventTypes).containsOnlyOnce("handoff_started").doesNotContain("handoff_cancelled");
    assertThat(cluster.getMembers()).hasSize(3);
    assertNoRollbackOrQuarantine();
  }

  @Test
  void joinsAfterAPartitionThatOutlastsSeveralHandoffs() {
    startServing(Map.of());
    joinAndIsolateAtHandoff(_ -> true, Duration.ofSeconds(16));

    runForSeconds(80);

    assertThat(eventTypes).containsOnlyOnce("worker_unhealthy");
    assertThat(cluster.getMembers()).hasSize(3);
    assertNoRollback();
    driver.verifyFinalState();
  }

  @Test
  void completesARequestedCheckpointThatAHandoffPasses() {
    startServing(Map.of());
    getWorker(1).getStore().setUploadDuration(Duration.ofSeconds(8));

    PinnedCheckpoint pin =
        driver.callLeader(
            leader -> {
              var _ = leader.drainWorker("worker-0");
              return leader.takeCheckpoint();
            });

    assertThat(eventTypes)
        .containsSubsequence("checkpoint_triggered", "handoff_switched", "checkpoint_completed")
        .doesNotContain("checkpoint_aborted");
    assertThat(pin.checkpoint().getCheckpointId()).isEqualTo(getLatestCheckpointId());
    pin.close();
    getWorker(1).getStore().setUploadDuration(Duration.ZERO);
    driver.waitUntilServing(1);
    assertNoRollbackOrQuarantine();
  }

  /** Cuts a new worker off from those of {@code peers} when its first handoff starts. */
  private void joinAndIsolateAtHandoff(Predicate<String> peers, Duration duration) {
    cluster.addCoordinatorEventListener(
        (type, _) -> {
          if (type.equals("handoff_started") && cluster.getEventCount(type) == 1) {
            cluster
                .getNetwork()
                .isolateHost("worker-2", peers.and(host -> host.startsWith("worker")), duration);
          }
        });
    cluster.startWorker(2);
    driver.waitUntil(() -> "a handoff", () -> eventTypes.contains("handoff_started"));
  }

  private void startServing(Map<String, String> settings) {
    startCluster(2, 1, settings);
    cluster.addCoordinatorEventListener((type, _) -> eventTypes.add(type));
  }

  private void assertNoRollbackOrQuarantine() {
    driver.verifyFinalState();
    assertThat(getAttempt()).isOne();
    assertThat(eventTypes).doesNotContain("worker_unhealthy");
  }
}
