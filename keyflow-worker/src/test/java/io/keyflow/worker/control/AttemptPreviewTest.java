package io.keyflow.worker.control;

import static org.assertj.core.api.Assertions.assertThat;

import io.keyflow.protocol.control.AttemptPreview;
import io.keyflow.protocol.control.CoordinatorMessage;
import io.keyflow.routing.LocationTable;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class AttemptPreviewTest {
  private static final long PREVIEW_ID = 7;

  private final WorkerFixture worker = new WorkerFixture();
  private final CoordinatorMessage.Builder plan = worker.createPlan(2, 0, 0, 1);

  @BeforeEach
  void previewTheGainOfKeyGroup1() {
    worker.startServing(1);
    worker.sendFromLeader(
        CoordinatorMessage.newBuilder()
            .setAttemptPreview(
                AttemptPreview.newBuilder()
                    .setId(PREVIEW_ID)
                    .setEpoch(2)
                    .setAssignment(plan.getAttemptPlan().getAssignment())));
    plan.getAttemptPlanBuilder().clearAssignment().setPreviewId(PREVIEW_ID);
  }

  @Test
  void aPreviewChangesNothingThatClientsSee() {
    assertThat(worker.answersQuery(0)).isTrue();
    assertThat(worker.answersQuery(1)).isFalse();
    assertThat(getTable().getEpoch()).isEqualTo(1);
  }

  @Test
  void aPlanTakesItsAssignmentFromThePreview() {
    worker.sendFromLeader(plan);

    assertThat(worker.answersQuery(0)).isFalse();
    assertThat(getTable().getEpoch()).isEqualTo(2);
    assertThat(getTable().getOwner(1).name()).isEqualTo("worker-" + WorkerFixture.INCARNATION);
  }

  @Test
  void ignoresAPlanThatRefersToAnotherPreview() {
    plan.getAttemptPlanBuilder().setPreviewId(PREVIEW_ID + 1);
    worker.sendFromLeader(plan);

    assertThat(worker.dataflow.plans).hasSize(1);
  }

  private LocationTable getTable() {
    return worker.controller.getQueryBackend().getLocationTable();
  }
}
