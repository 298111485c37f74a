package io.keyflow.connectors.kafka;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.keyflow.api.connector.ResumePosition;
import io.keyflow.api.connector.SourceReader;
import io.keyflow.api.connector.SplitEnumerator;
import io.keyflow.api.connector.SplitPosition;
import io.keyflow.connectors.CollectingHandler;
import java.io.IOException;
import java.io.InputStream;
import java.lang.classfile.ClassFile;
import java.lang.classfile.constantpool.MemberRefEntry;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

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
        assertThat(e).hasMessageContaining("confirm the end offsets");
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
  void discoversAPartitionWithoutALeaderAndLaterReadsItFromItsEarliestOffset() throws IOException {
    partition.appendValues("a", "b");
    partition.deleteRecordsBefore(1);
    partition.electLeader(-1, 1, 2);

    try (SplitEnumerator enumerator = cluster.createSource().createEnumerator();
        SourceReader reader = cluster.createSource().createReader()) {
      List<SplitPosition> splits = enumerator.discoverSplits();
      assertThat(splits).extracting(SplitPosition::splitId).containsExactly("scans-0", "scans-1");
      assertThat(enumerator.hasUnavailableSplit()).isTrue();
      var start =
          new ResumePosition(splits.getFirst(), enumerator.getStartFingerprint(splits.getFirst()));
      reader.resumeSplits(List.of(start));
      assertThat(reader.getResumePosition(0)).isEqualTo(start);

      partition.electLeader(0, 2, 2);
      handler.pollUntil(reader, 1, () -> reader.getPosition(0) == 2);
      enumerator.discoverSplits();
      assertThat(enumerator.hasUnavailableSplit()).isFalse();
    }
    assertThat(handler.getValues()).containsExactly("b");
  }

  @Test
  void reportsThatCompactionHasRemovedAnUnreadRecord() throws IOException {
    partition.appendValues("a");
    try (SourceReader reader = createReader(cluster.createSource())) {
      handler.pollUntil(reader, 1, () -> reader.getPosition(0) == 1);
      assertThat(reader.getLastCompactedOffset(0)).isEqualTo(-1);

      synchronized (partition) {
        partition.appendValues("b", "c");
        partition.compactRecord(1);
      }
      handler.pollUntil(reader, 1, () -> reader.getPosition(0) == 3);
      assertThat(reader.getLastCompactedOffset(0)).isGreaterThanOrEqualTo(1);
    }
  }

  @Test
  void findsCompactedOffsetsBetweenAndWithinBatches() throws IOException {
    partition.appendValues("a", "b", "c");
    partition.compactRecord(1);
    partition.appendCompactedBatch(5, 4, 6);
    partition.appendValues("d");
    var start = ResumePosition.of(new SplitPosition("scans-0", cluster.getTopicId().toString(), 0));
    try (var verifier = cluster.createSource().createPositionVerifier()) {
      assertThat(verifier.mayBeCompacted(start)).as("with an unreadable cleanup.policy").isTrue();
      assertThat(
              verifier.findCompactedOffsets(start, new long[] {0, 1, 1, 2, 3, 4, 4, 5, 6, 7, 8, 9}))
          .containsExactly(1, 1, 3, 5, 7);

      partition.compactRecord(8);
      assertThatThrownBy(() -> verifier.findCompactedOffsets(start, new long[] {8}))
          .hasMessageContaining("no batch at or after offset 8");
    }
  }

  /** A test cannot step the wall clock of its own process. */
  @ParameterizedTest
  @ValueSource(
      classes = {
        BrokerConnections.class,
        ConnectionPairs.class,
        DirectSelector.class,
        MetadataProber.class,
        ReplicaSelector.class
      })
  void backoffsDoNotDependOnTheWallClock(Class<?> type) throws IOException {
    try (InputStream bytecode = type.getResourceAsStream(type.getSimpleName() + ".class")) {
      assertThat(ClassFile.of().parse(bytecode.readAllBytes()).constantPool())
          .filteredOn(MemberRefEntry.class::isInstance)
          .extracting(entry -> ((MemberRefEntry) entry).name().stringValue())
          .isNotEmpty()
          .doesNotContain("currentTimeMillis", "SYSTEM");
    }
  }

  private SourceReader createReader(KafkaSource source) throws IOException {
    SourceReader reader = source.createReader();
    reader.assignSplits(List.of(new SplitPosition("scans-0", cluster.getTopicId().toString(), 0)));
    return reader;
  }
}
