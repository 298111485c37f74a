package io.keyflow.coordinator.output;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.keyflow.api.connector.RecordsRefusedException;
import io.keyflow.api.connector.Sink;
import io.keyflow.api.connector.SinkBatch;
import io.keyflow.api.connector.SinkPublisher;
import io.keyflow.checkpoint.OutputRecords;
import io.keyflow.coordinator.rejected.RecordSelection;
import io.keyflow.coordinator.rejected.RejectedRecordLister;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class OutputPublisherTest {
  private final RecordingSink alerts = new RecordingSink();
  private final RecordingSink audit = new RecordingSink();
  private final RecordingSink deadLetters = new RecordingSink();
  private final OutputFixture leader =
      new OutputFixture(
          Map.of("alerts", alerts, "audit", audit, OutputRecords.REJECTED_SINK, deadLetters));

  @Test
  void retriesAFailedCheckpointOnANewPublisherBeforeAnyLaterOne() throws IOException {
    leader.completeCheckpoint(1, Map.of("alerts", List.of("first")));
    leader.completeCheckpoint(2, Map.of("alerts", List.of("second")));
    alerts.isAvailable = false;
    leader.runForSeconds(1);
    assertThat(leader.getUnpublishedIds()).containsExactly(1L, 2L);
    assertThat(getWaitMessage()).contains("checkpoint 1", "sink 'alerts'", "outage");

    alerts.isAvailable = true;
    leader.runForSeconds(2);
    assertThat(alerts.calls).containsExactly("close", "1 first", "2 second");
    assertThat(leader.getUnpublishedIds()).isEmpty();
    assertThat(leader.publisher.getWaitReasons()).isEmpty();
  }

  @Test
  void keepsOutputForASinkThatTheJobNoLongerHas() throws IOException {
    leader.completeCheckpoint(1, Map.of("removed", List.of("record")));
    leader.runForSeconds(2);
    assertThat(leader.getUnpublishedIds()).containsExactly(1L);
    assertThat(getWaitMessage()).contains("no sink 'removed'");
  }

  @Test
  void storesRejectedRecordsAsJsonLinesWhileTheDeadLetterSinkFails() throws IOException {
    deadLetters.isAvailable = false;
    leader.completeCheckpoint(3, Map.of(OutputRecords.REJECTED_SINK, List.of("{}")));
    leader.completeCheckpoint(4, Map.of(OutputRecords.REJECTED_SINK, List.of("{}")));
    leader.runForSeconds(2);
    assertThat(leader.store.readObject("rejected/cluster/000000000004.jsonl"))
        .asString(UTF_8)
        .isEqualTo("{}\n");
    assertThat(leader.getUnpublishedIds()).containsExactly(3L, 4L);
  }

  @Test
  void closesItsSinkOnlyAfterTheCallInProgress() throws IOException {
    leader.completeCheckpoint(1, Map.of("alerts", List.of("first")));
    leader.completeCheckpoint(2, Map.of("alerts", List.of("second")));
    alerts.onPublish = leader.publisher::close;
    leader.runForSeconds(2);
    assertThat(alerts.calls).containsExactly("1 first", "close");
  }

  @Test
  void publishesNothingWithANewPublisherBeforeALogWrite() throws IOException {
    leader.completeCheckpoint(1, Map.of("alerts", List.of("first")));
    alerts.isAvailable = false;
    leader.runForSeconds(1);
    alerts.isAvailable = true;
    leader.isLogWritable = false;
    leader.runForSeconds(10);
    assertThat(alerts.calls).containsExactly("close");
  }

  @Test
  void namesARefusedRecordAndRetriesWithBackoffWhileOtherOutputContinues() throws IOException {
    leader.completeCheckpoint(1, Map.of("alerts", List.of("a", "bad"), "audit", List.of("b")));
    leader.completeCheckpoint(
        2, Map.of("audit", List.of("c"), OutputRecords.REJECTED_SINK, List.of("{}")));
    leader.runForSeconds(100);

    assertThat(alerts.publishCount).as("after 0, 1, 3, 7, 15, 31, 61 and 91 s").isEqualTo(8);
    assertThat(getWaitMessage())
        .contains("Sink 'alerts'", "a null key and 3 bytes", "not acceptable", "set-aside");
    assertThat(audit.calls).containsExactly("1 b", "2 c");
    assertThat(deadLetters.calls).containsExactly("2 {}");
    assertThat(leader.getUnpublishedIds())
        .as("retention may discard checkpoint 2")
        .containsExactly(1L);
    assertThat(
            leader
                .refusedOutput
                .createView(leader.operations)
                .listRecords(RecordSelection.ALL, null, 10)
                .records())
        .extracting(record -> record.path("id").asString() + " " + record.path("value").asString())
        .containsExactly("refused-1-alerts-2 bad");
  }

  @Test
  void setsAsideExactlyTheRefusedRecordsAcrossAFailoverAfterTheCommit() throws IOException {
    leader.completeCheckpoint(1, Map.of("alerts", List.of("bad 1", "a", "bad 2", "bad 3", "b")));
    leader.completeCheckpoint(2, Map.of("alerts", List.of("c", "bad 4")));
    leader.runForSeconds(1);
    alerts.onPublish = () -> leader.isLogWritable = false;
    var _ = leader.refusedOutput.setAsideOutput(leader.operations, "alerts");
    leader.runForSeconds(1);
    assertThat(leader.getUnpublishedIds()).containsExactly(1L, 2L);

    alerts.onPublish = () -> {};
    leader.changeLeader();
    leader.completeCheckpoint(3, Map.of("alerts", List.of("bad 5")));
    leader.runForSeconds(1);

    assertThat(alerts.calls).containsExactly("1 a", "1 b", "close", "2 c");
    assertThat(
            new RejectedRecordLister(leader.store, leader.environment)
                .listRecords(leader.getMetadata(), RecordSelection.ALL, null, 10, true)
                .records())
        .extracting(record -> record.path("id").asString() + " " + record.path("value").asString())
        .containsExactly(
            "1-alerts-1 bad 1", "1-alerts-2 bad 2", "1-alerts-3 bad 3", "2-alerts-1 bad 4");
    assertThat(getWaitMessage()).contains("checkpoint 3");
    assertThat(leader.store.listAllObjects("replays/"))
        .singleElement()
        .satisfies(object -> assertThat(object.name()).endsWith(".started"));
  }

  /** A successor may have published that checkpoint, and stored more records under that name. */
  @Test
  void deposedLeaderStoresNoOmittedRecords() throws IOException {
    leader.completeCheckpoint(1, Map.of("alerts", List.of("bad", "a")));
    leader.runForSeconds(1);
    alerts.onPublish = () -> leader.isLogWritable = false;

    var _ = leader.refusedOutput.setAsideOutput(leader.operations, "alerts");
    leader.runForSeconds(5);

    assertThat(alerts.calls).containsExactly("1 a");
    assertThat(leader.store.listAllObjects("rejected/")).isEmpty();
  }

  private String getWaitMessage() {
    return leader.publisher.getWaitReasons().getFirst().message();
  }

  /** Refuses values that start with "bad", and reports only the first. */
  private static final class RecordingSink implements Sink, SinkPublisher {
    final List<String> calls = new ArrayList<>();
    boolean isAvailable = true;
    Runnable onPublish = () -> {};
    int publishCount;
    private long publishedId;

    @Override
    public SinkPublisher createPublisher(String clusterId, String sinkName) {
      return this;
    }

    @Override
    public void publish(long checkpointId, SinkBatch batch) throws IOException {
      publishCount++;
      if (!isAvailable) {
        throw new IOException("outage");
      }
      if (checkpointId <= publishedId) {
        return;
      }
      List<String> values = new ArrayList<>();
      batch.forEachRecord((_, value) -> values.add(new String(value, UTF_8)));
      for (int index = 0; index < values.size(); index++) {
        if (values.get(index).startsWith("bad")) {
          throw new RecordsRefusedException(Map.of((long) index, "not acceptable"));
        }
      }
      onPublish.run();
      publishedId = checkpointId;
      values.forEach(value -> calls.add(checkpointId + " " + value));
    }

    @Override
    public void close() {
      calls.add("close");
    }
  }
}
