package io.keyflow.tests.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.keyflow.coordinator.status.WaitReason;
import io.keyflow.protocol.control.HeldEvent;
import io.keyflow.protocol.control.HeldEventsRequest;
import io.keyflow.tests.simulation.workload.CountingJob;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The checkers verify throughout that only keys with a failed call refuse queries. */
@Tag("long")
class HeldEventScenarioTest extends SimulationScenario {
  private static final HeldEventsRequest LIST = HeldEventsRequest.newBuilder().setLimit(9).build();

  @Test
  void heldKeySurvivesTheLossOfTwoWorkersAndEndsEqualToTheOracle() {
    startCluster(3);
    String key = poisonKey(Duration.ofSeconds(90));

    assertThat(waitForReason(WaitReason.Code.HELD_EVENTS).message())
        .contains(key, "the keyed function failed");
    assertThat(driver.getStatus().heldKeyCount()).isEqualTo(1);
    driver.waitForCheckpoint();
    assertThat(getAttempt()).isEqualTo(1);
    String id = submitRequest(LIST).getFirst().getId();

    for (int index = 0; index < 2; index++) {
      getWorker(index).getProcess().killProcess();
      driver.waitUntilServing(getAttempt() + 1);
      driver.waitForCheckpoint();
      assertThat(submitRequest(LIST))
          .singleElement()
          .extracting(HeldEvent::getId, HeldEvent::getKey, HeldEvent::getSource)
          .containsExactly(id, key, CountingJob.SOURCE);
    }

    runForSeconds(90);
    driver.verifyFinalState();
    assertThat(submitRequest(LIST)).isEmpty();
  }

  @Test
  void operatorsRetryDoesNotWaitForTheBackoff() {
    startCluster(3);
    var _ = poisonKey(Duration.ofSeconds(80));
    runForSeconds(81);
    String id = submitRequest(LIST).getFirst().getId();

    var _ =
        submitRequest(
            HeldEventsRequest.newBuilder()
                .setAction(HeldEventsRequest.Action.ACTION_RETRY)
                .addIds(id)
                .build());
    runForSeconds(1);

    assertThat(submitRequest(LIST)).isEmpty();
    driver.verifyFinalState();
    assertThat(getAttempt()).isEqualTo(1);
  }

  @Test
  void callThatDoesNotReturnIsHeldWithoutAnEviction() {
    startCluster(3);
    long checkpointId = getLatestCheckpointId();

    // The hang suspends this method too, so an event makes the assertions.
    events.schedule(
        Duration.ofSeconds(35),
        () -> assertThat(getLatestCheckpointId()).isGreaterThanOrEqualTo(checkpointId + 2));
    getWorker(1).getTaskHang().activateFor(Duration.ofSeconds(40));
    runForSeconds(41);

    assertThat(submitRequest(LIST).getFirst().getCause()).contains("worker.function-timeout");
    runForSeconds(65);
    driver.verifyFinalState();
    assertThat(getAttempt()).isEqualTo(1);
  }

  /** Q3. A split counts from its assignment, also for an event that a later attempt still holds. */
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void reportsTheLagOfAHeldEventOfAnAddedSplitAfterARecovery(boolean hasBackups) {
    startCluster(3, 1, hasBackups ? Map.of() : NO_BACKUPS);
    cluster.getSource().getDiscoveryStall().activateFor(Duration.ofSeconds(8));
    cluster.getSource().addSplit();
    cluster.addCoordinatorEventListener(
        (type, _) -> {
          if (type.equals("handoff_committed")) {
            var _ = poisonKey(Duration.ofSeconds(30));
          }
        });
    driver.waitUntilServing(2);
    driver.waitForCheckpoint();
    driver.waitForCheckpoint();

    getWorker(0).getProcess().killProcess();
    driver.waitUntilServing(3);
    runForSeconds(2);

    var request = HeldEventsRequest.newBuilder().setLimit(100).build();
    List<HeldEvent> heldEvents =
        driver.callLeader(leader -> leader.submitHeldEventsRequest(request));
    // An event that was between the stages when the key was poisoned also holds its group.
    assertThat(heldEvents).map(HeldEvent::getStage).doesNotHaveDuplicates();
    assertThat(heldEvents)
        .filteredOn(event -> event.getStage().equals(CountingJob.KEY_STAGE))
        .map(HeldEvent::getKey)
        .containsExactly(cluster.getProducer().getKeys().getFirst());
    assertThat(driver.getStatus().heldKeyCount()).isEqualTo(heldEvents.size());
    runForSeconds(60);
    driver.verifyFinalState();
  }

  private String poisonKey(Duration duration) {
    String key = cluster.getProducer().getKeys().getFirst();
    cluster.getProducer().poisonKey(key, duration);
    return key;
  }

  private List<HeldEvent> submitRequest(HeldEventsRequest request) {
    return driver.callLeader(leader -> leader.submitHeldEventsRequest(request));
  }
}
