package io.keyflow.connectors.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import io.keyflow.api.connector.ResumePosition;
import io.keyflow.api.connector.SourceReader;
import io.keyflow.api.connector.SplitPosition;
import io.keyflow.api.connector.SplitUnavailableException;
import io.keyflow.connectors.CollectingHandler;
import java.io.IOException;
import java.util.List;
import java.util.function.BooleanSupplier;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.apache.kafka.common.requests.FetchRequest;
import org.apache.kafka.common.utils.Utils;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.RepeatedTest;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** A fault of partition 1 or its broker neither blocks the reader nor delays partition 0. */
@Timeout(60)
@Tag("long")
class PartitionIsolationTest {
  private final CollectingHandler handler = new CollectingHandler();
  private FakeCluster cluster;
  private SourceReader reader;

  @BeforeEach
  void startCluster() throws IOException {
    cluster = new FakeCluster();
    reader = cluster.createSource().createReader();
    String identity = cluster.getTopicId().toString();
    reader.assignSplits(
        List.of(
            new SplitPosition("scans-0", identity, 0), new SplitPosition("scans-1", identity, 0)));
  }

  @AfterEach
  void stopCluster() throws IOException {
    reader.close();
    cluster.close();
  }

  @Test
  void namesASilentBrokerUntilItRepliesAgain() throws IOException {
    appendAndRead(1);
    cluster.getSilentBrokerIds().add(1);

    assertOnlyPartition1Fails("broker 1 at " + cluster.getAddress(1) + " does not reply");

    cluster.getSilentBrokerIds().clear();
    appendAndRead(1);
    assertThat(reader.getSplitFailure(1)).isNull();
  }

  @Test
  void namesTheQuotaOfAThrottlingBroker() throws IOException {
    appendAndRead(1);

    cluster.throttleFetches(1);

    assertOnlyPartition1Fails("throttles this client, which exceeds its quota");
  }

  @Test
  void followsTheEndOfAPartitionWhileItsFetchedBatchesWait() throws IOException {
    appendAndRead(0);

    for (int expectedLag = 1; expectedLag <= 4; expectedLag++) {
      cluster.getPartition(0).appendValues("value");
      while (reader.estimateLagRecords(0) < expectedLag
          && !Thread.currentThread().isInterrupted()) {
        reader.refreshLag();
        Utils.sleep(10);
      }
    }

    assertThat(reader.estimateLagRecords(0)).isEqualTo(4);
    assertThat(reader.getPosition(0)).isOne();
    pollUntil(() -> reader.getPosition(0) == 5);
  }

  @Test
  void namesAPartitionWithoutALeader() throws IOException {
    cluster.getPartition(1).electLeader(-1, 1, 0);

    assertOnlyPartition1Fails("it has no leader");
    assertThat(reader.estimateLagRecords(1)).isEqualTo(-1);
  }

  @Test
  void keepsReportingLostInputWhileOtherPartitionsAreRead() throws IOException {
    cluster.getPartition(1).appendValues("a", "b");
    cluster.getPartition(1).deleteRecordsBefore(1);

    assertOnlyPartition1Fails("offsets 0 to 0 were deleted");
    assertThat(reader.getSplitFailure(1)).isInstanceOf(SplitUnavailableException.class);
  }

  @Test
  void namesAResponseOverTheLimitAndReadsTheBrokersOtherPartitions() throws IOException {
    cluster.getPartition(1).electLeader(0, 1, 0);
    cluster
        .getPartition(1)
        .appendRecord(new SimpleRecord(new byte[ResponseBufferPool.DEFAULT_MAX_RESPONSE_BYTES]));

    assertOnlyPartition1Fails("the limit is 134217728. Raise kafka.fetch.max.bytes");
  }

  @Test
  void namesTheBootstrapServersIfNoBrokerReplies() throws IOException {
    cluster.getSilentBrokerIds().addAll(List.of(0, 1));

    pollUntil(() -> reader.getSplitFailure(0) != null);

    assertThat(reader.getSplitFailure(0)).hasMessageContainingAll("scans-0", cluster.getAddress(0));
  }

  /** Kafka's client picks its first broker at random. */
  @RepeatedTest(6)
  void startsWithASilentBootstrapServer() throws IOException {
    cluster.getSilentBrokerIds().add(1);

    appendAndRead(0);
  }

  @Test
  void recoveryFindsTheNewLeaderWithoutWaitingForTheSilentOne() throws IOException {
    appendAndRead(0);
    appendAndRead(1);
    List<ResumePosition> checkpoint = takeCheckpoint();
    cluster.getSilentBrokerIds().add(1);
    cluster.getPartition(1).electLeader(0, 1, 1);

    reader.resumeSplits(checkpoint);

    appendAndRead(1);
    assertThat(handler.getValues()).hasSize(3);
  }

  @Test
  void recoveryValidatesPositionsWithTheFetchThatReturnsNewRecords() throws IOException {
    appendAndRead(1);
    ResumePosition checkpoint = reader.getResumePosition(1);
    appendAndRead(1);
    cluster.getRequests().clear();

    reader.resumeSplits(List.of(checkpoint));
    handler.pollUntil(reader, 1, () -> reader.getPosition(0) == 2);

    assertThat(cluster.getRequests())
        .noneMatch(request -> request.apiKey().name.contains("Offset"))
        .filteredOn(request -> request instanceof FetchRequest fetch && fetch.maxWait() == 0)
        .hasSize(1);
    assertThat(handler.getValues()).hasSize(3);
  }

  private List<ResumePosition> takeCheckpoint() {
    return List.of(reader.getResumePosition(0), reader.getResumePosition(1));
  }

  private void assertOnlyPartition1Fails(String expectedCause) throws IOException {
    while (reader.getSplitFailure(1) == null) {
      appendAndRead(0);
    }
    for (int recordCount = 0; recordCount < 5; recordCount++) {
      appendAndRead(0);
      assertThat(reader.getSplitFailure(0)).isNull();
      assertThat(reader.getSplitFailure(1)).hasMessageContainingAll("scans-1", expectedCause);
    }
  }

  private void appendAndRead(int partition) throws IOException {
    cluster.getPartition(partition).appendValues("value");
    pollUntil(
        () -> reader.getPosition(partition) == cluster.getPartition(partition).getEndOffset());
  }

  private void pollUntil(BooleanSupplier condition) throws IOException {
    handler.pollUntil(reader, 2, condition);
  }
}
