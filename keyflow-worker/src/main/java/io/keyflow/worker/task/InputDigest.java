package io.keyflow.worker.task;

import io.keyflow.operators.RecordLayout;
import io.keyflow.operators.RecordMetadata;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;

/**
 * For each split, the count and a 64-bit hash of a sequence of records. It covers their order,
 * offsets, inputs, keys and payloads, but not their timestamps, which depend on when they were
 * read.
 *
 * <p>Thread ownership: a keyed task's thread.
 */
final class InputDigest {
  private static final VarHandle INT64 =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);
  private static final long MULTIPLIER = 0x9E3779B97F4A7C15L;

  private final RecordMetadata metadata = new RecordMetadata();
  private final long[] counts;
  private final long[] hashes;

  InputDigest(int splitCount) {
    counts = new long[splitCount];
    hashes = new long[splitCount];
  }

  long getCount(int split) {
    return counts[split];
  }

  long getHash(int split) {
    return hashes[split];
  }

  void addRecord(byte[] records, int start) {
    RecordLayout.readMetadata(records, start, metadata);
    int split = metadata.getSplit();
    int sizeBytes = RecordLayout.getRecordSize(records, start);
    int end = start + sizeBytes;
    long hash = mixWord(hashes[split], metadata.getSourceOffset());
    hash =
        mixWord(
            hash,
            ((long) sizeBytes << Integer.SIZE)
                + 2L * RecordLayout.getKeyLength(records, start)
                + RecordLayout.getInputIndex(records, start));
    int position = start + RecordLayout.HEADER_BYTES;
    for (; position + Long.BYTES <= end; position += Long.BYTES) {
      hash = mixWord(hash, (long) INT64.get(records, position));
    }
    if (position < end) {
      long lastWord = (long) INT64.get(records, end - Long.BYTES);
      hash = mixWord(hash, lastWord >>> (Byte.SIZE * (position + Long.BYTES - end)));
    }
    hashes[split] = hash;
    counts[split]++;
  }

  /** A bijection of each argument, so a single differing word always changes the hash. */
  private static long mixWord(long hash, long word) {
    long scrambled = word * MULTIPLIER;
    long product = (hash ^ ((scrambled ^ (scrambled >>> 29)) * MULTIPLIER)) * MULTIPLIER;
    return product ^ (product >>> 32);
  }
}
