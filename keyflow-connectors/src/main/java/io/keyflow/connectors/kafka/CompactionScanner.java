package io.keyflow.connectors.kafka;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.keyflow.api.codec.DecodeException;
import io.keyflow.connectors.kafka.PartitionInspector.Leader;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Function;
import java.util.function.LongConsumer;
import java.util.stream.LongStream;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.errors.OffsetOutOfRangeException;
import org.apache.kafka.common.errors.ThrottlingQuotaExceededException;
import org.apache.kafka.common.record.internal.RecordBatch;

/**
 * Finds the offsets of one partition whose records compaction has removed.
 *
 * <p>Thread ownership: that of the inspector. Every method blocks.
 */
final class CompactionScanner {
  private static final int FETCH_BYTES = 64 << 10;
  private static final int MAX_FETCH_ATTEMPT_COUNT = 10;

  private final PartitionInspector inspector;
  private final Leader leader;
  private final BatchDecoder decoder = new BatchDecoder(/* checksCrcs= */ true);

  CompactionScanner(PartitionInspector inspector, Leader leader) {
    this.inspector = inspector;
    this.leader = leader;
  }

  /** Returns whether one fetch from {@code offset} lacks the record of an offset. */
  boolean hasOffsetGap(long offset) {
    return inspectBatches(
        offset,
        batches -> {
          long expectedOffset = offset;
          for (FetchedBatch batch : batches) {
            RecordBatch header = batch.header();
            if (header.countOrNull() != null && !hasAllOffsets(header, expectedOffset)) {
              return true;
            }
            expectedOffset = header.nextOffset();
          }
          return false;
        });
  }

  /**
   * Returns those of the ascending {@code offsets} that precede the log's end and have no record.
   */
  long[] findMissingOffsets(long[] offsets) {
    long highWatermark = inspector.fetchHighWatermark(leader);
    long[] candidates = Arrays.stream(offsets).filter(offset -> offset < highWatermark).toArray();
    LongStream.Builder missing = LongStream.builder();
    int emptyFetchCount = 0;
    for (int index = 0; index < candidates.length; ) {
      int firstIndex = index;
      index =
          inspectBatches(
              candidates[firstIndex],
              batches -> {
                int nextIndex = firstIndex;
                for (FetchedBatch batch : batches) {
                  nextIndex = scanBatch(batch, candidates, nextIndex, missing);
                }
                return nextIndex;
              });
      if (index > firstIndex) {
        emptyFetchCount = 0;
      } else if (candidates[index] < inspector.fetchStartOffset(leader)) {
        missing.add(candidates[index++]);
      } else if (++emptyFetchCount == MAX_FETCH_ATTEMPT_COUNT) {
        // An empty response proves nothing: a slow read of tiered storage also gives one.
        throw new KafkaException(
            "the broker returns no batch at or after offset " + candidates[index]);
      }
    }
    return missing.build().toArray();
  }

  /** Returns the index of the first of {@code offsets} that follows {@code batch}. */
  private int scanBatch(FetchedBatch batch, long[] offsets, int firstIndex, LongConsumer missing) {
    int endIndex = firstIndex;
    while (endIndex < offsets.length && offsets[endIndex] <= batch.header().lastOffset()) {
      endIndex++;
    }
    if (endIndex == firstIndex || hasAllOffsets(batch.header(), offsets[firstIndex])) {
      return endIndex;
    }
    try {
      decoder.verifyBatch(batch);
      decoder.openBatch(batch);
      long recordOffset = -1;
      for (int index = firstIndex; index < endIndex; index++) {
        while (recordOffset < offsets[index]) {
          recordOffset = decoder.readRecord() ? decoder.getOffset() : Long.MAX_VALUE;
        }
        if (recordOffset != offsets[index]) {
          missing.accept(offsets[index]);
        }
      }
      return endIndex;
    } catch (IOException | DecodeException e) {
      throw new KafkaException(e);
    } finally {
      decoder.closeBatch();
    }
  }

  /** Returns whether {@code header} shows a record at each offset from {@code firstOffset} on. */
  private static boolean hasAllOffsets(RecordBatch header, long firstOffset) {
    Integer recordCount = header.countOrNull();
    return recordCount != null
        && header.baseOffset() <= firstOffset
        && recordCount == header.nextOffset() - header.baseOffset();
  }

  /** Waits out the client's quota. An offset outside the log has no batches. */
  private <T> T inspectBatches(long offset, Function<List<FetchedBatch>, T> inspection) {
    for (int fetchCount = 1; ; fetchCount++) {
      try {
        return inspector.inspectBatches(leader, offset, FETCH_BYTES, inspection);
      } catch (OffsetOutOfRangeException _) {
        return inspection.apply(List.of());
      } catch (ThrottlingQuotaExceededException e) {
        if (fetchCount == MAX_FETCH_ATTEMPT_COUNT) {
          throw e;
        }
        LockSupport.parkNanos(MILLISECONDS.toNanos(e.throttleTimeMs()));
      }
    }
  }
}
