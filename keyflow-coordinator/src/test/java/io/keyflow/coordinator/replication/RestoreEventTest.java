package io.keyflow.coordinator.replication;

import static org.assertj.core.api.Assertions.assertThat;

import io.keyflow.protocol.manifest.Manifest;
import java.time.Duration;
import java.util.Map;
import org.junit.jupiter.api.Test;

class RestoreEventTest {
  private static final long IMPORTED_ID = 1000;

  @Test
  void recordsARestoreWhoseLeaderWasLostAtItsCommit() {
    var leader = new LeaderFixture(2, Map.of());
    leader.waitUntil(() -> leader.getReplicatedId() > 2);
    Manifest restored = Manifest.newBuilder().setJob(leader.getMetadata().getJob()).build();
    var _ = leader.coordinator.importCheckpoint(IMPORTED_ID, (_, _, _) -> restored);
    leader.waitUntil(() -> leader.getDurableId() == IMPORTED_ID);

    leader.changeLeader();
    leader.waitUntil(() -> leader.getDurableId() > IMPORTED_ID);
    leader.changeLeader();
    leader.events.runFor(Duration.ofSeconds(1));

    assertThat(leader.listEvents("state_restored")).hasSize(1);
    assertThat(leader.listEvents("state_restored").getFirst().get("checkpoint_id"))
        .isEqualTo(IMPORTED_ID);
  }
}
