package io.keyflow.worker.dataflow;

import static io.keyflow.worker.dataflow.CountingJob.appendEvents;
import static io.keyflow.worker.dataflow.CountingJob.countEvents;
import static io.keyflow.worker.dataflow.CountingJob.readEvents;
import static org.assertj.core.api.Assertions.assertThat;

import io.keyflow.api.Job;
import io.keyflow.api.connector.SplitUnavailableException;
import io.keyflow.protocol.control.WaitCondition;
import io.keyflow.worker.dataflow.CountingJob.Event;
import io.keyflow.worker.task.OutputBlock;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class DataflowBadInputTest {
  private static final String KEY = TestCluster.KEYS.getFirst();

  @Test
  void keepsEachRejectedRecordOnceWithItsOriginAndCause() {
    try (var cluster =
        new TestCluster(2, 1)
            .startJob(CountingJob::defineOneStage, 2, Map.of("source.max-record-size", "100B"))) {
      cluster.source.appendRecord(1, "not json");
      cluster.source.appendRecord(1, -1, null); // A tombstone is skipped.
      cluster.source.appendRecord(1, -1, new byte[] {(byte) 0xFF});
      cluster.source.appendRecord(1, new Event(KEY, "x".repeat(100), 0).toJson());
      cluster.source.appendRecord(1, new Event(KEY, "", 0).toJson());
      cluster.advanceMillis(100);
      cluster.startAttempt(cluster.workers);
      cluster.waitUntilCaughtUp();
      Dataflow reader = cluster.workers.getLast().dataflow;
      assertThat(reader.sampleStatistics().getUncommittedRejectedRecordCount()).isEqualTo(3);

      cluster.takeCheckpoint();
      cluster.takeCheckpoint();

      assertThat(cluster.readCount(0, KEY)).isEqualTo(1);
      assertThat(reader.sampleStatistics().getUncommittedRejectedRecordCount()).isZero();
      assertThat(cluster.saved.getOutput(OutputBlock.REJECTED_RECORDS))
          .satisfiesExactly(
              json ->
                  assertThat(json)
                      .contains(
                          "\"source\":\"events\",\"partition\":\"1\",\"offset\":0,\"cause\":",
                          "\"value\":\"not json\""),
              json -> assertThat(json).contains("\"offset\":2", "\"value_base64\":\"/w==\""),
              json ->
                  assertThat(json)
                      .contains("\"offset\":3", "source.max-record-size is 100", "x".repeat(100)));
    }
  }

  @Test
  void appliesNoPartOfARecordThatHasAnOversizedKey() {
    Job job =
        builder ->
            countEvents(
                "first",
                readEvents(builder)
                    .flatMap(event -> List.of(event, new Event(event.second(), "", 0))),
                Event::key);
    try (var cluster = new TestCluster(1, 1).startJob(job, 2, Map.of())) {
      cluster.source.appendRecord(0, new Event(KEY, KEY, 0).toJson());
      cluster.source.appendRecord(0, new Event(KEY, "k".repeat(70_000), 0).toJson());
      cluster.advanceMillis(100);
      cluster.takeCheckpoint();

      assertThat(cluster.readCount(0, KEY)).isEqualTo(2);
      assertThat(cluster.saved.getOutput(OutputBlock.REJECTED_RECORDS))
          .singleElement()
          .asString()
          .contains("key has 70000 bytes");
    }
  }

  @Test
  void reportsAndRetriesAnUnreadableSourceWhileCheckpointsContinue() {
    try (var cluster = new TestCluster(2, 1).startJob(CountingJob::defineOneStage, 2, Map.of())) {
      Dataflow dataflow = cluster.workers.getFirst().dataflow;
      cluster.source.setFailure(new IOException("no broker"));
      appendEvents(cluster, 100);
      cluster.advanceMillis(1000);
      cluster.takeCheckpoint();
      assertThat(dataflow.getWaitConditions(false))
          .extracting(WaitCondition::getMessage)
          .containsExactly("Source 'events': no broker");

      cluster.source.setFailure(new SplitUnavailableException("offsets deleted"));
      cluster.advanceMillis(1000);
      assertThat(dataflow.getWaitConditions(false))
          .extracting(WaitCondition::getKind)
          .containsExactly(WaitCondition.Kind.KIND_SOURCE_DATA_LOST);

      cluster.source.setFailure(null);
      cluster.advanceMillis(1000);
      assertThat(dataflow.getWaitConditions(false)).isEmpty();
      assertThat(cluster.sumCounts(0)).isEqualTo(100);
    }
  }
}
