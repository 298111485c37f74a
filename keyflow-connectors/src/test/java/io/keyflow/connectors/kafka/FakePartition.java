package io.keyflow.connectors.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.message.FetchRequestData.FetchPartition;
import org.apache.kafka.common.message.FetchResponseData;
import org.apache.kafka.common.message.OffsetForLeaderEpochResponseData.EpochEndOffset;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.TimestampType;
import org.apache.kafka.common.record.internal.ControlRecordType;
import org.apache.kafka.common.record.internal.EndTransactionMarker;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;

/** A partition's log with one record per batch, and a broker's rules for leader epochs. */
final class FakePartition {
  private final NavigableMap<Long, MemoryRecords> batchesByOffset = new TreeMap<>();
  private final NavigableMap<Integer, Long> startOffsetsByEpoch = new TreeMap<>(Map.of(0, 0L));
  private final List<FetchResponseData.AbortedTransaction> abortedTransactions = new ArrayList<>();
  private int leaderId;
  private int preferredReplicaId = -1;
  private long startOffset;
  private long endOffset;
  private long localStartOffset;
  private long unreadableEndOffset;

  FakePartition(int leaderId) {
    this.leaderId = leaderId;
  }

  synchronized int getLeaderId() {
    return leaderId;
  }

  synchronized int getLeaderEpoch() {
    return startOffsetsByEpoch.lastKey();
  }

  synchronized long getStartOffset() {
    return startOffset;
  }

  synchronized long getEndOffset() {
    return endOffset;
  }

  synchronized void appendValues(String... values) {
    for (String value : values) {
      appendRecord(new SimpleRecord(0, value.getBytes(UTF_8)));
    }
  }

  synchronized void appendRecord(SimpleRecord record) {
    batchesByOffset.put(
        endOffset,
        MemoryRecords.withRecords(endOffset, Compression.NONE, getLeaderEpoch(), record));
    endOffset++;
  }

  /** Appends a record of an aborted transaction, and optionally the marker that ends it. */
  synchronized void appendAbortedValue(String value, boolean hasMarker) {
    long producerId = 7;
    abortedTransactions.add(
        new FetchResponseData.AbortedTransaction()
            .setProducerId(producerId)
            .setFirstOffset(endOffset));
    batchesByOffset.put(
        endOffset,
        MemoryRecords.withTransactionalRecords(
            endOffset,
            Compression.NONE,
            producerId,
            (short) 0,
            0,
            getLeaderEpoch(),
            new SimpleRecord(0, value.getBytes(UTF_8))));
    endOffset++;
    if (hasMarker) {
      batchesByOffset.put(
          endOffset,
          MemoryRecords.withEndTransactionMarker(
              endOffset,
              0,
              getLeaderEpoch(),
              producerId,
              (short) 0,
              new EndTransactionMarker(ControlRecordType.ABORT, 0)));
      endOffset++;
    }
  }

  /** Appends one batch with a record for each of {@code timestamps}, and its marker. */
  synchronized void appendTransaction(
      ControlRecordType outcome, long markerMillis, long... timestamps) {
    long producerId = 100 + endOffset;
    if (outcome == ControlRecordType.ABORT) {
      abortedTransactions.add(
          new FetchResponseData.AbortedTransaction()
              .setProducerId(producerId)
              .setFirstOffset(endOffset));
    }
    MemoryRecords batch =
        MemoryRecords.withTransactionalRecords(
            endOffset,
            Compression.NONE,
            producerId,
            (short) 0,
            0,
            getLeaderEpoch(),
            Arrays.stream(timestamps)
                .mapToObj(timestamp -> new SimpleRecord(timestamp, new byte[1]))
                .toArray(SimpleRecord[]::new));
    endOffset += timestamps.length;
    batchesByOffset.put(endOffset - 1, batch);
    batchesByOffset.put(
        endOffset,
        MemoryRecords.withEndTransactionMarker(
            endOffset,
            markerMillis,
            getLeaderEpoch(),
            producerId,
            (short) 0,
            new EndTransactionMarker(outcome, 0)));
    endOffset++;
  }

  /** Like a broker, it also matches markers and aborted records. Returns -1 without a match. */
  synchronized long findOffsetAt(long timeMillis) {
    for (MemoryRecords batch : batchesByOffset.values()) {
      for (var record : batch.records()) {
        if (record.timestamp() >= timeMillis) {
          return record.offset();
        }
      }
    }
    return -1;
  }

  /** Starts {@code epoch} on a leader whose log ends at {@code newEndOffset}. -1 is no leader. */
  synchronized void electLeader(int brokerId, int epoch, long newEndOffset) {
    leaderId = brokerId;
    endOffset = newEndOffset;
    batchesByOffset.tailMap(newEndOffset).clear();
    abortedTransactions.removeIf(transaction -> transaction.firstOffset() >= newEndOffset);
    startOffsetsByEpoch.values().removeIf(offset -> offset >= newEndOffset);
    startOffsetsByEpoch.put(epoch, newEndOffset);
  }

  /** Appends records that a former leader wrote in the present epoch, and nobody else has seen. */
  synchronized void restoreUnreplicatedTail(int epoch, long offset, String... values) {
    long epochStart = startOffsetsByEpoch.get(epoch);
    electLeader(leaderId, epoch, offset);
    startOffsetsByEpoch.put(epoch, epochStart);
    appendValues(values);
  }

  synchronized void deleteRecordsBefore(long offset) {
    startOffset = offset;
    batchesByOffset.headMap(offset).clear();
  }

  synchronized long getLocalStartOffset() {
    return Math.max(startOffset, localStartOffset);
  }

  /** Fails each fetch before {@code offset}, as an outage of tiered storage or of a disk does. */
  synchronized void failReadsBefore(long offset, boolean isRemote) {
    unreadableEndOffset = offset;
    localStartOffset = isRemote ? offset : 0;
  }

  synchronized void compactRecord(long offset) {
    batchesByOffset.remove(offset);
  }

  /**
   * Appends a batch of {@code offsetCount} offsets, of which compaction has kept {@code
   * keptOffsets}.
   */
  synchronized void appendCompactedBatch(int offsetCount, long... keptOffsets) {
    var builder =
        MemoryRecords.builder(
            ByteBuffer.allocate(1024),
            Compression.gzip().build(),
            TimestampType.CREATE_TIME,
            endOffset);
    for (long offset : keptOffsets) {
      builder.appendWithOffset(offset, new SimpleRecord(0, new byte[1]));
    }
    endOffset += offsetCount;
    builder.overrideLastOffset(endOffset - 1);
    batchesByOffset.put(endOffset - 1, builder.build());
  }

  /** Forgets an epoch without records, as a replica does that copies a compacted log. */
  synchronized void removeEpoch(int epoch) {
    startOffsetsByEpoch.remove(epoch);
  }

  /** Redirects fetches to a follower whose epoch cache is empty. */
  synchronized void preferRebuiltFollower(int brokerId) {
    preferredReplicaId = brokerId;
  }

  synchronized void corruptBatch(long offset) {
    ByteBuffer batch = batchesByOffset.get(offset).buffer();
    batch.put(batch.limit() - 2, (byte) '?');
  }

  synchronized EpochEndOffset findEpochEnd(int epoch) {
    if (epoch == getLeaderEpoch()) {
      return new EpochEndOffset().setLeaderEpoch(epoch).setEndOffset(endOffset);
    }
    Map.Entry<Integer, Long> next = startOffsetsByEpoch.higherEntry(epoch);
    Integer previousEpoch = startOffsetsByEpoch.floorKey(epoch);
    return next == null
        ? new EpochEndOffset()
        : new EpochEndOffset()
            .setLeaderEpoch(previousEpoch == null ? epoch : previousEpoch)
            .setEndOffset(next.getValue());
  }

  synchronized FetchResponseData.PartitionData readLog(int brokerId, FetchPartition fetch) {
    var response = new FetchResponseData.PartitionData().setPartitionIndex(fetch.partition());
    long offset = fetch.fetchOffset();
    Errors error = checkLeader(brokerId, fetch.currentLeaderEpoch());
    if (error != Errors.NONE) {
      return response.setErrorCode(error.code());
    }
    response.setHighWatermark(endOffset).setLastStableOffset(endOffset);
    if (preferredReplicaId >= 0 && brokerId == leaderId) {
      return response.setPreferredReadReplica(preferredReplicaId);
    }
    if (fetch.lastFetchedEpoch() >= 0) {
      EpochEndOffset end = findEpochEnd(fetch.lastFetchedEpoch());
      if (end.endOffset() < 0 || brokerId == preferredReplicaId || offset < startOffset) {
        return response.setErrorCode(Errors.OFFSET_OUT_OF_RANGE.code());
      }
      if (end.leaderEpoch() < fetch.lastFetchedEpoch() || end.endOffset() < offset) {
        return response.setDivergingEpoch(
            new FetchResponseData.EpochEndOffset()
                .setEpoch(end.leaderEpoch())
                .setEndOffset(end.endOffset()));
      }
    }
    if (offset < startOffset || offset > endOffset) {
      return response.setErrorCode(Errors.OFFSET_OUT_OF_RANGE.code());
    }
    if (offset < unreadableEndOffset) {
      return response.setErrorCode(Errors.UNKNOWN_SERVER_ERROR.code());
    }
    List<MemoryRecords> batches = List.copyOf(batchesByOffset.tailMap(offset).values());
    var buffer = ByteBuffer.allocate(batches.stream().mapToInt(MemoryRecords::sizeInBytes).sum());
    batches.forEach(batch -> buffer.put(batch.buffer()));
    return response
        .setAbortedTransactions(List.copyOf(abortedTransactions))
        .setRecords(MemoryRecords.readableRecords(buffer.flip()));
  }

  private Errors checkLeader(int brokerId, int epoch) {
    if (epoch >= 0 && epoch != getLeaderEpoch()) {
      return epoch < getLeaderEpoch() ? Errors.FENCED_LEADER_EPOCH : Errors.UNKNOWN_LEADER_EPOCH;
    }
    return brokerId == leaderId || brokerId == preferredReplicaId
        ? Errors.NONE
        : Errors.NOT_LEADER_OR_FOLLOWER;
  }
}
