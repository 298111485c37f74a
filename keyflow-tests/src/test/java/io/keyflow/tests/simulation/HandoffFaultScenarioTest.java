package io.keyflow.tests.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.keyflow.state.memory.Allocator;
import io.keyflow.tests.simulation.cluster.SimulatedCluster;
import io.keyflow.testsupport.runtime.SimulatedProcess;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Every fault of every participant at every step of a handoff, in a two-stage job with timers and a
 * sink. A new worker replaces worker 0, which also reads the resubmissions.
 */
@Tag("long")
class HandoffFaultScenarioTest extends SimulationScenario {
  private static final int WORKER_COUNT = 4;

  /** A failed handoff's timeout, an eviction and a recovery. */
  private static final Duration MAX_DELAY = Duration.ofSeconds(25);

  private static final List<String> STEPS =
      List.of(
          "handoff_started",
          "handoff_committed",
          "checkpoint_acknowledged",
          "handoff_switched",
          "key_groups_released",
          "key_groups_acquired");

  enum Role {
    OLD_OWNER,
    NEW_OWNER,
    BYSTANDER,
    LEADER
  }

  enum Fault {
    CRASH,
    MACHINE_LOSS,
    SHORT_PAUSE,
    LONG_PAUSE,
    CONNECTION_RESET,
    PARTITION_FROM_WORKERS,
    PARTITION_FROM_NEW_OWNER,
    PARTITION_FROM_ALL_NODES
  }

  private boolean hasStarted;
  private boolean isInjected;

  /** The exchange alternates. A step has an odd number of cases, so each fault meets both. */
  static List<Arguments> listCases() {
    List<Arguments> cases = new ArrayList<>();
    for (String step : STEPS) {
      for (Role role : Role.values()) {
        for (Fault fault : Fault.values()) {
          boolean isMesh = cases.size() % 2 == 0;
          if (role != Role.NEW_OWNER || fault != Fault.PARTITION_FROM_NEW_OWNER) {
            cases.add(Arguments.of(step, role, fault, isMesh ? "mesh" : "two-hop"));
          }
        }
      }
    }
    return cases;
  }

  @ParameterizedTest
  @MethodSource("listCases")
  void answersEveryKeyWhileTheFaultLasts(String step, Role role, Fault fault, String exchange) {
    long allocatedBytes = Allocator.INSTANCE.getAllocatedBytes();
    startCluster(
        WORKER_COUNT, 1, Map.of("shuffle.exchange", exchange, "checkpoint.interval", "1s"));
    cluster.startWorker(WORKER_COUNT);
    events.runFor(Duration.ofMillis(300));
    cluster.addEventListener(
        (_, type) -> {
          hasStarted |= type.equals(step.equals("handoff_started") ? step : "handoff_committed");
          if (hasStarted && type.equals(step) && !isInjected) {
            isInjected = true;
            events.schedule(Duration.ZERO, () -> injectFault(findProcess(role), fault));
          }
        });

    var _ = getWorker(0).getController().requestDrain();
    driver.waitUntil(() -> step, () -> isInjected);
    Duration delay =
        driver.waitUntil(
            () -> "the drain to end and every key to be answered",
            () ->
                !cluster.getMembers().contains(getWorker(0))
                    && !cluster.getMetadata().hasHandoff()
                    && cluster.isServing()
                    && cluster.probeAllKeys());
    delay = delay.plus(driver.waitForCheckpoint());
    driver.verifyFinalState();

    assertThat(delay).isLessThan(MAX_DELAY);
    boolean isBeforeBarrier = step.equals("handoff_started");
    if (role == Role.LEADER
        || fault == Fault.SHORT_PAUSE
        || (isBeforeBarrier
            && (role == Role.NEW_OWNER || fault == Fault.PARTITION_FROM_NEW_OWNER))) {
      assertNoRollback();
    }
    cluster.close();
    assertThat(Allocator.INSTANCE.getAllocatedBytes())
        .as("off-heap bytes")
        .isLessThanOrEqualTo(allocatedBytes);
  }

  private SimulatedProcess findProcess(Role role) {
    return switch (role) {
      case OLD_OWNER -> getWorker(0).getProcess();
      case NEW_OWNER -> getWorker(WORKER_COUNT).getProcess();
      case BYSTANDER -> getWorker(2).getProcess();
      case LEADER -> cluster.getLeader().getProcess();
    };
  }

  private void injectFault(SimulatedProcess process, Fault fault) {
    switch (fault) {
      case CRASH -> process.killProcess();
      case MACHINE_LOSS -> process.loseMachine();
      case SHORT_PAUSE -> process.pauseFor(Duration.ofMillis(300));
      case LONG_PAUSE -> process.pauseFor(Duration.ofSeconds(3));
      case CONNECTION_RESET -> process.resetConnections(1);
      case PARTITION_FROM_WORKERS ->
          cluster
              .getNetwork()
              .isolateHost(process.getHost(), host -> host.startsWith("worker"), PERMANENT);
      case PARTITION_FROM_NEW_OWNER ->
          cluster
              .getNetwork()
              .isolateHost(process.getHost(), getWorker(WORKER_COUNT).getName()::equals, PERMANENT);
      case PARTITION_FROM_ALL_NODES ->
          cluster
              .getNetwork()
              .isolateHost(
                  process.getHost(), host -> !host.equals(SimulatedCluster.CLIENT_HOST), PERMANENT);
    }
  }
}
