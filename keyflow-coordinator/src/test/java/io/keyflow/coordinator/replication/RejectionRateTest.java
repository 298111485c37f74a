package io.keyflow.coordinator.replication;

import static org.assertj.core.api.Assertions.assertThat;

import io.keyflow.protocol.control.WorkerStatistics;
import java.time.Duration;
import java.util.Map;
import org.junit.jupiter.api.Test;

class RejectionRateTest {
  private final LeaderFixture leader = new LeaderFixture(1, Map.of());

  @Test
  void countsARecordOnceThatIsReadInOneSampleAndRejectedInTheNext() {
    leader.waitUntil(() -> leader.getDurableId() > 0);
    reportCounts(0, 0);
    reportCounts(100, 72);
    reportCounts(100, 100);

    assertThat(leader.getStatus().waitReasons().toString())
        .contains("rejected 100 of its latest 100 input records");
  }

  private void reportCounts(long readCount, long rejectedCount) {
    leader
        .workers
        .getFirst()
        .report
        .setStatistics(
            WorkerStatistics.newBuilder()
                .setSampleTimeNanos(leader.events.getNowNanos())
                .setSourceRecordCount(readCount)
                .setRejectedRecordCount(rejectedCount));
    leader.events.runFor(Duration.ofSeconds(2));
  }
}
