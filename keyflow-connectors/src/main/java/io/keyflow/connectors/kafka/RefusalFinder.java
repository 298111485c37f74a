package io.keyflow.connectors.kafka;

import static java.util.Objects.requireNonNullElse;

import io.keyflow.api.connector.RecordsRefusedException;
import io.keyflow.api.connector.SinkBatch;
import io.keyflow.api.format.TopicRecord;
import java.io.IOException;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.apache.kafka.common.InvalidRecordException;
import org.apache.kafka.common.errors.InvalidTimestampException;
import org.apache.kafka.common.errors.RecordBatchTooLargeException;
import org.apache.kafka.common.errors.RecordTooLargeException;
import org.jspecify.annotations.Nullable;

/**
 * Finds the records of one checkpoint that the broker refuses, without sending the others. Records
 * that resemble a refused one are probed: sent alone, in a transaction that is aborted. A refused
 * probe appends no record to the topic, and an accepted one is not repeated.
 *
 * <p>Thread ownership: that of the publisher.
 */
final class RefusalFinder {
  private static final int MAX_REFUSED_PROBE_COUNT = 16;
  private static final int MAX_ACCEPTED_PROBE_COUNT = 16;
  private static final int MAX_REPORTED_COUNT = 100_000;

  /** Sends one record in an aborted transaction, and returns the broker's refusal, if any. */
  @FunctionalInterface
  interface Prober {
    @Nullable Exception probeRecord(TopicRecord<byte[], byte[]> record);
  }

  private final Prober prober;
  private final Set<Long> refusedFingerprints = new HashSet<>();
  private final Set<Long> acceptedFingerprints = new HashSet<>();
  private final Set<Long> extremeTimestamps = new HashSet<>();
  private long minSuspectSizeBytes = Long.MAX_VALUE;
  private boolean areNullKeysSuspect;

  RefusalFinder(Prober prober) {
    this.prober = prober;
  }

  /** Returns whether {@code failure} is due to a record's content, so that retries fail too. */
  static boolean isRefusal(Throwable failure) {
    return isSizeRefusal(failure)
        || failure instanceof InvalidRecordException
        || failure instanceof InvalidTimestampException;
  }

  /** Learns from the refusal of the record at {@code refusedIndex} of {@code batch}. */
  void addRefusal(SinkBatch batch, long refusedIndex, Exception refusal) throws IOException {
    if (refusal instanceof InvalidTimestampException) {
      suspectExtremeTimestamps(batch);
    }
    long[] nextIndex = {0};
    batch.forEachWholeRecord(
        record -> {
          if (nextIndex[0]++ == refusedIndex) {
            addRefusedRecord(record, refusal);
          }
        });
  }

  /** The producer gives this refusal to every record of a request's batch, also to valid ones. */
  private void suspectExtremeTimestamps(SinkBatch batch) throws IOException {
    var timestamps = new LongSummaryStatistics();
    batch.forEachWholeRecord(
        record -> {
          if (record.timestamp() != TopicRecord.NO_TIMESTAMP) {
            timestamps.accept(record.timestamp());
          }
        });
    extremeTimestamps.addAll(List.of(timestamps.getMin(), timestamps.getMax()));
  }

  private void addRefusedRecord(TopicRecord<byte[], byte[]> record, Exception refusal) {
    long fingerprint = computeFingerprint(record);
    refusedFingerprints.add(fingerprint);
    acceptedFingerprints.remove(fingerprint);
    if (isSizeRefusal(refusal)) {
      // The limit applies after compression, so only the broker can tell which records exceed it.
      minSuspectSizeBytes = Math.min(minSuspectSizeBytes, getSizeBytes(record) / 2);
    } else if (record.key() == null && refusal instanceof InvalidRecordException) {
      areNullKeysSuspect = true;
    }
  }

  /** Throws if the broker refuses a suspect record of {@code batch} now. */
  void checkBatch(SinkBatch batch) throws IOException {
    if (refusedFingerprints.isEmpty()) {
      return;
    }
    var check = new Check();
    batch.forEachWholeRecord(check);
    if (!check.causesByIndex.isEmpty()) {
      throw new RecordsRefusedException(check.causesByIndex);
    }
  }

  private static boolean isSizeRefusal(Throwable failure) {
    return failure instanceof RecordTooLargeException
        || failure instanceof RecordBatchTooLargeException;
  }

  static long getSizeBytes(TopicRecord<byte[], byte[]> record) {
    return getLength(record.key())
        + getLength(record.value())
        + record.headers().stream()
            .mapToLong(header -> header.name().length() + getLength(header.value()))
            .sum();
  }

  private static long getLength(byte @Nullable [] bytes) {
    return bytes == null ? 0 : bytes.length;
  }

  /** A collision costs a probe or an aborted transaction, and never decides a refusal. */
  private static long computeFingerprint(TopicRecord<byte[], byte[]> record) {
    return ((long) Arrays.hashCode(record.key()) << Integer.SIZE)
        ^ Arrays.hashCode(record.value())
        ^ (31 * record.timestamp() + record.headers().hashCode());
  }

  private final class Check implements SinkBatch.WholeRecordConsumer {
    private final Map<Long, String> causesByIndex = new TreeMap<>();
    private @Nullable String nullKeyCause;
    private long maxTooOldTimestamp = TopicRecord.NO_TIMESTAMP;
    private long maxAcceptableTimestamp = Long.MAX_VALUE;
    private int refusedProbeCount;
    private long nextIndex;

    @Override
    public void acceptRecord(TopicRecord<byte[], byte[]> record) {
      long index = nextIndex++;
      if (causesByIndex.size() < MAX_REPORTED_COUNT) {
        String cause =
            record.key() == null && nullKeyCause != null ? nullKeyCause : probeIfSuspect(record);
        if (cause != null) {
          causesByIndex.put(index, cause);
        }
      }
    }

    private @Nullable String probeIfSuspect(TopicRecord<byte[], byte[]> record) {
      long timestamp = record.timestamp();
      if (timestamp != TopicRecord.NO_TIMESTAMP
          && (timestamp <= maxTooOldTimestamp || timestamp > maxAcceptableTimestamp)) {
        return "Timestamp %d is outside the range that the topic accepts".formatted(timestamp);
      }
      long fingerprint = computeFingerprint(record);
      boolean isSuspect =
          refusedFingerprints.contains(fingerprint)
              || getSizeBytes(record) >= minSuspectSizeBytes
              || extremeTimestamps.contains(record.timestamp())
              || (record.key() == null && areNullKeysSuspect);
      if (!isSuspect
          || refusedProbeCount == MAX_REFUSED_PROBE_COUNT
          || acceptedFingerprints.contains(fingerprint)) {
        return null;
      }
      Exception refusal = prober.probeRecord(record);
      if (refusal == null) {
        acceptedFingerprints.add(fingerprint);
        extremeTimestamps.remove(record.timestamp());
        areNullKeysSuspect &= record.key() != null;
        if (refusedFingerprints.remove(fingerprint)) {
          minSuspectSizeBytes = Long.MAX_VALUE; // The topic's configuration has changed.
        } else if (acceptedFingerprints.size() > MAX_ACCEPTED_PROBE_COUNT) {
          minSuspectSizeBytes = Math.max(minSuspectSizeBytes, getSizeBytes(record) + 1);
        }
        return null;
      }
      refusedProbeCount++;
      if (refusal instanceof InvalidTimestampException) {
        if (timestamp > System.currentTimeMillis()) {
          maxAcceptableTimestamp = timestamp - 1;
        } else {
          maxTooOldTimestamp = timestamp;
        }
      }
      addRefusedRecord(record, refusal);
      String cause = requireNonNullElse(refusal.getMessage(), refusal.toString());
      if (record.key() == null && cause.contains("Compacted topic")) {
        nullKeyCause = cause;
      }
      return isSizeRefusal(refusal)
          ? cause + " The limit is the topic's max.message.bytes, after compression."
          : cause;
    }
  }
}
