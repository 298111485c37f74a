package io.keyflow.tests.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.keyflow.coordinator.status.ClusterStatus;
import io.keyflow.protocol.NodeAddress;
import io.keyflow.tests.simulation.cluster.SimulatedWorker;
import io.keyflow.tests.simulation.fault.FaultInjector;
import io.keyflow.testsupport.ExpectedFailure;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** A slow store, connection or machine must not make the rest of the cluster slower. */
@Tag("long")
class SlownessScenarioTest extends SimulationScenario {
  private static final int NODE_PORT = 7000;

  @Test
  @ExpectedFailure(bug = "222", message = "the samples with refused keys")
  void keepsTheLeasesWhileOnlyTheControlConnectionsAreSilent() {
    startCluster(3);
    String host = cluster.getFollowers().getFirst().getProcess().getHost();
    var controlPort = new NodeAddress(host, NODE_PORT).getInternalEndpoint();
    cluster.getNetwork().blockServer(controlPort, Duration.ofSeconds(8));
    cluster.getLeader().getProcess().killProcess();

    int refusedCount = 0;
    for (int sample = 0; sample < 70; sample++) {
      events.runFor(Duration.ofMillis(100));
      refusedCount += cluster.probeAllKeys() ? 0 : 1;
    }

    assertThat(refusedCount).as("the samples with refused keys").isLessThanOrEqualTo(10);
  }

  @Test
  @ExpectedFailure(bug = "223", message = "the attempts of one fallback")
  void continuesAFallbackWhenAMachineBecomesSlow() {
    startCluster(6, 1, NO_BACKUPS);
    cluster
        .getWorkers()
        .forEach(worker -> worker.getStore().setReadDuration(Duration.ofSeconds(15)));
    getWorker(0).getProcess().killProcess();
    new FaultInjector(cluster).degradeMachine(1, Duration.ofMinutes(2));

    runForSeconds(55);

    assertThat(getAttempt()).as("the attempts of one fallback").isEqualTo(2);
  }

  @Test
  @ExpectedFailure(bug = "226", message = "the time until the next saved checkpoint")
  void replacesAWriterThatIsMuchSlowerThanTheOthers() {
    startCluster(3);
    driver.waitForCheckpoint();

    getWorker(0).getStore().setUploadDuration(Duration.ofSeconds(30));

    assertThat(driver.waitForCheckpoint())
        .as("the time until the next saved checkpoint")
        .isLessThan(Duration.ofSeconds(10));
  }

  @Test
  @ExpectedFailure(bug = "227", message = "the wait reasons after 40 s")
  void reportsThatNothingHasBeenSavedForLong() {
    startCluster(3);
    driver.waitForCheckpoint();
    List<ClusterStatus> statuses = new ArrayList<>();
    pollStatus(Duration.ofSeconds(40), statuses::add);

    slowDownAllUploads(Duration.ofSeconds(50));
    runForSeconds(45);

    assertThat(statuses.getFirst().waitReasons()).as("the wait reasons after 40 s").isNotEmpty();
  }

  @Test
  @ExpectedFailure(bug = "228", message = "attempt number")
  void drainsAWorkerWhileTheStoreIsSlow() {
    startCluster(3);
    slowDownAllUploads(Duration.ofSeconds(40));
    runForSeconds(2);

    var drain = getWorker(0).getController().requestDrain(Duration.ofSeconds(25));
    driver.waitUntil(() -> "the end of the drain", drain::isDone);
    getWorker(0).getProcess().killProcess();
    runForSeconds(3);

    assertNoRollback();
  }

  @Test
  @ExpectedFailure(bug = "229", message = "attempt number")
  void keepsAMachineThatIsStarvedForTheFirstTime() {
    startCluster(6, 2, Map.of());

    new FaultInjector(cluster).freezeMachine(1, Duration.ofMillis(500));
    runForSeconds(3);

    assertNoRollback();
  }

  @Test
  @ExpectedFailure(bug = "230", message = "the second recovery's replicated checkpoint")
  void recoversFromTwoBackupsDirectlyAfterARecovery() {
    startCluster(4, 1, Map.of("checkpoint.backup-count", "2"));
    cluster.getCoordinators().forEach(node -> node.getProcess().setHoldsBlockingCalls(true));
    getWorker(0).getProcess().killProcess();
    driver.waitUntilServing(2);
    long restoredId = cluster.getMetadata().getAttempt().getReplicatedCheckpointId();
    driver.waitUntil(
        () -> "the attempt's first checkpoint",
        () -> cluster.getMetadata().getReplicatedCheckpoint().getCheckpointId() > restoredId);

    getWorker(1).getProcess().killProcess();
    driver.waitUntil(() -> "the second recovery", () -> getAttempt() > 2);

    assertThat(cluster.getMetadata().getAttempt().getReplicatedCheckpointId())
        .as("the second recovery's replicated checkpoint")
        .isPositive();
  }

  private void slowDownAllUploads(Duration duration) {
    for (SimulatedWorker worker : cluster.getWorkers()) {
      worker.getStore().setUploadDuration(duration);
    }
  }
}
