package io.keyflow.worker.control;

import static io.keyflow.worker.control.WorkerFixture.LEASE;
import static io.keyflow.worker.control.WorkerFixture.PEER_INCARNATION;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.keyflow.protocol.control.AttemptFailure;
import io.keyflow.protocol.control.ClusterState;
import io.keyflow.protocol.control.CoordinatorMessage;
import io.keyflow.protocol.control.DrainState;
import io.keyflow.protocol.control.HeartbeatReceipt;
import io.keyflow.protocol.control.Rejection;
import io.keyflow.protocol.control.WorkerMessage;
import io.keyflow.protocol.control.WorkerPhase;
import io.keyflow.protocol.id.AttemptId;
import io.keyflow.testsupport.runtime.ScriptedPeer.AcceptedConnection;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class WorkerMembershipTest {
  private final WorkerFixture worker = new WorkerFixture();

  @Test
  void keepsItsLeaseWhenTheLeaderIsPausedAndReplaced() {
    worker.startServing(1);

    for (int heartbeatIndex = 0; heartbeatIndex < 30; heartbeatIndex++) {
      worker.advanceTime(LEASE.renewalInterval());
      assertThat(worker.answersQuery(0)).isTrue();
      worker.sendGrant(1, WorkerFixture.createGrant(1, worker.getLastLeaseRequest()));
      worker.sendGrant(2, WorkerFixture.createGrant(2, worker.getLastLeaseRequest()));
    }
    worker.electLeader(1);

    assertThat(worker.answersQuery(0)).isTrue();
    assertThat(worker.dataflow.plans).hasSize(1);
  }

  @Test
  void ignoresCommandsOfALowerTerm() {
    worker.startServing(1);
    worker.electLeader(1);

    worker.getConnection(0).deliverMessage(worker.createPlan(2, 0).setTerm(1).build());

    assertThat(worker.answersQuery(0)).isTrue();
  }

  @Test
  void sendsEveryHeartbeatToEveryCoordinator() {
    worker.getConnection(2).takeSentMessages(WorkerMessage.parser());

    worker.advanceTime(LEASE.renewalInterval());

    assertThat(worker.getConnection(2).takeSentMessages(WorkerMessage.parser()))
        .extracting(WorkerMessage::getLeaseRequest)
        .containsExactly(worker.getLastLeaseRequest());
  }

  @Test
  void replacesOnlyTheConnectionOfTheCoordinatorThatIsSilent() {
    AcceptedConnection respondingConnection = worker.getConnection(1);
    AcceptedConnection silentConnection = worker.getConnection(2);

    for (int heartbeatIndex = 0; heartbeatIndex < 60; heartbeatIndex++) {
      worker.advanceTime(LEASE.renewalInterval());
      worker.sendClusterState(ClusterState.newBuilder());
      respondingConnection.deliverMessage(
          CoordinatorMessage.newBuilder()
              .setHeartbeatReceipt(HeartbeatReceipt.getDefaultInstance())
              .build());
    }

    assertThat(respondingConnection.isClosed()).isFalse();
    assertThat(silentConnection.isClosed()).isTrue();
  }

  @Test
  void replacesSilentConnectionsAndNamesItsCluster() {
    AcceptedConnection silentConnection = worker.getConnection(0);

    worker.advanceTime(LEASE.getContactTimeout().plusSeconds(1));

    assertThat(silentConnection.isClosed()).isTrue();
    assertThat(
            worker
                .getConnection(0)
                .takeSentMessages(WorkerMessage.parser())
                .getFirst()
                .getHello()
                .getClusterId())
        .isEqualTo("cluster");
  }

  @Test
  void reconnectsWhenAPlanIsRelativeToAnUnknownAttempt() {
    CoordinatorMessage.Builder message = worker.createPlan(5, 0, 0);
    message.getAttemptPlanBuilder().getAssignmentBuilder().setBaseEpoch(4);

    worker.sendFromLeader(message);

    assertThat(worker.dataflow.plans).isEmpty();
    assertThat(worker.getConnection(0).isClosed()).isTrue();
  }

  @Test
  void standsByAfterAnEvictionAndServesALaterAttempt() {
    worker.startServing(1);

    worker.sendFromLeader(worker.createPlan(2, 0));
    assertThat(worker.answersQuery(0)).isFalse();
    assertThat(worker.getLastReport().getAttempt()).isEqualTo(2);
    assertThat(worker.getLastReport().getPhase()).isEqualTo(WorkerPhase.WORKER_PHASE_STANDBY);

    worker.startServing(3);
    assertThat(worker.answersQuery(0)).isTrue();
  }

  /** L3. */
  @Test
  void reportsADeathOnlyWithProofAndUntilTheNextActivation() {
    worker.startServing(1);
    worker
        .getListener()
        .onFailure(
            new AttemptId(1),
            AttemptFailure.newBuilder()
                .setKind(AttemptFailure.Kind.KIND_CHANNEL)
                .setPeerIncarnation(PEER_INCARNATION)
                .build());
    assertThat(worker.getLastReport().getDeadIncarnationsList()).isEmpty();

    worker.deadIncarnations.add(PEER_INCARNATION);
    worker.advanceTime(Duration.ofMillis(250));
    assertThat(worker.getLastReport().getDeadIncarnationsList()).containsExactly(PEER_INCARNATION);

    worker.sendFromLeader(worker.createPlan(2, 0));
    assertThat(worker.getLastReport().getDeadIncarnationsList()).containsExactly(PEER_INCARNATION);

    worker.grantLease(worker.getLastLeaseRequest());
    worker.advanceTime(LEASE.renewalInterval());
    assertThat(worker.getLastReport().getDeadIncarnationsList()).isEmpty();
  }

  @Test
  void servesDuringADrainAndReportsItsCompletion() {
    worker.startServing(1);

    CompletableFuture<Boolean> drained = worker.controller.requestDrain();
    assertThat(worker.getLastReport().getDrainRequested()).isTrue();
    worker.sendClusterState(
        ClusterState.newBuilder().setAttempt(1).setDrainState(DrainState.DRAIN_STATE_IN_PROGRESS));
    assertThat(drained).isNotDone();
    assertThat(worker.answersQuery(0)).isTrue();

    worker.sendFromLeader(worker.createPlan(2, 0));
    worker.sendClusterState(
        ClusterState.newBuilder().setAttempt(2).setDrainState(DrainState.DRAIN_STATE_COMPLETED));
    assertThat(drained).isCompletedWithValue(true);
  }

  @Test
  void drainTimesOutOnlyWithoutProgress() {
    worker.startServing(1);
    Duration step = Duration.ofMillis(100);
    CompletableFuture<Boolean> drained = worker.controller.requestDrain(step.multipliedBy(10));
    ClusterState.Builder state =
        ClusterState.newBuilder().setAttempt(1).setDrainState(DrainState.DRAIN_STATE_IN_PROGRESS);

    for (int stepIndex = 1; stepIndex < 60; stepIndex++) {
      if (stepIndex < 40) {
        assertThat(drained).as("in step %d", stepIndex).isNotDone();
      }
      worker.sendClusterState(state.setDrainProgress(Math.min(stepIndex, 30)));
      worker.advanceTime(step);
    }

    assertThat(drained).isCompletedWithValue(false);
  }

  @Test
  void abandonsADrainWithoutALeaderOnlyAtItsTimeout() {
    worker.startServing(1);
    CompletableFuture<Boolean> drained = worker.controller.requestDrain(Duration.ofSeconds(25));

    worker.advanceTime(Duration.ofSeconds(24));
    assertThat(drained).isNotDone();

    worker.advanceTime(Duration.ofSeconds(2));
    assertThat(drained).isCompletedWithValue(false);
  }

  @Test
  void abandonsADrainWithoutALeaderAtOnceIfItOwnsNothing() {
    CompletableFuture<Boolean> drained = worker.controller.requestDrain();

    worker.advanceTime(LEASE.getContactTimeout().plusSeconds(1));

    assertThat(drained).isCompletedWithValue(false);
  }

  @Test
  void terminatesWithTheMessageOfARejection() {
    worker.sendFromLeader(
        CoordinatorMessage.newBuilder()
            .setRejection(Rejection.newBuilder().setMessage("wrong job")));

    assertThatThrownBy(() -> worker.controller.getTermination().getNow(null))
        .hasRootCauseMessage("wrong job");
  }
}
