package io.keyflow.tests.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.keyflow.coordinator.status.WaitReason;
import io.keyflow.protocol.control.HeldEvent;
import io.keyflow.protocol.control.HeldEventsRequest;
import io.keyflow.tests.simulation.cluster.ClusterSpec;
import io.keyflow.tests.simulation.workload.CallService;
import io.keyflow.tests.simulation.workload.CountingJob;
import io.keyflow.tests.simulation.workload.JobShape;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** The sink, the groups and the timeouts of these jobs follow a {@code mapAsync} stage (K16). */
@Tag("long")
class AsyncCallScenarioTest extends SimulationScenario {
  private CallService service;

  @Test
  void pausesInputAndKeepsCheckpointingWhileTheServiceIsSilentForMinutes() {
    startCallingCluster(Map.of("worker.held-events-size", "128KiB"));
    service.getSilence().activateFor(Duration.ofMinutes(2));

    waitForReason(WaitReason.Code.HELD_EVENTS_FULL);
    runForSeconds(5);
    long heldCount = countHeldEvents();
    for (int index = 0; index < 4; index++) {
      assertThat(waitForSnapshot()).isLessThan(Duration.ofSeconds(12));
      assertThat(cluster.probeAllKeys()).isTrue();
    }
    assertThat(countHeldEvents()).isEqualTo(heldCount).isPositive();
    assertNoRollback();

    getWorker(0).getProcess().killProcess();
    assertThat(driver.waitUntilServing(2)).isLessThan(Duration.ofSeconds(3));
    cluster.getProducer().finishInput();
    runForSeconds(120);
    driver.verifyFinalState();
    assertThat(driver.getStatus().heldKeyCount()).isZero();
  }

  /** The checkers verify meanwhile that no timer and no expiry overtakes a pending event. */
  @Test
  void namesTheCapacityWhileTheServiceIsTooSlowForTheInput() {
    startCallingCluster(Map.of());
    service.setMaxDelay(Duration.ofMillis(590));
    cluster.getProducer().raiseRate();
    runForSeconds(2);
    cluster.getProducer().setProducing(false);

    assertThat(waitForReason(WaitReason.Code.CALLS_DELAYED).message())
        .contains("The capacity of 12 calls per worker is in use");
    service.setMaxDelay(Duration.ofMillis(20));
    driver.verifyFinalState();
    assertThat(driver.getStatus().waitReasons()).isEmpty();
    assertNoRollback();
  }

  @Test
  void holdsOnlyTheKeyWhoseFunctionBlocks() {
    startCallingCluster(Map.of("worker.function-timeout", "2s"));

    service.blockNextCall(Duration.ofSeconds(8));
    runForSeconds(10);

    assertThat(listHeldEvents())
        .singleElement()
        .matches(event -> event.getStage().equals(CountingJob.CALL_STAGE))
        .matches(event -> event.getCause().contains("worker.function-timeout"));
    runForSeconds(60);
    driver.verifyFinalState();
    assertNoRollback();
  }

  @Test
  void repeatsNoCallInTheWarmUpOfAJoiningWorkerAndOnlyThoseOfMovingKeys() {
    startCallingCluster(Map.of("worker.warm-up-duration", "3s"));
    service.setMaxDelay(Duration.ofMillis(400));

    cluster.startWorker(3);
    driver.waitUntil(() -> "a handoff", () -> cluster.getEventCount("handoff_started") > 0);
    assertThat(service.countRepeatedCalls()).isZero();
    driver.waitUntilServing(2);
    driver.verifyFinalState();

    assertThat(service.countRepeatedCalls()).isPositive();
    assertThat(service.hasWorkerRepeatedCall()).isFalse();
    assertNoRollback();
  }

  private void startCallingCluster(Map<String, String> settings) {
    createCluster(
        new ClusterSpec(3, 1, 4, new JobShape(true, true, true, true).withCalls(), settings));
    service = cluster.getProducer().getCallService();
    driver.waitUntilServing(1);
    waitForSnapshot();
  }

  private long countHeldEvents() {
    return listHeldEvents().stream().mapToLong(HeldEvent::getHeldCount).sum();
  }

  private List<HeldEvent> listHeldEvents() {
    var request = HeldEventsRequest.newBuilder().setLimit(1000).build();
    return driver.callLeader(leader -> leader.submitHeldEventsRequest(request));
  }
}
