package io.keyflow.worker.control;

import static io.keyflow.worker.control.WorkerFixture.LEASE;
import static io.keyflow.worker.control.WorkerFixture.createGrant;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.keyflow.operators.view.ViewReader;
import io.keyflow.protocol.control.AttemptFailure;
import io.keyflow.protocol.control.LeaseGrant;
import io.keyflow.protocol.control.LeaseRequest;
import io.keyflow.protocol.control.WorkerMessage;
import io.keyflow.protocol.control.WorkerPhase;
import io.keyflow.protocol.id.AttemptId;
import io.keyflow.query.backend.BackendReader;
import io.keyflow.query.backend.BackendReader.KeyWait;
import io.keyflow.query.backend.QueryBackend;
import io.keyflow.query.backend.ReadRefusedException;
import io.keyflow.worker.task.WorkerJob;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class QueryFencingTest {
  private final WorkerFixture worker = new WorkerFixture();

  @Test
  void queriesWaitUntilARecoveryFromBackupsHasItsStateAndItsLease() {
    BackendReader reader = startRecoveryFromBackups();
    assertThat(reader.isArriving(0)).isTrue();
    assertThat(reader.isArriving(1)).as("another worker's key group").isFalse();

    worker.finishCatchUp(2);
    assertThat(reader.isArriving(0)).isTrue();

    worker.grantLease(worker.getLastLeaseRequest());
    assertThat(reader.isArriving(0)).isFalse();
    assertThat(worker.answersQuery(0)).isTrue();
  }

  /** J1. The index may name another view in the new job. */
  @Test
  void refusesAReadWhoseViewIndexBelongsToADeposedJob() {
    worker.startServing(1);
    QueryBackend backend = worker.controller.getQueryBackend();
    BackendReader reader = backend.createReader();
    reader.selectViews(backend.getViewNames());
    assertThat(reader.read(0, 0, new byte[1], 1, worker.readResult)).isTrue();

    worker.getListener().onJobChanged(worker.dataflow);

    assertThat(reader.read(0, 0, new byte[1], 1, worker.readResult)).isFalse();
    reader.selectViews(backend.getViewNames());
    assertThat(reader.read(0, 0, new byte[1], 1, worker.readResult)).isTrue();
  }

  /** J1. A view of an unloaded job cannot load further classes. */
  @Test
  void reportsNoFailureOfAViewWhoseJobIsDeposedDuringTheRead() {
    worker.startServing(1);
    worker.dataflow.duringRead =
        () -> {
          worker.getListener().onJobChanged(worker.dataflow);
          throw new NoClassDefFoundError();
        };

    assertThat(worker.answersQuery(0)).isFalse();
  }

  @Test
  void refusesNoQueryBetweenItsLastAnswerAndTheWaitOfARecoveryFromBackups() {
    worker.startServing(1);
    QueryBackend backend = worker.controller.getQueryBackend();
    BackendReader reader = backend.createReader();
    List<Boolean> answersOrWaits = new ArrayList<>();
    worker.statusListener = () -> answersOrWaits.add(backend.isReady() || reader.isArriving(0));
    var plan = worker.createPlan(2, 0, 0);
    plan.getAttemptPlanBuilder().getReplicatedRestoreBuilder().setCheckpointId(1);

    worker.sendFromLeader(plan);

    assertThat(answersOrWaits).isNotEmpty().doesNotContain(false);
  }

  /** A thread that a query thread starts inherits its context class loader. */
  @Test
  void hasTheJobsContextClassLoaderOnlyInsideAView() {
    ClassLoader nodeLoader = Thread.currentThread().getContextClassLoader();
    ClassLoader jobLoader = new ClassLoader() {};
    worker.dataflow.code =
        new WorkerJob(
            worker.dataflow.code.graph(), "fingerprint", Map.of(), Map.of(), jobLoader, () -> {});
    List<ClassLoader> viewLoaders = new ArrayList<>();
    worker.dataflow.duringRead =
        () -> viewLoaders.add(Thread.currentThread().getContextClassLoader());
    worker.startServing(1);

    assertThat(worker.answersQuery(0)).isTrue();

    assertThat(viewLoaders).containsOnly(jobLoader);
    assertThat(Thread.currentThread().getContextClassLoader()).isSameAs(nodeLoader);
  }

  @Test
  void refusesTheWaitingQueriesOfASlowRecovery() {
    BackendReader reader = startRecoveryFromBackups();
    int statusChangeCount = worker.statusChangeCount;

    worker.advanceTime(Duration.ofMillis(301));

    assertThat(worker.statusChangeCount).isGreaterThan(statusChangeCount);
    assertThat(reader.isArriving(0)).isFalse();
    assertThat(worker.answersQuery(0)).isFalse();
  }

  /** R4. */
  @Test
  void answersAnUnchangedKeyWithItsLeaseAndItsEarlierLag() {
    BackendReader reader = startRecoveryFromBackups();
    setUnchangedLag(Duration.ofMillis(400));
    worker.dataflow.hasRolledBack = true;
    assertThat(getKeyWait(reader)).as("without a lease").isEqualTo(KeyWait.KEY_GROUP);
    assertThat(worker.answersQuery(0)).isFalse();
    int statusChangeCount = worker.statusChangeCount;

    worker.grantLease(worker.getLastLeaseRequest());

    assertThat(worker.statusChangeCount).isGreaterThan(statusChangeCount);
    assertThat(getKeyWait(reader)).isEqualTo(KeyWait.NONE);
    assertThat(worker.answersQuery(0)).isTrue();
    assertThat(worker.readResult.getAttempt()).isEqualTo(2);
    assertThat(worker.readResult.getLagMillis()).isEqualTo(400);
    assertThat(worker.controller.getQueryBackend().isReady()).isFalse();
  }

  /** R4. */
  @Test
  void answersNoKeyEarlyBeforeItsRollbackOrIfItIsChangedOrStale() {
    BackendReader reader = startRecoveryFromBackups();
    worker.grantLease(worker.getLastLeaseRequest());
    setUnchangedLag(Duration.ofMillis(999));
    assertThat(getKeyWait(reader)).isEqualTo(KeyWait.KEY_GROUP);
    assertThat(worker.answersQuery(0)).isFalse();

    worker.dataflow.hasRolledBack = true;
    assertThat(worker.answersQuery(0)).isTrue();
    worker.dataflow.isKeyRolledBack = true;
    assertThat(getKeyWait(reader)).isEqualTo(KeyWait.REPLAY);
    assertThat(worker.answersQuery(0)).isFalse();

    worker.dataflow.isKeyRolledBack = false;
    setUnchangedLag(Duration.ofSeconds(1));
    assertThat(worker.answersQuery(0)).isFalse();
  }

  /** R2 and R4. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void answersNoKeyEarlyInAFallbackOrBeforeItsCatchUpOffsets(boolean isFromBackups) {
    worker.startServing(1);
    var plan = worker.createPlan(2, 0, 0);
    if (isFromBackups) {
      plan.getAttemptPlanBuilder()
          .setHasCatchUpOffsets(true)
          .getReplicatedRestoreBuilder()
          .setCheckpointId(1);
    }
    worker.sendFromLeader(plan);
    worker.grantLease(worker.getLastLeaseRequest());
    worker.dataflow.hasRolledBack = true;
    setUnchangedLag(Duration.ZERO);

    assertThat(worker.answersQuery(0)).isFalse();
  }

  /** R4. */
  @Test
  void answersChangedKeysOnlyAfterTheirDueTimers() {
    worker.dataflow.isReplayed = false;
    worker.startServing(1);
    assertThat(worker.answersQuery(0)).isFalse();

    worker.dataflow.isReplayed = true;
    worker.getListener().onLagDropped(new AttemptId(1));

    assertThat(worker.answersQuery(0)).isTrue();
  }

  @Test
  void answersAsSoonAsTheLagDrops() {
    worker.dataflow.lagMillis = 1200;
    worker.startServing(1);
    assertThat(worker.answersQuery(0)).isFalse();

    worker.dataflow.lagMillis = 50;
    worker.getListener().onLagDropped(new AttemptId(1));

    assertThat(worker.answersQuery(0)).isTrue();
  }

  @Test
  void answersOnlyForOwnedKeyGroupsWithTheAttemptAndTheJobLag() {
    worker.startServing(3);
    worker.dataflow.readUpToNanos = worker.environment.getClock().getElapsedNanos() - 40_000_000;

    assertThat(worker.answersQuery(1)).isFalse();
    assertThat(worker.answersQuery(0)).isTrue();
    assertThat(worker.readResult.getAttempt()).isEqualTo(3);
    assertThat(worker.readResult.getLagMillis()).isEqualTo(40);
  }

  /** L1. */
  @Test
  void countsTheLeaseFromTheRequest() {
    worker.sendFromLeader(worker.createPlan(1, 0, 0));
    worker.finishCatchUp(1);
    LeaseRequest request = worker.getLastLeaseRequest();

    worker.events.skipTime(LEASE.timeout().minusNanos(1));
    worker.grantLease(request);
    assertThat(worker.answersQuery(0)).isTrue();

    worker.events.skipTime(Duration.ofNanos(1));
    assertThat(worker.answersQuery(0)).isFalse();
  }

  /** L1. */
  @Test
  void holdsTheLeaseOnlyWhileTheGrantsOfAMajorityLast() {
    worker.sendFromLeader(worker.createPlan(1, 0, 0));
    worker.finishCatchUp(1);
    worker.sendGrant(0, createGrant(0, worker.getLastLeaseRequest()));
    assertThat(worker.answersQuery(0)).isFalse();

    worker.advanceTime(LEASE.renewalInterval());
    worker.sendGrant(2, createGrant(2, worker.getLastLeaseRequest()));
    assertThat(worker.answersQuery(0)).isTrue();
    assertThat(worker.getLastReport().getLeaseHeld()).isTrue();

    worker.events.skipTime(LEASE.timeout().minus(LEASE.renewalInterval()));
    assertThat(worker.answersQuery(0)).isFalse();
  }

  /** L1. */
  @Test
  void countsACoordinatorWithTwoAddressesOnce() {
    worker.sendFromLeader(worker.createPlan(1, 0, 0));
    worker.finishCatchUp(1);

    worker.sendGrant(0, createGrant(0, worker.getLastLeaseRequest()));
    worker.sendGrant(1, createGrant(0, worker.getLastLeaseRequest()));

    assertThat(worker.answersQuery(0)).isFalse();
  }

  /** L1. */
  @Test
  void needsOnlyTheGrantOfASoleCoordinator() {
    worker.sendFromLeader(worker.createPlan(1, 0, 0));
    worker.finishCatchUp(1);

    worker.sendGrant(
        0,
        createGrant(0, worker.getLastLeaseRequest())
            .clearVoterNames()
            .addVoterNames("coordinator-0"));

    assertThat(worker.answersQuery(0)).isTrue();
  }

  /** L1. */
  @Test
  void doesNotCombineTheGrantsOfTwoAttempts() {
    worker.startServing(1);
    worker.sendFromLeader(worker.createPlan(2, 0, 0));
    worker.finishCatchUp(2);

    worker.sendGrant(2, createGrant(2, worker.getLastLeaseRequest()));

    assertThat(worker.answersQuery(0)).isFalse();
  }

  /** S1. */
  @Test
  void ignoresGrantsThatNameAnotherIncarnationOrAttempt() {
    worker.sendFromLeader(worker.createPlan(2, 0, 0));
    worker.finishCatchUp(2);
    LeaseGrant grant =
        createGrant(0, worker.getLastLeaseRequest())
            .clearVoterNames()
            .addVoterNames("coordinator-0")
            .build();

    worker.sendGrant(0, grant.toBuilder().setIncarnation(WorkerFixture.PEER_INCARNATION));
    worker.sendGrant(0, grant.toBuilder().setAttempt(1));
    assertThat(worker.answersQuery(0)).isFalse();

    worker.sendGrant(0, grant.toBuilder());
    assertThat(worker.answersQuery(0)).isTrue();
  }

  /** L2 and L3. */
  @Test
  void ignoresGrantsForRequestsOfAReleasedAttempt() {
    worker.startServing(1);
    LeaseRequest oldRequest = worker.getLastLeaseRequest();
    worker.sendFromLeader(worker.createPlan(2, 0, 0));
    worker.finishCatchUp(2);

    worker.grantLease(oldRequest);
    worker.grantLease(oldRequest.toBuilder().setAttempt(2).build());

    assertThat(worker.answersQuery(0)).isFalse();
  }

  /** L4. */
  @Test
  void refusesWhenTheLeaseExpiresDuringTheRead() {
    worker.startServing(1);
    worker.dataflow.duringRead = () -> worker.events.skipTime(LEASE.timeout());

    assertThat(worker.answersQuery(0)).isFalse();
  }

  /** L4. */
  @Test
  void refusesWhenAWholeRecoveryHappensDuringTheRead() {
    worker.startServing(1);
    worker.dataflow.duringRead = () -> worker.startServing(2);

    assertThat(worker.answersQuery(0)).isFalse();
    assertThat(worker.controller.getQueryBackend().isReady()).isTrue();
  }

  /** L4 and K2. */
  @Test
  void stopsServingBeforeTheOnlyRollbackOfAnAttempt() {
    worker.startServing(1);
    List<Boolean> answersDuringRollback = new ArrayList<>();
    worker.dataflow.duringRollback = () -> answersDuringRollback.add(worker.answersQuery(0));

    worker.sendFromLeader(worker.createPlan(2, 0, 0));
    worker.sendFromLeader(worker.createPlan(2, 0, 0));

    assertThat(answersDuringRollback).containsExactly(false);
  }

  /** L2. */
  @Test
  void releasesItsLeaseToFollowersBeforeItRollsBack() {
    worker.startServing(1);
    worker.getConnection(2).takeSentMessages(WorkerMessage.parser());
    List<WorkerMessage> messagesBeforeRollback = new ArrayList<>();
    worker.dataflow.duringRollback =
        () -> {
          worker.events.runDueEvents();
          messagesBeforeRollback.addAll(
              worker.getConnection(2).takeSentMessages(WorkerMessage.parser()));
        };

    worker.sendFromLeader(worker.createPlan(2, 0, 0));

    assertThat(messagesBeforeRollback)
        .extracting(message -> message.getLeaseRequest().getAttempt())
        .containsExactly(2L);
  }

  /** L6. */
  @Test
  void renewsAnExpiredLeaseAndNotifiesWaitingClients() {
    worker.startServing(1);
    worker.events.skipTime(LEASE.timeout());
    assertThat(worker.answersQuery(0)).isFalse();
    worker.statusChangeCount = 0;

    worker.grantLease(worker.getLastLeaseRequest());

    assertThat(worker.answersQuery(0)).isTrue();
    assertThat(worker.statusChangeCount).isPositive();
  }

  @Test
  void reportsTheWholeLapseDespiteAGrantThatArrivesAfterItsEnd() {
    worker.startServing(1);
    worker.advanceTime(Duration.ofMillis(200));
    LeaseRequest delayedRequest = worker.getLastLeaseRequest();
    worker.advanceTime(Duration.ofMillis(400));

    worker.grantLease(delayedRequest);
    worker.grantLease(worker.getLastLeaseRequest());

    assertThat(worker.latestEventsByType.get("lease_lapsed").get("duration_ms")).isEqualTo(250L);
  }

  /** R2. */
  @Test
  void refusesUntilCaughtUpDespiteALease() {
    worker.sendFromLeader(worker.createPlan(1, 0, 0));
    worker.getListener().onRestored(new AttemptId(1));
    worker.grantLease(worker.getLastLeaseRequest());
    assertThat(worker.answersQuery(0)).isFalse();

    worker.getListener().onCaughtUp(new AttemptId(1));

    assertThat(worker.answersQuery(0)).isTrue();
    assertThat(worker.getLastReport().getPhase()).isEqualTo(WorkerPhase.WORKER_PHASE_CAUGHT_UP);
  }

  /** Q1. */
  @Test
  void reportsAnAbsentKeyOnlyFromAKeyGroupThatItHolds() {
    worker.startServing(1);

    worker.dataflow.readResult = ViewReader.Result.NOT_OWNED;
    assertThat(worker.answersQuery(0)).isFalse();

    worker.dataflow.readResult = ViewReader.Result.ABSENT;
    assertThat(worker.answersQuery(0)).isTrue();
    assertThat(worker.readResult.isPresent()).isFalse();
  }

  /** A client would take any other refusal for one of the whole worker. */
  @Test
  void refusesOnlyTheReadThatAwaitsATable() {
    worker.startServing(1);
    worker.dataflow.readResult = ViewReader.Result.AWAITS_TABLE;

    assertThatThrownBy(() -> worker.answersQuery(0))
        .isInstanceOf(ReadRefusedException.class)
        .hasMessageContaining("reference table");
  }

  @Test
  void refusesAfterAFailureOfUserCode() {
    worker.startServing(1);

    worker
        .getListener()
        .onFailure(
            new AttemptId(1),
            AttemptFailure.newBuilder()
                .setKind(AttemptFailure.Kind.KIND_USER_CODE)
                .setMessage("cause")
                .build());

    assertThat(worker.answersQuery(0)).isFalse();
    assertThat(worker.getLastReport().getFailure().getMessage()).isEqualTo("cause");
  }

  @Test
  void neverAnswersAfterTermination() {
    worker.startServing(1);

    worker.controller.requestStop();
    worker.runAllTasks();
    worker.startServing(2);

    assertThat(worker.controller.getTermination()).isCompleted();
    assertThat(worker.answersQuery(0)).isFalse();
  }

  private void setUnchangedLag(Duration lag) {
    worker.dataflow.readUpToNanos = Long.MIN_VALUE;
    worker.dataflow.unchangedReadUpToNanos =
        worker.environment.getClock().getElapsedNanos() - lag.toNanos();
  }

  private static KeyWait getKeyWait(BackendReader reader) {
    return reader.getKeyWait(0, 0, new byte[1], 1);
  }

  private BackendReader startRecoveryFromBackups() {
    worker.startServing(1);
    var plan = worker.createPlan(2, 0, 0);
    plan.getAttemptPlanBuilder().getReplicatedRestoreBuilder().setCheckpointId(1);
    worker.sendFromLeader(plan);
    return worker.controller.getQueryBackend().createReader();
  }
}
