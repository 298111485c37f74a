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

  private static List<BackupPlan> listPlans(ScriptedWorker worker) {
    return worker.listReceived(
        CoordinatorMessage::hasBackupPlan, CoordinatorMessage::getBackupPlan);
  }
}
