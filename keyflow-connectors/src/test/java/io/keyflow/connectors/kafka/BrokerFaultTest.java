package io.keyflow.connectors.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import io.keyflow.api.connector.SourceReader;
import io.keyflow.api.connector.SplitEnumerator;
import io.keyflow.api.connector.SplitPosition;
import io.keyflow.connectors.CollectingHandler;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** A broker is deposed without knowing it, is slow, or leaves a partition without a leader. */
@Timeout(60)
class BrokerFaultTest {
  private final CollectingHandler handler = new CollectingHandler();
  @AutoClose private final FakeCluster cluster = new FakeCluster();
  private final FakePartition partition = cluster.getPartition(0);

  BrokerFaultTest() throws IOException {}

  @Test
  void deposedLeaderConfirmsNoLag() throws IOException {
    cluster.synchronizeReplicas();
    try (SourceReader reader = createReader(cluster.createSource())) {
      handler.pollUntil(reader, 1, () -> reader.estimateLagRecords(0) == 0);
      cluster.getSilentBrokerIds().add(1);
      cluster.deposeFirstBroker(new FakePartition(0));
      partition.electLeader(1, 1, 0);
      partition.appendValues("a");
      long appendNanos = System.nanoTime();

      handler.pollUntil(
          reader,
          1,
          () -> {
            assertThat(System.nanoTime() - appendNanos).isLessThan(reader.getLagAgeNanos(0));
            return reader.getSplitFailure(0) != null;
          });
      assertThat(reader.getSplitFailure(0)).hasMessageContaining("may have been deposed");

      cluster.getSilentBrokerIds().clear();
      handler.pollUntil(
          reader, 1, () -> reader.getPosition(0) == 1 && reader.getSplitFailure(0) == null);
    }
  }

  @Test
  void endOffsetsAreNeverThoseOfADeposedLeader() throws IOException {
    cluster.synchronizeReplicas();
    cluster.deposeFirstBroker(new FakePartition(0));
    partition.electLeader(1, 1, 0);
    partition.appendValues("a");

    // Kafka's client picks its first broker at random.
    for (int count = 0; count < 10; count++) {
      try (SourceReader reader = createReader(cluster.createSource())) {
        assertThat(reader.fetchEndOffsets()).containsExactly(1);
      } catch (IOException e) {
        assertThat(e).hasMessageContaining("a deposed leader has answered");
      }
    }
  }

  @Test
  void receivesAResponseThatTakesLongerThanTheRequestTimeout() throws IOException {
    String value = "x".repeat(150 << 10);
    partition.appendValues(value);
    cluster.getBroker(0).setChunkDelay(20);
    var source =
        new KafkaSource(
            "scans",
            Map.of("bootstrap.servers", cluster.getAddress(0), "request.timeout.ms", "2000"));

    try (SourceReader reader = createReader(source)) {
      handler.pollUntil(reader, 1, () -> reader.getPosition(0) == 1);
    }
    assertThat(handler.getValues()).containsExactly(value);
  }

  @Test
  void discoversAllPartitionsWhileOneHasNoLeader() throws IOException {
    partition.appendValues("a", "b");
    partition.deleteRecordsBefore(1);
    cluster.getPartition(1).electLeader(-1, 1, 0);

    try (SplitEnumerator enumerator = cluster.createSource().createEnumerator()) {
      List<SplitPosition> splits = enumerator.discoverSplits();
      assertThat(splits).extracting(SplitPosition::offset).containsExactly(1L, 0L);
      assertThat(splits).extracting(enumerator::isStartOffsetKnown).containsExactly(true, false);
    }
  }

  private SourceReader createReader(KafkaSource source) throws IOException {
    SourceReader reader = source.createReader();
    reader.assignSplits(List.of(new SplitPosition("scans-0", cluster.getTopicId().toString(), 0)));
    return reader;
  }
}
