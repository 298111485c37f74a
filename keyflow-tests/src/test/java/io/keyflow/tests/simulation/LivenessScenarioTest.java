package io.keyflow.tests.simulation;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.keyflow.protocol.NodeAddress;
import io.keyflow.tests.simulation.cluster.ClusterSpec;
import io.keyflow.tests.simulation.workload.JobShape;
import io.keyflow.testsupport.runtime.SimulatedProcess;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Heartbeats and grants are independent of other work (S1). All times are virtual. */
@Tag("long")
class LivenessScenarioTest extends SimulationScenario {
  @Test
  void keepsLeasesAndMembersWhileAllControlThreadsAreBusy() {
    startServing(3);
    cluster
        .getWorkers()
        .forEach(worker -> worker.getProcess().stallThread("control", ofSeconds(3)));
    runForSeconds(5);
    cluster.getLeader().getProcess().stallThread("control-io", ofSeconds(1));
    cluster
        .getFollowers()
        .forEach(follower -> follower.getProcess().stallThread("control-io", ofSeconds(1)));
    runForSeconds(3);

    assertThat(cluster.getEventCount("lease_lapsed")).isZero();
    assertThat(cluster.getEventCount("worker_suspected")).isZero();
    assertNoRollback();
  }

  @ParameterizedTest
  @MethodSource("listHeartbeatOffsets")
  void outlastsANetworkOutageOf250MillisAtAnyPhaseOfTheHeartbeats(int offsetMillis) {
    startServing(3);
    events.runFor(ofMillis(offsetMillis));
    cluster.getNetwork().isolateHost("worker-1", _ -> true, ofMillis(250));
    runForSeconds(2);

    assertThat(cluster.getEventCount("lease_lapsed")).isZero();
    assertNoRollback();
  }

  @Test
  void servesAndRecoversBehindAFirewallThatDropsDatagrams() {
    startServing(3);
    cluster.getNetwork().getDatagramLoss().activate();
    runForSeconds(5);
    assertThat(cluster.getEventCount("lease_lapsed")).isZero();
    assertThat(cluster.getEventCount("worker_suspected")).isZero();

    getWorker(1).getProcess().loseMachine();
    driver.waitUntilServing(2);
    driver.verifyFinalState();
  }

  @Test
  void evictsAWorkerWhoseControlThreadIsStuck() {
    startServing(3);
    getWorker(1).getProcess().stallThread("control", ofSeconds(30));
    runForSeconds(7);

    assertThat(cluster.getAssignmentCause())
        .isEqualTo("lost worker-1: its control thread is stuck");
    driver.verifyFinalState();
  }

  @Test
  void replacesALeaderWhoseControlThreadIsStuck() {
    startServing(3);
    SimulatedProcess leader = cluster.getLeader().getProcess();
    leader.stallThread("control", ofSeconds(30));
    getWorker(1).getProcess().killProcess();
    runForSeconds(7);

    assertThat(cluster.getLeader().getProcess()).isNotSameAs(leader);
    assertThat(cluster.getMembers()).containsExactly(getWorker(0), getWorker(2));
  }

  @Test
  void transfersTheLeadershipIfOnlyDatagramsReachTheLeader() {
    startServing(3);
    SimulatedProcess leader = cluster.getLeader().getProcess();
    cluster
        .getNetwork()
        .blockServer(new NodeAddress(leader.getHost(), 7000).getInternalEndpoint(), PERMANENT);
    runForSeconds(6);

    assertThat(cluster.getLeader().getProcess()).isNotSameAs(leader);
    assertThat(cluster.getEventCount("lease_lapsed")).isZero();
    assertNoRollback();
  }

  private static IntStream listHeartbeatOffsets() {
    return IntStream.range(0, 50);
  }

  private void startServing(int workerCount) {
    createCluster(new ClusterSpec(workerCount, 1, 4, JobShape.ALL_FEATURES, Map.of()));
    driver.waitUntilServing(1);
    runForSeconds(2);
  }
}
