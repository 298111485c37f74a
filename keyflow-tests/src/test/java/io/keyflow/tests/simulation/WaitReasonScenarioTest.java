package io.keyflow.tests.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.keyflow.coordinator.status.WaitReason;
import io.keyflow.tests.simulation.cluster.ClusterSpec;
import io.keyflow.tests.simulation.workload.JobShape;
import java.time.Duration;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** A wait reason appears only for a real problem. */
class WaitReasonScenarioTest extends SimulationScenario {
  private final Set<WaitReason.Code> reportedCodes = EnumSet.noneOf(WaitReason.Code.class);

  @Test
  void reportsNothingForAJoinADrainAFailoverOrAShortPause() {
    startCluster(3);
    collectReportedCodes();

    cluster.startWorker(3);
    driver.waitUntilServing(2);
    driver.callLeader(leader -> leader.drainWorker("worker-0"));
    driver.waitUntilServing(3);
    cluster.getConsensus().electLeader();
    runForSeconds(5);
    cluster.getWorkers().forEach(worker -> worker.getProcess().pauseFor(Duration.ofMillis(900)));
    runForSeconds(5);

    assertThat(reportedCodes).isEmpty();
  }

  @Test
  void reportsNoMissingWorkersDuringTheJoinDelay() {
    createCluster(
        new ClusterSpec(
            3, 1, 4, JobShape.ALL_FEATURES, Map.of("recovery.initial-worker-count", "0")));
    driver.waitUntil(() -> "a leader", () -> !cluster.getMetadata().getClusterId().isEmpty());
    runForSeconds(1);
    collectReportedCodes();

    driver.waitUntil(() -> "the first attempt", () -> getAttempt() == 1);

    assertThat(reportedCodes).isEmpty();
  }

  @Test
  void doesNotBlameThePeersOfAKilledWorker() {
    startCluster(3, 1, LONG_LEASE);
    collectReportedCodes();

    getWorker(1).getProcess().killProcess();
    driver.waitUntilServing(2);

    assertThat(reportedCodes)
        .contains(WaitReason.Code.LEASE_EXPIRY)
        .isSubsetOf(WaitReason.Code.LEASE_EXPIRY, WaitReason.Code.SOURCE_LAG);
  }

  @Test
  void reportsAMoveThatMakesNoProgress() {
    startCluster(3, 1, NO_BACKUPS);
    cluster.startWorker(3);
    // The leader can delete the probe object between two checks of the driver.
    for (int millis = 0;
        cluster.getStore().getObjectNames().stream().noneMatch(name -> name.startsWith("probes/"));
        millis++) {
      assertThat(millis)
          .as("milliseconds until the joining worker's probe object")
          .isLessThan(10_000);
      events.runFor(Duration.ofMillis(1));
    }

    cluster.getStore().getFullDisk().activateFor(PERMANENT);

    assertThat(waitForReason(WaitReason.Code.PLANNED_MOVE).message()).contains("join worker-3");
  }

  @Test
  void reportsAFailedRenewalOfTheStoresOwnership() {
    startCluster(3);

    cluster.getStore().getOutage().activateFor(PERMANENT);

    // A deletion that the outage interrupts is reported earlier, with the same code.
    driver.waitUntil(
        () -> "status to report the failed renewal",
        () ->
            driver.getStatus().waitReasons().stream()
                .anyMatch(
                    reason ->
                        reason.code() == WaitReason.Code.STORE_UNAVAILABLE
                            && reason.message().contains("Cannot renew the ownership")));
  }

  private void collectReportedCodes() {
    pollStatus(
        Duration.ofMillis(2),
        status -> status.waitReasons().forEach(reason -> reportedCodes.add(reason.code())));
  }

  @Test
  void reportsAStoreThatHangsBeforeAnUploadHasStalled() {
    startCluster(3);
    List<WaitReason> reasons = new ArrayList<>();
    pollStatus(Duration.ofMillis(500), status -> reasons.addAll(status.waitReasons()));

    cluster.getLeader().getProcess().setHoldsBlockingCalls(true);
    runForSeconds(9);

    assertThat(reasons).extracting(WaitReason::code).contains(WaitReason.Code.STORE_UNAVAILABLE);
  }
}
