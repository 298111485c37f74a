package io.keyflow.coordinator.replication;

import static org.assertj.core.api.Assertions.assertThat;

import io.keyflow.protocol.manifest.SplitPosition;
import java.time.Duration;
import java.util.Map;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Moving a position restarts the job from the store, which must therefore have that position. */
class SplitRenameTest {
  private final LeaderFixture leader = new LeaderFixture(2, Map.of("checkpoint.interval", "20s"));

  @Test
  void savesAPositionBeforeItMoves() {
    leader.waitUntil(() -> leader.getReplicatedId() > leader.getDurableId() + 1);
    long readOffset = leader.getReplicatedId();

    leader.source.renameSplits();

    leader.waitUntil(() -> findMovedPosition().isPresent());
    assertThat(findMovedPosition().orElseThrow().getNextOffset())
        .isGreaterThanOrEqualTo(readOffset);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 30})
  void keepsTheAttemptUntilACheckpointAfterAStoreOutage(int renameDelaySeconds) {
    long attempt = leader.getMetadata().getAttempt().getNumber();
    leader.workers.forEach(worker -> worker.maxSplitOffset = 0);
    leader.store.getOutage().activate();
    leader.events.runFor(Duration.ofSeconds(renameDelaySeconds));

    leader.source.renameSplits();
    leader.events.runFor(Duration.ofSeconds(25));

    assertThat(leader.getMetadata().getAttempt().getNumber())
        .as("attempt in the outage")
        .isEqualTo(attempt);
    long durableId = leader.getDurableId();
    leader.store.getOutage().deactivate();
    leader.waitUntil(() -> leader.getMetadata().getAttempt().getNumber() > attempt);
    assertThat(leader.getDurableId()).as("restored checkpoint").isGreaterThan(durableId);
    leader.waitUntil(() -> findMovedPosition().isPresent());
  }

  private Optional<SplitPosition> findMovedPosition() {
    return leader.getMetadata().getInput().getSplitsList().stream()
        .filter(position -> position.getId().getSplit().equals("+0"))
        .findFirst();
  }
}
