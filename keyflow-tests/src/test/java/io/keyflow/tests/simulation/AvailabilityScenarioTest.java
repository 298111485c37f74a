package io.keyflow.tests.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.keyflow.bench.chaos.AvailabilityLimit;
import io.keyflow.bench.chaos.AvailabilityRecord;
import io.keyflow.coordinator.status.WaitReason;
import io.keyflow.protocol.control.HeldEventsRequest;
import io.keyflow.protocol.metadata.MetadataCommand;
import io.keyflow.tests.simulation.cluster.SimulatedAvailabilityProbe;
import io.keyflow.tests.simulation.cluster.SimulatedCluster;
import io.keyflow.tests.simulation.fault.FaultInjector;
import io.keyflow.tests.simulation.fault.FaultKind;
import java.time.Duration;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

/** Checks the limits on refused keys of docs/guarantees.md, under faults that outlast them. */
@Tag("long")
class AvailabilityScenarioTest extends SimulationScenario {
  /** Longer than the function timeout, the hold delay and every limit that is not relative. */
  private static final Duration FAULT_DURATION = Duration.ofSeconds(14);

  private static final Duration OBSERVATION_AFTER_FAULT = Duration.ofSeconds(6);

  @ParameterizedTest
  @EnumSource(FaultKind.class)
  void faultRefusesNoKeyBeyondItsLimit(FaultKind kind) {
    startCluster(4);

    AvailabilityRecord.Result result =
        observeFault(getLimit(kind), cluster.getProducer().getKeys(), () -> injectFault(kind));

    assertThat(result.violation()).isEmpty();
    driver.verifyFinalState();
  }

  @ParameterizedTest
  @EnumSource(names = {"SOURCE_OUTAGE", "SPLIT_OUTAGE", "FAIL_SOURCE_DEPENDENCY", "REFUSE_OUTPUT"})
  void workerLossDuringAFaultOfADependencyTakesOneRecovery(FaultKind kind) {
    startCluster(4);

    AvailabilityRecord.Result result =
        observeFault(
            AvailabilityLimit.ONE_RECOVERY,
            cluster.getProducer().getKeys(),
            () -> {
              injectFault(kind);
              events.schedule(Duration.ofSeconds(3), () -> injectFault(FaultKind.LOSE_MACHINE));
            });

    assertThat(result.violation()).isEmpty();
    assertThat(getAttempt()).isEqualTo(2);
    driver.verifyFinalState();
  }

  @ParameterizedTest
  @CsvSource({
    "leader, *, NO_KEY",
    "*, leader, NO_KEY",
    "leader, worker-1, NO_KEY",
    "worker-1, leader, NO_KEY",
    "worker-1, *, ONE_RECOVERY",
    "*, worker-1, ONE_RECOVERY",
    "worker-1, worker-2, ONE_RECOVERY"
  })
  void oneWayLossRefusesNoKeyBeyondItsLimit(
      String source, String destination, AvailabilityLimit limit) {
    startCluster(4);
    Predicate<String> isSource = selectNodes(source);
    Predicate<String> isDestination = selectNodes(destination);

    AvailabilityRecord.Result result =
        observeFault(
            limit,
            cluster.getProducer().getKeys(),
            () ->
                cluster
                    .getNetwork()
                    .blockPaths(
                        (from, to) -> isSource.test(from) && isDestination.test(to),
                        FAULT_DURATION));

    assertThat(result.violation()).isEmpty();
    driver.verifyFinalState();
  }

  @Test
  void logThatCommitsNothingRefusesNoKey() {
    startCluster(4);

    AvailabilityRecord.Result result =
        observeFault(
            AvailabilityLimit.NO_KEY,
            cluster.getProducer().getKeys(),
            () ->
                Stream.of(MetadataCommand.BodyCase.values())
                    .forEach(type -> cluster.getConsensus().delayCommands(type, FAULT_DURATION)));

    assertThat(result.violation()).isEmpty();
    driver.verifyFinalState();
  }

  @Test
  void failingEventRefusesOnlyItsKey() {
    startCluster(4);
    List<String> keys = cluster.getProducer().getKeys();

    AvailabilityRecord.Result result =
        observeFault(
            AvailabilityLimit.FAULTY_KEY,
            keys.subList(1, keys.size()),
            () -> {
              cluster.getProducer().poisonKey(keys.getFirst(), FAULT_DURATION);
              waitForReason(WaitReason.Code.HELD_EVENTS);
            });

    assertThat(result.violation()).isEmpty();
    driver.verifyFinalState();
  }

  @Test
  void checkReportsAFaultThatExceedsTheGivenLimit() {
    startCluster(4);

    AvailabilityRecord.Result result =
        observeFault(
            AvailabilityLimit.NO_KEY,
            cluster.getProducer().getKeys(),
            () -> injectFault(FaultKind.PAUSE_MOST_WORKERS));

    assertThat(result.violation()).isPresent();
  }

  @Test
  void checkReportsARecoveryThatTheGivenLimitDoesNotPermit() {
    startCluster(4);

    assertThatThrownBy(
            () ->
                observeFault(
                    AvailabilityLimit.NO_KEY,
                    cluster.getProducer().getKeys(),
                    () -> injectFault(FaultKind.LOSE_MACHINE)))
        .hasMessageContaining("permits no recovery");
  }

  private Predicate<String> selectNodes(String name) {
    return switch (name) {
      case "*" -> host -> !host.equals(SimulatedCluster.CLIENT_HOST);
      case "leader" -> cluster.getLeader().getProcess().getHost()::equals;
      default -> name::equals;
    };
  }

  private void injectFault(FaultKind kind) {
    new FaultInjector(cluster).injectFault(kind, FAULT_DURATION);
  }

  private AvailabilityRecord.Result observeFault(
      AvailabilityLimit limit, List<String> keys, Runnable fault) {
    var probe = new SimulatedAvailabilityProbe(cluster, keys);
    long faultEndMillis = probe.getNowMillis() + FAULT_DURATION.toMillis();
    long attempt = getAttempt();
    fault.run();
    events.runFor(FAULT_DURATION.plus(OBSERVATION_AFTER_FAULT));
    retryHeldEvents();
    long endMillis = probe.getNowMillis();
    driver.waitUntil(
        () -> "an answer for every key", () -> probe.getRecord().isAnsweredUpTo(endMillis));
    AvailabilityRecord.Result result =
        probe.getRecord().finishPeriod(limit, Duration.ZERO, faultEndMillis, probe.getNowMillis());
    // A recovery refuses every key, but is short enough to meet these two limits.
    if (result.violation().isEmpty()
        && (limit == AvailabilityLimit.NO_KEY || limit == AvailabilityLimit.FAULTY_KEY)) {
      assertThat(getAttempt())
          .as("attempt after a fault that permits no recovery")
          .isEqualTo(attempt);
    }
    return result;
  }

  /** A call that has timed out is otherwise retried only after a minute. */
  private void retryHeldEvents() {
    if (!cluster.isServing()) {
      return;
    }
    var request = HeldEventsRequest.newBuilder().setLimit(100);
    driver
        .callLeader(leader -> leader.submitHeldEventsRequest(request.build()))
        .forEach(event -> request.addIds(event.getId()));
    request.setAction(HeldEventsRequest.Action.ACTION_RETRY);
    var _ = driver.callLeader(leader -> leader.submitHeldEventsRequest(request.build()));
  }

  /** A kind that is not listed must refuse no key. */
  private static AvailabilityLimit getLimit(FaultKind kind) {
    return switch (kind) {
      case KILL_WORKER,
          LOSE_MACHINE,
          LOSE_TWO_MACHINES,
          LOSE_ZONE,
          FREEZE_MACHINE,
          STOP_CLOCKS,
          LOSE_OWNER_AND_BACKUP,
          KILL_PROMOTED_BACKUP,
          LOSE_MACHINE_AND_LEADER,
          ISOLATE_WORKER ->
          AvailabilityLimit.QUICK_RECOVERY;
      case PAUSE_WORKER,
          SLOW_WORKER,
          ISOLATE_LEADER_WITH_WORKER,
          ISOLATE_FOLLOWER_WITH_WORKER,
          PARTITION_FOLLOWERS_FROM_WORKER,
          PARTITION_ONE_WAY,
          PACKET_LOSS,
          RESTART_COORDINATORS,
          PARTITION_WORKERS,
          PARTITION_MACHINES,
          RESET_CONNECTIONS,
          WORKER_STORE_OUTAGE,
          SUSPEND_JOB,
          RESTORE_SAVEPOINT,
          RESTORE_CHECKPOINT ->
          AvailabilityLimit.ONE_RECOVERY;
      // These stop most nodes, affect the client's own path, or make arbitrary keys faulty.
      case PAUSE_MOST_WORKERS,
          RESTART_ALL_NODES,
          DELAY_CLIENT_REPLIES,
          HANG_QUERY,
          HANG_TASK,
          FAIL_USER_CODE ->
          AvailabilityLimit.UNTIL_REPAIRED;
      default -> AvailabilityLimit.NO_KEY;
    };
  }
}
