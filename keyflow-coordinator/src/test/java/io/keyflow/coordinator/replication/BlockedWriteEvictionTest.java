package io.keyflow.coordinator.replication;

import static org.assertj.core.api.Assertions.assertThat;

import io.keyflow.protocol.control.WorkerStatistics;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class BlockedWriteEvictionTest {
  private final LeaderFixture leader = new LeaderFixture(3, Map.of());

  @Test
  void evictsAWorkerThatIsBlockedInAWriteAfterHalfOfTheTimeout() {
    reportStall(leader.workers.subList(0, 1), 2500, 2500);

    assertThat(leader.getMetadata().getAttempt().getNumber()).isEqualTo(2);
    assertThat(leader.listEvents("worker_unhealthy").toString()).contains("inside a write");
  }

  @Test
  void waitsForTheWholeTimeoutIfTheTaskOnlyLacksAProcessor() {
    reportStall(leader.workers.subList(0, 1), 4900, 0);

    assertThat(leader.getMetadata().getAttempt().getNumber()).isOne();
  }

  @Test
  void evictsNobodyIfMostWorkersAreBlocked() {
    reportStall(leader.workers.subList(0, 2), 2500, 2500);

    assertThat(leader.getMetadata().getAttempt().getNumber()).isOne();
  }

  private void reportStall(List<ScriptedWorker> workers, long taskMillis, long writeMillis) {
    leader.waitUntil(() -> leader.getDurableId() > 0);
    for (ScriptedWorker worker : workers) {
      worker.report.setStatistics(
          WorkerStatistics.newBuilder()
              .setSampleTimeNanos(leader.events.getNowNanos())
              .setTaskStallMillis(taskMillis)
              .setWriteStallMillis(writeMillis));
    }
    leader.events.runFor(Duration.ofMillis(900));
  }
}
