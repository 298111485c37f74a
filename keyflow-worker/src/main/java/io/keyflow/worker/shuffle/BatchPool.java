package io.keyflow.worker.shuffle;

import org.jctools.queues.MpmcArrayQueue;

/**
 * Reuses the arrays of large batches. A small batch gets an array of its exact size, so that a
 * queue never occupies more than twice its credit. Thread-safe.
 */
final class BatchPool {
  private static final int ARRAY_SIZE_BYTES = 64 << 10;
  private static final int MAX_FREE_ARRAY_COUNT = 256;

  /**
   * A writer ends a batch at this size, which leaves room for its last record in a pooled array.
   */
  static final int FULL_BATCH_BYTES = ARRAY_SIZE_BYTES - (4 << 10);

  private final MpmcArrayQueue<byte[]> freeArrays = new MpmcArrayQueue<>(MAX_FREE_ARRAY_COUNT);

  /** Returns a batch whose content the caller must write. */
  RecordBatch allocateBatch(int sizeBytes) {
    if (sizeBytes < ARRAY_SIZE_BYTES / 2 || sizeBytes > ARRAY_SIZE_BYTES) {
      return new RecordBatch(new byte[sizeBytes], sizeBytes);
    }
    byte[] array = freeArrays.relaxedPoll();
    return new RecordBatch(array == null ? new byte[ARRAY_SIZE_BYTES] : array, sizeBytes);
  }

  void releaseBatch(RecordBatch batch) {
    if (batch.getArray().length == ARRAY_SIZE_BYTES) {
      freeArrays.relaxedOffer(batch.getArray());
    }
  }
}
