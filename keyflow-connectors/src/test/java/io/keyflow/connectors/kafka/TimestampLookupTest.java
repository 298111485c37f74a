package io.keyflow.connectors.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import io.keyflow.api.connector.PositionVerifier;
import io.keyflow.api.connector.SplitPosition;
import java.io.IOException;
import java.time.Instant;
import org.apache.kafka.common.record.internal.ControlRecordType;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** The markers of transactions have later timestamps than all records, as in a mirror. */
@Timeout(60)
class TimestampLookupTest {
  private static final long MARKER_MILLIS = 1000;

  private FakeCluster cluster;
  private FakePartition partition;
  private PositionVerifier verifier;

  @BeforeEach
  void startCluster() throws IOException {
    cluster = new FakeCluster();
    partition = cluster.getPartition(0);
    verifier = cluster.createSource().createPositionVerifier();
  }

  @AfterEach
  void stopCluster() throws IOException {
    verifier.close();
    cluster.close();
  }

  @Test
  void passesCommitMarkers() throws IOException {
    partition.appendTransaction(ControlRecordType.COMMIT, MARKER_MILLIS, 10, 20);
    partition.appendTransaction(ControlRecordType.COMMIT, MARKER_MILLIS, 30, 40);
    partition.appendTransaction(ControlRecordType.COMMIT, MARKER_MILLIS, 50, 60);

    assertThat(findOffsetAt(70)).isEqualTo(partition.getEndOffset());
    assertThat(findOffsetAt(55)).isEqualTo(7);
    assertThat(findOffsetAt(30)).isEqualTo(3);
    assertThat(findOffsetAt(15)).isEqualTo(1);
  }

  @Test
  void passesAbortedRecords() throws IOException {
    partition.appendTransaction(ControlRecordType.ABORT, 0, 50);
    partition.appendTransaction(ControlRecordType.COMMIT, 0, 10, 50);

    assertThat(findOffsetAt(50)).isEqualTo(3);
  }

  @Test
  void returnsTheLogStartIfNoEarlierRecordRemains() throws IOException {
    partition.appendTransaction(ControlRecordType.COMMIT, MARKER_MILLIS, 10);
    partition.appendTransaction(ControlRecordType.COMMIT, MARKER_MILLIS, 20);
    partition.deleteRecordsBefore(1);

    assertThat(findOffsetAt(5)).isEqualTo(1);
  }

  private long findOffsetAt(long timeMillis) throws IOException {
    var split = new SplitPosition("scans-0", "", 0);
    return verifier.findOffsetAt(split, Instant.ofEpochMilli(timeMillis)).orElseThrow();
  }
}
