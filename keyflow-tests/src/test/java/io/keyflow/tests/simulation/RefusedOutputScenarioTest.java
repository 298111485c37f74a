package io.keyflow.tests.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.keyflow.coordinator.metadata.OutputQueries;
import io.keyflow.coordinator.status.WaitReason;
import io.keyflow.tests.simulation.cluster.SimulatedOperator;
import io.keyflow.tests.simulation.fault.FaultInjector;
import io.keyflow.tests.simulation.fault.FaultKind;
import java.time.Duration;
import java.util.Map;
import org.junit.jupiter.api.Test;

class RefusedOutputScenarioTest extends SimulationScenario {
  @Test
  void publishesSetAsideOutputOnceAlthoughTheLeaderAndTheResubmittingWorkerFail() {
    startCluster(3, 1, Map.of("checkpoint.interval", "1s"));
    var operator = new SimulatedOperator(cluster);
    cluster.getSink().getRefusals().activateFor(PERMANENT);
    assertThat(waitForReason(WaitReason.Code.SINK_UNAVAILABLE).message()).contains("set-aside");
    int outputCount = cluster.getSink().getValues().size();
    int rejectedCount = cluster.getDeadLetterSink().getValues().size();
    runForSeconds(5);
    assertThat(cluster.getSink().getValues()).hasSize(outputCount);
    assertThat(cluster.getDeadLetterSink().getValues()).hasSizeGreaterThan(rejectedCount);

    operator.setAsideOutput();
    driver.waitUntil(() -> "output", () -> cluster.getSink().getValues().size() > outputCount);
    new FaultInjector(cluster).injectFault(FaultKind.KILL_LEADER, Duration.ofSeconds(1));
    runForSeconds(5);
    cluster.getSink().getRefusals().deactivate();
    assertThat(operator.resubmitOutput()).isPositive();
    driver.waitUntil(
        () -> "the replay to commit",
        () -> !OutputQueries.listPendingResubmissions(cluster.getMetadata()).isEmpty());
    cluster.getMembers().getFirst().getProcess().killProcess();
    new FaultInjector(cluster).injectFault(FaultKind.KILL_LEADER, Duration.ofSeconds(1));
    runForSeconds(5);

    assertThat(operator.resubmitOutput()).isZero();
    driver.verifyFinalState();
  }
}
