package io.keyflow.connectors.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.keyflow.api.connector.RecordsRefusedException;
import io.keyflow.api.connector.SinkBatch;
import io.keyflow.api.format.RecordHeader;
import io.keyflow.api.format.TopicRecord;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.LongPredicate;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * Finds the records of one checkpoint that the broker refuses, by probing groups of them in
 * transactions that are aborted. A refused group is halved until the broker names records or only
 * one is left, so the search needs no knowledge of the broker's rules. See
 * journal/refused-output-search.md.
 *
 * <p>Invariant: a record is reported only if the broker has refused that very record.
 *
 * <p>Thread ownership: that of the publisher.
 */
final class RefusalFinder {
  /**
   * A search ends at one of these limits. The records beyond are found once those are set aside.
   */
  private static final int MAX_REFUSED_PROBE_COUNT = 512;

  private static final int MAX_REPORTED_COUNT = 100_000;

  /** The number of refused probes after which a retry assumes that the topic is unchanged. */
  private static final int MAX_REPEATED_PROBE_COUNT = 16;

  /** Exceeds the framing of a record, and that of a header, in Kafka's format. */
  private static final int FRAMING_BYTES = 32;

  /**
   * The outcome of a probe, by the records' indexes in their group. A record in neither collection
   * is undecided, which the only record of a group never is.
   */
  record ProbeResult(Set<Integer> acceptedIndexes, Map<Integer, String> causesByIndex) {}

  /** Sends records in a transaction that is never committed. */
  @FunctionalInterface
  interface Prober {
    ProbeResult probeRecords(List<TopicRecord<byte[], byte[]>> group);
  }

  private record IndexedRecord(long index, TopicRecord<byte[], byte[]> record) {}

  private record BatchIdentity(long recordCount, long checksum) {}

  private final Prober prober;
  private final long maxGroupBytes;
  private Map<Long, String> knownCausesByIndex = Map.of();
  private @Nullable BatchIdentity refusedBatch;

  RefusalFinder(Prober prober, long maxGroupBytes) {
    this.prober = prober;
    this.maxGroupBytes = maxGroupBytes;
  }

  /** Probes the records of a batch whose transaction has failed, and throws if any is refused. */
  void searchBatch(SinkBatch batch) throws IOException {
    Search search = runSearch(batch, _ -> true, MAX_REFUSED_PROBE_COUNT);
    if (!search.causesByIndex.isEmpty()) {
      knownCausesByIndex = search.causesByIndex;
      refusedBatch = identifyBatch(batch);
      throw new RecordsRefusedException(knownCausesByIndex);
    }
  }

  /**
   * Throws if {@code batch} was searched last and its records are still refused. It sends only
   * those, so a retry appends no record to the topic.
   */
  void checkKnownRefusals(SinkBatch batch) throws IOException {
    if (refusedBatch != null
        && refusedBatch.equals(identifyBatch(batch))
        && !runSearch(batch, knownCausesByIndex::containsKey, MAX_REPEATED_PROBE_COUNT)
            .hasAcceptedRecord) {
      throw new RecordsRefusedException(knownCausesByIndex);
    }
    refusedBatch = null;
    knownCausesByIndex = Map.of();
  }

  static long getSizeBytes(TopicRecord<byte[], byte[]> record) {
    long sizeBytes = getLength(record.key()) + getLength(record.value());
    // Every published record passes here, and a stream would cost a tenth of its publication.
    for (int index = 0; index < record.headers().size(); index++) {
      RecordHeader header = record.headers().get(index);
      sizeBytes += header.name().length() + getLength(header.value());
    }
    return sizeBytes;
  }

  private Search runSearch(SinkBatch batch, LongPredicate isProbed, int maxRefusedProbeCount)
      throws IOException {
    var search = new Search(isProbed, maxRefusedProbeCount);
    batch.forEachWholeRecord(search);
    search.decidePendingRecords();
    return search;
  }

  private static long getLength(byte @Nullable [] bytes) {
    return bytes == null ? 0 : bytes.length;
  }

  /** The batch of a checkpoint changes when records are set aside, and their indexes with it. */
  private static BatchIdentity identifyBatch(SinkBatch batch) throws IOException {
    var checksum = new CRC32C();
    long[] recordCount = {0};
    batch.forEachWholeRecord(
        record -> {
          recordCount[0]++;
          checksum.update(ByteBuffer.allocate(Long.BYTES).putLong(0, record.timestamp()));
          addBytes(checksum, record.key());
          addBytes(checksum, record.value());
          for (var header : record.headers()) {
            addBytes(checksum, header.name().getBytes(UTF_8));
            addBytes(checksum, header.value());
          }
        });
    return new BatchIdentity(recordCount[0], checksum.getValue());
  }

  private static void addBytes(CRC32C checksum, byte @Nullable [] bytes) {
    if (bytes != null) {
      checksum.update(bytes.length);
      checksum.update(bytes);
    }
  }

  private final class Search implements SinkBatch.WholeRecordConsumer {
    private final LongPredicate isProbed;
    private final Map<Long, String> causesByIndex = new TreeMap<>();
    private final List<IndexedRecord> pendingRecords = new ArrayList<>();
    private long pendingBytes;
    private long nextIndex;
    private long maxGroupCount = Integer.MAX_VALUE;

    /** The number of leading pending records among which one is refused, or 0 if unknown. */
    private int suspectCount;

    private int remainingRefusalCount;
    private boolean hasAcceptedRecord;

    /** Whether the broker has named a record of a larger group, so that large groups cost less. */
    private boolean namesRecords;

    Search(LongPredicate isProbed, int maxRefusedProbeCount) {
      this.isProbed = isProbed;
      this.remainingRefusalCount = maxRefusedProbeCount;
    }

    @Override
    public void acceptRecord(TopicRecord<byte[], byte[]> record) {
      long index = nextIndex++;
      if (hasEnded() || !isProbed.test(index)) {
        return;
      }
      long sizeBytes = getSizeBytes(record) + FRAMING_BYTES * (1L + record.headers().size());
      if (pendingBytes + sizeBytes > maxGroupBytes) {
        decidePendingRecords();
      }
      pendingRecords.add(new IndexedRecord(index, record));
      pendingBytes += sizeBytes;
    }

    void decidePendingRecords() {
      while (!pendingRecords.isEmpty() && !hasEnded()) {
        probeGroup(pendingRecords.subList(0, (int) Math.min(pendingRecords.size(), maxGroupCount)));
      }
      pendingRecords.clear();
      pendingBytes = 0;
      maxGroupCount = Integer.MAX_VALUE;
    }

    /** Removes the decided records from {@code group}, and chooses the size of the next one. */
    private void probeGroup(List<IndexedRecord> group) {
      int groupCount = group.size();
      ProbeResult result = prober.probeRecords(group.stream().map(IndexedRecord::record).toList());
      List<IndexedRecord> undecided = new ArrayList<>();
      for (int index = 0; index < groupCount; index++) {
        String cause = result.causesByIndex().get(index);
        if (cause != null) {
          causesByIndex.put(group.get(index).index(), cause);
        } else if (!result.acceptedIndexes().contains(index)) {
          undecided.add(group.get(index));
        }
      }
      group.clear();
      group.addAll(undecided);
      hasAcceptedRecord |= !result.acceptedIndexes().isEmpty();
      if (result.acceptedIndexes().size() == groupCount) {
        suspectCount = Math.max(0, suspectCount - groupCount);
        maxGroupCount = Math.max(maxGroupCount, 2L * groupCount);
      } else {
        remainingRefusalCount--;
        suspectCount = result.causesByIndex().isEmpty() ? undecided.size() : 0;
      }
      namesRecords |= groupCount > 1 && !result.causesByIndex().isEmpty();
      if (suspectCount > 0) {
        maxGroupCount = Math.max(1, suspectCount / 2);
      } else if (namesRecords) {
        maxGroupCount = Integer.MAX_VALUE;
      }
    }

    private boolean hasEnded() {
      return remainingRefusalCount <= 0 || causesByIndex.size() >= MAX_REPORTED_COUNT;
    }
  }
}
