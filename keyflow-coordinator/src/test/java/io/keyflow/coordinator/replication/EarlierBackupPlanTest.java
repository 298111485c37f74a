package io.keyflow.coordinator.replication;

import static org.assertj.core.api.Assertions.assertThat;

import io.keyflow.protocol.assignment.KeyGroupSets;
import io.keyflow.protocol.control.BackupPlan;
import io.keyflow.protocol.control.BackupTarget;
import io.keyflow.protocol.control.CoordinatorMessage;
import java.time.Duration;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class EarlierBackupPlanTest {
  /** M7. The previous leader has dropped a holder that the latest checkpoint still lists. */
  @Test
  void newLeaderKeepsTheHolderToWhichItsPredecessorHasMovedTheBackups() {
    var leader = new LeaderFixture(3, Map.of());
    leader.waitUntil(() -> leader.getStatus().unprotectedKeyGroupCount() == 0);
    ScriptedWorker worker = leader.workers.getFirst();
    assertThat(worker.getTargets()).hasSize(2);
    var keyGroups = new BitSet();
    worker.getTargets().forEach(target -> keyGroups.or(KeyGroupSets.decode(target.getKeyGroups())));
    BackupTarget soleHolder =
        worker.getTargets().getFirst().toBuilder()
            .setKeyGroups(KeyGroupSets.encode(keyGroups))
            .setHoldsOutput(true)
            .build();
    worker.report.setEarlierBackupPlan(
        listPlans(worker).getLast().toBuilder().clearTargets().addTargets(soleHolder));
    leader.events.runFor(Duration.ofMillis(100));
    int planCount = listPlans(worker).size();

    leader.changeLeader();
    leader.waitUntil(() -> listPlans(worker).size() > planCount);

    assertThat(listPlans(worker).get(planCount).getTargetsList()).contains(soleHolder);
  }

  /** M7. No checkpoint lists the leaving holder yet when the handoff's backups are placed. */
  @Test
  void drainWaitsForTheReplacementOfAHolderThatIsSeededDuringThePreparation() {
    var leader = new LeaderFixture(3, Map.of());
    ScriptedWorker owner = leader.workers.getFirst();
    ScriptedWorker remaining = leader.workers.get(1);
    ScriptedWorker leaving = leader.workers.getLast();
    owner.hasSeededBackups = false;
    leader.events.runFor(Duration.ofSeconds(1));
    assertThat(owner.getTargets()).hasSize(2);
    int planCount = listPlans(owner).size();

    leaving.report.setDrainRequested(true);
    owner.fixedBackups = owner.getTargets();
    leader.waitUntil(
        () -> leader.getMetadata().hasHandoff() && listPlans(owner).size() > planCount);
    owner.hasSeededBackups = true;
    leader.events.runFor(Duration.ofSeconds(3));

    assertThat(leader.listEvents("handoff_committed")).isEmpty();
    owner.fixedBackups = null;
    leader.events.runFor(Duration.ofSeconds(1));
    assertThat(leader.listEvents("handoff_committed")).hasSize(1);
    assertThat(owner.getTargets())
        .extracting(BackupTarget::getHolder)
        .containsExactly(remaining.descriptor);
  }

  private static List<BackupPlan> listPlans(ScriptedWorker worker) {
    return worker.listReceived(
        CoordinatorMessage::hasBackupPlan, CoordinatorMessage::getBackupPlan);
  }
}
