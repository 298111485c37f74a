package io.keyflow.tests.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.keyflow.checkpoint.ManifestStore;
import io.keyflow.coordinator.metadata.MetadataQueries;
import io.keyflow.coordinator.operation.CoordinatorOperations;
import io.keyflow.coordinator.operation.PinnedCheckpoint;
import io.keyflow.protocol.control.HeldEvent;
import io.keyflow.protocol.control.HeldEventsRequest;
import io.keyflow.protocol.manifest.Manifest;
import io.keyflow.protocol.metadata.Handoff;
import io.keyflow.protocol.metadata.MetadataCommand;
import io.keyflow.protocol.rejected.ResubmissionPosition;
import io.keyflow.query.backend.QueryBackend;
import io.keyflow.routing.KeyGroups;
import io.keyflow.tests.simulation.check.CheckpointContent;
import io.keyflow.tests.simulation.cluster.SimulatedWorker;
import io.keyflow.tests.simulation.workload.CountingJob;
import io.keyflow.tests.simulation.workload.InputProducer;
import io.keyflow.tests.simulation.workload.SourceFunctionFaults;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Moves need no rollback, and delay no query by more than {@link #MAX_LATENCY}. */
@Tag("long")
class HandoffScenarioTest extends SimulationScenario {
  private static final Duration MAX_LATENCY = Duration.ofMillis(100);

  @ParameterizedTest
  @CsvSource({"mesh,1", "two-hop,1", "gateway,4"})
  void restartsEveryWorkerInTurn(String exchange, int workersPerMachine) {
    startCluster(6, workersPerMachine, Map.of("shuffle.exchange", exchange));
    var _ = cluster.getClient().takeMaxLatency();

    for (SimulatedWorker worker : cluster.getWorkers()) {
      CompletableFuture<Boolean> drain = worker.getController().requestDrain();
      driver.waitUntil(() -> "the drain", drain::isDone);
      assertThat(drain).isCompletedWithValue(true);
      worker.getProcess().killProcess();
      cluster.startWorker(worker.getIndex());
      driver.waitUntilServing(getAssignmentCount() + 1);
    }

    assertThat(getAssignmentCount()).isEqualTo(13);
    assertUnnoticed();
  }

  /** Otherwise a stock client gets a refusal, or a redirect back. */
  @Test
  void newOwnerAnswersOrHoldsEveryQueryThatTheOldOwnerRedirects() {
    startServing(3, Map.of());
    var oldOwner = getWorker(0).getController().getQueryBackend();
    var backends =
        Stream.of(1, 2).map(index -> getWorker(index).getController().getQueryBackend()).toList();
    var readers = backends.stream().map(QueryBackend::createReader).toList();
    int keyGroup =
        IntStream.range(0, KeyGroups.COUNT)
            .filter(group -> oldOwner.getServedAttempt(group) != QueryBackend.NOT_SERVED)
            .findFirst()
            .orElseThrow();

    CompletableFuture<Boolean> drain = getWorker(0).getController().requestDrain();
    int unservedStepCount = 0;
    while (backends.stream()
        .allMatch(backend -> backend.getServedAttempt(keyGroup) == QueryBackend.NOT_SERVED)) {
      assertThat(drain).isNotDone();
      if (oldOwner.getServedAttempt(keyGroup) == QueryBackend.NOT_SERVED) {
        assertThat(readers).anyMatch(reader -> reader.isArriving(keyGroup));
        unservedStepCount++;
      }
      cluster.getEvents().runFor(Duration.ofNanos(20_000));
    }

    assertThat(unservedStepCount).isPositive();
    assertThat(readers).noneMatch(reader -> reader.isArriving(keyGroup));
  }

  @Test
  void doublesTheWorkersOfAnOverloadedJob() {
    startServing(3, Map.of());
    Duration overload = Duration.ofSeconds(60);
    cluster.getWorkers().forEach(worker -> worker.getSlowdown().activateFor(overload));
    runForSeconds(20);
    assertThat(driver.getStatus().lagMs()).isGreaterThan(5000);

    for (int index = 3; index < 6; index++) {
      cluster.startWorker(index);
    }
    driver.waitUntilServing(2);

    assertThat(cluster.getMembers()).hasSize(6);
    assertUnnoticed();
  }

  @Test
  void drainsWorkerWhileSourceIsUnavailable() {
    startServing(3, Map.of());
    cluster.getSource().getOutage().activateFor(Duration.ofSeconds(60));
    runForSeconds(5);

    driver.callLeader(leader -> leader.drainWorker("worker-0"));

    assertThat(cluster.getSource().getOutage().isActive()).isTrue();
    assertUnnoticed();
  }

  /** The worker that leaves keeps its output until a checkpoint has it (H4). */
  @Test
  void movesKeyGroupsWhileStoreIsUnavailable() {
    startServing(3, Map.of());
    cluster.getStore().getOutage().activateFor(Duration.ofSeconds(30));
    runForSeconds(2);

    CompletableFuture<Boolean> drain = getWorker(0).getController().requestDrain();
    runForSeconds(20);

    assertThat(cluster.getMembers()).containsExactly(getWorker(1), getWorker(2));
    assertThat(cluster.getMetadata().getHandoff().getPhase())
        .isEqualTo(Handoff.Phase.PHASE_SWITCHED);
    assertThat(drain).isNotDone();
    driver.waitUntil(() -> "the drain", drain::isDone);
    getWorker(0).getProcess().killProcess();
    assertUnnoticed();
  }

  @Test
  void startsToReadNewSplit() {
    startServing(2, Map.of());

    cluster.getSource().addSplit();
    driver.waitUntilServing(2);

    assertUnnoticed();
  }

  @Test
  void changesNothingForJoiningWorkerThatCannotReachItsPeers() {
    startServing(3, Map.of());
    cluster.getNetwork().isolateHost("worker-3", host -> host.startsWith("worker"), PERMANENT);

    cluster.startWorker(3);
    runForSeconds(60);

    assertThat(getAssignmentCount()).isOne();
    assertUnnoticed();
  }

  /** It needs worker 0 only for the state, and worker 1 only for the next channels (H5). */
  @ParameterizedTest
  @ValueSource(strings = {"worker-0", "worker-1"})
  void drainsWorkerWithoutAReplacementThatMissesOnePeer(String peer) {
    startServing(3, Map.of());
    cluster.getNetwork().isolateHost("worker-3", peer::equals, PERMANENT);
    cluster.startWorker(3);
    runForSeconds(1);

    driver.callLeader(leader -> leader.drainWorker("worker-0"));

    assertThat(cluster.getMembers()).containsExactly(getWorker(1), getWorker(2));
    assertUnnoticed();
  }

  /** The default exchange is the mesh up to 24 workers. */
  @Test
  void changesTheExchangeInBothDirections() {
    startServing(24, Map.of());

    cluster.startWorker(24);
    driver.waitUntilServing(2);
    driver.callLeader(leader -> leader.drainWorker("worker-7"));

    assertThat(getAssignmentCount()).isEqualTo(3);
    assertUnnoticed();
  }

  @Test
  void movesHeldEventsAndHeldRecords() {
    startServing(2, Map.of("source.hold-delay", "200ms", "source.max-held-size", "2MiB"));
    InputProducer producer = cluster.getProducer();
    Duration faultDuration = Duration.ofSeconds(30);
    producer.getKeys().subList(0, 8).forEach(key -> producer.poisonKey(key, faultDuration));
    producer.getSourceFaults().getBadRecords().activateFor(faultDuration);
    runForSeconds(5);

    cluster.startWorker(2);
    driver.callLeader(leader -> leader.drainWorker("worker-0"));
    driver.callLeader(leader -> leader.drainWorker("worker-1"));
    driver.waitForCheckpoint();

    CheckpointContent content = cluster.getCheckpointChecker().getLatestContent();
    assertThat(cluster.getMembers()).containsExactly(getWorker(2));
    assertThat(content.heldRecords()).isNotEmpty();
    assertThat(content.heldEventsByStage().get(CountingJob.KEY_STAGE)).isNotEmpty();
    driver.verifyFinalState();
    assertNoRollback();
  }

  @Test
  void listsHeldEventsThatAreBetweenTwoOwners() {
    startServing(1, Map.of());
    InputProducer producer = cluster.getProducer();
    producer.poisonKey(producer.getKeys().getFirst(), PERMANENT);
    cluster.startWorker(1);
    runForSeconds(2);
    cluster
        .getConsensus()
        .delayCommands(MetadataCommand.BodyCase.SWITCH_OWNERSHIP, Duration.ofSeconds(2));
    var _ = getWorker(0).getController().requestDrain();
    runForSeconds(1);
    assertThat(cluster.getMetadata().getHandoff().getPhase())
        .isEqualTo(Handoff.Phase.PHASE_COMMITTED);

    List<HeldEvent> heldEvents =
        driver.callLeader(
            leader ->
                leader.submitHeldEventsRequest(
                    HeldEventsRequest.newBuilder().setLimit(10).build()));

    assertThat(cluster.getMembers()).containsExactly(getWorker(1));
    // An event that was between the stages when the key was poisoned also holds its group.
    assertThat(heldEvents)
        .filteredOn(event -> event.getStage().equals(CountingJob.KEY_STAGE))
        .map(HeldEvent::getKey)
        .containsExactly(producer.getKeys().getFirst());
    assertThat(heldEvents)
        .map(event -> List.of(event.getStage(), event.getKey()))
        .doesNotHaveDuplicates();
    assertThat(heldEvents).map(HeldEvent::getKey).containsOnly(producer.getKeys().getFirst());
  }

  @Test
  void keepsTheLagOfANewSplitThatHasNeverAnswered() {
    startServing(3, Map.of());
    int split = cluster.getSource().getSplitCount();
    cluster.getSource().addSplit();
    cluster.getSource().stallSplit(split);
    driver.waitUntilServing(2);
    runForSeconds(3);

    driver.callLeader(leader -> leader.drainWorker("worker-0"));
    runForSeconds(1);

    assertThat(driver.getStatus().lagMs()).isGreaterThan(3000);
    cluster.getSource().resumeSplit(split);
    assertUnnoticed();
  }

  /** After an abandoned call, the task's barrier waits until the poll has been read again. */
  @Test
  void sendsBarrierThatWaitedForAnAbandonedSourceCall() {
    startServing(2, Map.of("checkpoint.interval", "60s", "source.max-held-size", "2MiB"));
    cluster.getSource().getOutage().activateFor(Duration.ofSeconds(1));
    SourceFunctionFaults faults = cluster.getProducer().getSourceFaults();
    String lastSplit =
        cluster
            .getMetadata()
            .getAttempt()
            .getAssignment()
            .getWorkers(0)
            .getSplitsList()
            .getLast()
            .getSplit();
    faults.setHangFilter(event -> event.split() == Integer.parseInt(lastSplit));
    faults.getHang().activateFor(Duration.ofSeconds(20));
    // The hang suspends this method too.
    events.schedule(Duration.ofSeconds(3), () -> cluster.startWorker(2));

    runForSeconds(30);

    assertThat(cluster.getMembers()).hasSize(3);
    assertUnnoticed();
  }

  @Test
  void movesTheResubmissionPositionWithTheFirstWorker() throws IOException {
    startServing(3, Map.of());
    ResubmissionPosition position =
        ResubmissionPosition.newBuilder().setSequence(5).setBlockIndex(2).build();
    Manifest.Builder manifest;
    try (PinnedCheckpoint pin = driver.callLeader(CoordinatorOperations::suspendJob)) {
      manifest =
          new ManifestStore(cluster.getStore())
              .readManifest(pin.checkpoint().getManifestName()).toBuilder();
    }
    manifest.getInputBuilder().setResubmission(position);
    driver.callLeader(leader -> leader.importCheckpoint(1, (_, _, _) -> manifest.build()));
    driver.waitUntilServing(getAssignmentCount());
    ResubmissionPosition expected = cluster.getMetadata().getInput().getResubmission();

    driver.callLeader(leader -> leader.drainWorker(cluster.getMembers().getFirst().getName()));
    driver.waitForCheckpoint();

    assertThat(expected).isNotEqualTo(ResubmissionPosition.getDefaultInstance());
    assertThat(cluster.getMetadata().getInput().getResubmission()).isEqualTo(expected);
  }

  @Test
  void keepsSplitsFromJoiningWorkerThatCannotReadThem() {
    startServing(2, Map.of());
    cluster.startWorker(2);
    runAtEvent("handoff_started", () -> getWorker(2).getSourceOutage().activateFor(PERMANENT));
    cluster.addEventListener(
        (_, type) -> {
          if (type.equals("handoff_switched")) {
            assertThat(cluster.getMetadata().getAttempt().getAssignment().getWorkersList())
                .filteredOn(share -> share.getWorker().getName().equals("worker-2"))
                .allMatch(share -> share.getSplitsCount() == 0);
          }
        });

    runForSeconds(60);

    assertUnnoticed();
  }

  /** The attempt's assignment is a difference from one that the log has replaced by then. */
  @Test
  void startsAttemptThatWasProposedJustBeforeTheSwitch() {
    startServing(4, Map.of());
    cluster
        .getConsensus()
        .delayCommands(MetadataCommand.BodyCase.SWITCH_OWNERSHIP, Duration.ofSeconds(2));
    cluster
        .getConsensus()
        .delayCommands(MetadataCommand.BodyCase.START_ATTEMPT, Duration.ofSeconds(3));
    CompletableFuture<Boolean> drain = getWorker(0).getController().requestDrain();
    runForSeconds(1);
    assertThat(cluster.getMetadata().getHandoff().getPhase())
        .isEqualTo(Handoff.Phase.PHASE_COMMITTED);

    getWorker(3).getProcess().killProcess();
    driver.waitUntil(() -> "the drain", drain::isDone);

    assertThat(getAttempt()).isEqualTo(2);
    assertThat(cluster.getMembers()).containsExactly(getWorker(1), getWorker(2));
    driver.verifyFinalState();
  }

  /** No timeout ends the barrier's alignment or its checkpoint (H3). */
  @Test
  void switchesAlthoughTheBarrierOutlastsTheCheckpointTimeout() {
    startServing(3, Map.of("checkpoint.timeout", "500ms"));
    runAtEvent(
        "handoff_committed",
        () ->
            cluster
                .getNetwork()
                .isolateHost("worker-1", "worker-2"::equals, Duration.ofMillis(1200)));
    List<Long> barrierDurationsMillis = new ArrayList<>();
    cluster.addCoordinatorEventListener(
        (type, _) -> {
          var checkpoint = MetadataQueries.getDurableCheckpoint(cluster.getMetadata());
          if (type.equals("checkpoint_completed")
              && checkpoint.getCheckpointId()
                  == cluster.getMetadata().getHandoff().getCheckpointId()) {
            barrierDurationsMillis.add(checkpoint.getDurationMillis());
          }
        });

    driver.callLeader(leader -> leader.drainWorker("worker-0"));

    assertThat(cluster.getEventCount("checkpoint_aborted")).isZero();
    assertThat(barrierDurationsMillis)
        .singleElement()
        .satisfies(millis -> assertThat(millis).isGreaterThan(1000));
    assertUnnoticed();
  }

  @Test
  void sendsTheBarrierAgainAfterTheLeaderIsLost() {
    startServing(3, Map.of());
    runAtEvent("handoff_committed", () -> cluster.getLeader().getProcess().loseMachine());

    CompletableFuture<Boolean> drain = getWorker(0).getController().requestDrain();
    driver.waitUntil(() -> "the drain", drain::isDone);

    assertThat(drain).isCompletedWithValue(true);
    assertUnnoticed();
  }

  /** Worker 1 sees the connection close while it still has the old channels (H4). */
  @Test
  void ignoresTheExitOfADrainedWorkerBeforeHearingThatTheHandoffHasEnded() {
    startServing(3, Map.of());
    runAtEvent(
        "handoff_completed",
        () ->
            cluster
                .getNetwork()
                .blockPaths(
                    (source, destination) ->
                        source.equals(cluster.getLeader().getProcess().getHost())
                            && destination.equals("worker-1"),
                    Duration.ofMillis(300)));

    CompletableFuture<Boolean> drain = getWorker(0).getController().requestDrain();
    driver.waitUntil(() -> "the drain", drain::isDone);
    getWorker(0).getProcess().killProcess();

    assertUnnoticed();
  }

  /** Without input, only the old owner can tell the new one the stages' clocks (K6). */
  @Test
  void keepsTheClocksWhenTheOnlyWorkerIsReplacedDuringASourceOutage() {
    startServing(1, Map.of());
    cluster.getSource().getOutage().activateFor(Duration.ofSeconds(40));
    cluster.startWorker(1);
    runForSeconds(1);

    driver.callLeader(leader -> leader.drainWorker("worker-0"));
    driver.waitForCheckpoint();

    assertThat(cluster.getSource().getOutage().isActive()).isTrue();
    assertUnnoticed();
  }

  /**
   * The new owner answers before the first stage of worker 1 has told it of its held events (Q3).
   */
  @Test
  void reportsTheLagOfHeldEventsInTheFirstAnswersOfAJoiningWorker() {
    startServing(2, Map.of("checkpoint.interval", "300ms"));
    InputProducer producer = cluster.getProducer();
    producer.getKeys().forEach(key -> producer.poisonKey(key, Duration.ofSeconds(8)));
    cluster.startWorker(2);
    runForSeconds(2);
    runAtEvent(
        "handoff_committed",
        () ->
            cluster
                .getNetwork()
                .isolateHost("worker-1", "worker-2"::equals, Duration.ofMillis(300)));

    driver.callLeader(leader -> leader.drainWorker("worker-0"));

    driver.verifyFinalState();
    assertNoRollback();
  }

  /** A new leader must renew its claim before it writes a manifest (C8). */
  @Test
  void takesNoCheckpointAtTheBarrierWithoutOwningTheStore() {
    startServing(3, Map.of());
    cluster.getStore().getOutage().activateFor(Duration.ofSeconds(20));
    cluster.getLeader().getProcess().killProcess();
    runForSeconds(5);
    long triggerCount = cluster.getEventCount("checkpoint_triggered");

    var _ = getWorker(0).getController().requestDrain();
    driver.waitUntilServing(2);

    assertThat(cluster.getEventCount("checkpoint_triggered")).isEqualTo(triggerCount);
    assertUnnoticed();
  }

  private void runAtEvent(String expectedType, Runnable action) {
    cluster.addEventListener(
        (_, type) -> {
          if (type.equals(expectedType) && cluster.getEventCount(type) == 1) {
            action.run();
          }
        });
  }

  private void startServing(int workerCount, Map<String, String> settings) {
    startCluster(workerCount, 1, settings);
    var _ = cluster.getClient().takeMaxLatency();
  }

  private void assertUnnoticed() {
    driver.verifyFinalState();
    assertNoRollback();
    assertThat(cluster.getClient().takeMaxLatency()).isLessThan(MAX_LATENCY);
  }
}
