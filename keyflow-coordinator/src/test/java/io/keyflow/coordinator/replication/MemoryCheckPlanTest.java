package io.keyflow.coordinator.replication;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** L9. */
class MemoryCheckPlanTest {
  @ParameterizedTest
  @CsvSource({"75, false", "136, true"})
  void delaysNewInputOnlyIfTheStateIsNearTheCapacity(long keyGroupMib, boolean isCheckExpected) {
    var leader = new LeaderFixture(2, Map.of());
    leader.workers.forEach(member -> member.keyGroupBytes = keyGroupMib << 20);
    ScriptedWorker worker = leader.workers.getFirst();
    leader.waitUntil(() -> leader.getDurableId() > 0);

    worker.report.getFailureBuilder().setMessage("A connection was reset");
    leader.waitUntil(() -> worker.getLatestPlan().getAttempt() == 2);

    assertThat(worker.getLatestPlan().getInput().getAwaitsMemoryCheck()).isEqualTo(isCheckExpected);
  }

  @ParameterizedTest
  @CsvSource({"136, 136", "1, 136", "136, 1"})
  void delaysNewInputIfOneMemberIsFull(long savedKeyGroupMib, long reportedKeyGroupMib) {
    var leader = new LeaderFixture(2, Map.of());
    leader.workers.forEach(member -> member.keyGroupBytes = 1 << 20);
    ScriptedWorker worker = leader.workers.getFirst();
    // An earlier change would start a rebalancing.
    leader.waitUntil(() -> !leader.listEvents("checkpoint_triggered").isEmpty());
    worker.keyGroupBytes = savedKeyGroupMib << 20;
    leader.waitUntil(() -> leader.getDurableId() > 0);

    worker.keyGroupBytes = reportedKeyGroupMib << 20;
    worker.report.getFailureBuilder().setMessage("A connection was reset");
    leader.waitUntil(() -> worker.getLatestPlan().getAttempt() == 2);

    assertThat(worker.getLatestPlan().getInput().getAwaitsMemoryCheck()).isTrue();
  }
}
