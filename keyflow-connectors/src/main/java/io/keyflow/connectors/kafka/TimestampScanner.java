package io.keyflow.connectors.kafka;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.keyflow.api.codec.DecodeException;
import io.keyflow.connectors.kafka.PartitionInspector.Leader;
import java.io.IOException;
import java.time.Instant;
import java.util.HashMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.locks.LockSupport;
import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.ThrottlingQuotaExceededException;
import org.apache.kafka.common.message.FetchResponseData.PartitionData;
import org.apache.kafka.common.record.internal.RecordBatch;

/**
 * Finds a partition's first record from a time on. A broker's lookup also matches transaction
 * markers, which have the broker's clock, and aborted records. So its result is only where a scan
 * starts.
 *
 * <p>Thread ownership: that of the inspector. Every method blocks.
 */
final class TimestampScanner {
  private static final int FETCH_BYTES = 4 << 20;
  private static final int MAX_FETCH_ATTEMPT_COUNT = 10;

  /**
   * The result of one fetch.
   *
   * @param endOffset that of the matching record, or else the end of the fetched batches
   * @param maxTimestamp the greatest of the records before {@code endOffset}, or {@code
   *     Long.MIN_VALUE} if there is none
   */
  private record Range(long endOffset, long maxTimestamp, boolean isMatch) {}

  private final BatchDecoder decoder = new BatchDecoder(/* checksCrcs= */ true);

  /** By start offset. A search for the time of an offset tries many times, in one partition. */
  private final Map<TopicPartition, NavigableMap<Long, Range>> scannedRanges = new HashMap<>();

  /**
   * Returns the offset of the first record whose timestamp is at least {@code time}, or the high
   * watermark. Returns the log's start if no earlier record remains, because deleted ones may
   * match.
   */
  long findOffsetAt(PartitionInspector inspector, Leader leader, Instant time) {
    // In the other order, a record that arrives between the requests would be skipped.
    long highWatermark = inspector.fetchHighWatermark(leader);
    // Kafka gives negative timestamps other meanings.
    long timeMillis = time.isBefore(Instant.EPOCH) ? 0 : time.toEpochMilli();
    long firstOffset = inspector.fetchIndexedOffset(leader, timeMillis);
    if (firstOffset < 0) {
      return highWatermark;
    }
    NavigableMap<Long, Range> scanned =
        scannedRanges.computeIfAbsent(leader.partition(), _ -> new TreeMap<>());
    long offset = firstOffset;
    boolean hasEarlierRecord = false;
    // Without a transaction, the first batch has the result.
    for (int maxBytes = 1; offset < highWatermark; maxBytes = FETCH_BYTES) {
      Map.Entry<Long, Range> known = scanned.floorEntry(offset);
      Range range =
          known != null
                  && known.getValue().endOffset() > offset
                  && known.getValue().maxTimestamp() < timeMillis
              ? known.getValue()
              : scanRange(inspector, leader, offset, maxBytes, timeMillis);
      hasEarlierRecord |= range.maxTimestamp() != Long.MIN_VALUE;
      if (range.isMatch()) {
        offset = range.endOffset();
        break;
      }
      scanned.put(offset, range);
      offset = range.endOffset();
    }
    boolean isAtLogStart =
        !hasEarlierRecord
            && offset > firstOffset
            && firstOffset == inspector.fetchStartOffset(leader);
    return isAtLogStart ? firstOffset : offset;
  }

  /** Only a committed read lists aborted transactions, but it ends at the first open one. */
  private Range scanRange(
      PartitionInspector inspector, Leader leader, long offset, int maxBytes, long timeMillis) {
    IsolationLevel isolation = IsolationLevel.READ_COMMITTED;
    for (int fetchCount = 0; fetchCount < MAX_FETCH_ATTEMPT_COUNT; fetchCount++) {
      try {
        long[] stableOffset = {0};
        Range range =
            inspector.inspectFetch(
                leader,
                offset,
                maxBytes,
                isolation,
                response -> {
                  stableOffset[0] = response.lastStableOffset();
                  return scanBatches(response, offset, timeMillis);
                });
        if (range.isMatch() || range.endOffset() > offset) {
          return range;
        }
        if (stableOffset[0] <= offset) {
          isolation = IsolationLevel.READ_UNCOMMITTED;
        }
      } catch (ThrottlingQuotaExceededException e) {
        LockSupport.parkNanos(MILLISECONDS.toNanos(e.throttleTimeMs()));
      }
    }
    throw new KafkaException("the broker returns no batch at or after offset " + offset);
  }

  private Range scanBatches(PartitionData response, long offset, long timeMillis) {
    var transactions = new TransactionFilter(response.abortedTransactions());
    long endOffset = offset;
    long maxTimestamp = Long.MIN_VALUE;
    for (FetchedBatch batch : FetchedBatch.listBatches(response)) {
      RecordBatch header = batch.header();
      if (transactions.acceptBatch(header)) {
        long matchOffset =
            header.maxTimestamp() < timeMillis ? -1 : findRecord(batch, offset, timeMillis);
        if (matchOffset >= 0) {
          boolean isFirst = header.countOrNull() != null && matchOffset == header.baseOffset();
          return new Range(
              matchOffset, isFirst ? maxTimestamp : Math.max(maxTimestamp, timeMillis - 1), true);
        }
        maxTimestamp = Math.max(maxTimestamp, header.maxTimestamp());
      }
      endOffset = Math.max(endOffset, header.nextOffset());
    }
    return new Range(endOffset, maxTimestamp, false);
  }

  /** Returns -1 if {@code batch} has no such record from {@code minOffset} on. */
  private long findRecord(FetchedBatch batch, long minOffset, long timeMillis) {
    try {
      decoder.verifyBatch(batch);
      decoder.openBatch(batch);
      while (decoder.readRecord()) {
        if (decoder.getOffset() >= minOffset && decoder.getTimestamp() >= timeMillis) {
          return decoder.getOffset();
        }
      }
      return -1;
    } catch (IOException | DecodeException e) {
      throw new KafkaException(e);
    } finally {
      decoder.closeBatch();
    }
  }
}
