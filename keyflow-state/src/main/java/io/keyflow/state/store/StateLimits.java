package io.keyflow.state.store;

import io.keyflow.state.StateLimitException;

/**
 * The sizes that a transaction checks before it allocates memory for them.
 *
 * @param maxCallBytes the limit of one transaction's writes, and of each list or map that it reads
 *     as a whole
 * @param maxKeyGroupBytes the size of a key group beyond which its large keys cannot grow
 * @param minSpillBytes the size of a list's tail from which it is moved to the list's prefix
 */
record StateLimits(
    int maxCallBytes, long maxKeyGroupBytes, int minSpillBytes, ListLoadBudget listLoads) {
  /** The call that reads a loaded list needs as much again for its copy, and for the elements. */
  private static final ListLoadBudget PROCESS_LIST_LOADS =
      new ListLoadBudget(Runtime.getRuntime().maxMemory() / 3);

  private static final int MAX_CHUNK_FACTOR = 16;

  /** With the reserve and the held events, every snapshot block fits an array. */
  static final StateLimits DEFAULT = new StateLimits(256 << 20, 1L << 30, 8 << 10);

  /** The heap that a buffered write to a map or of a timer takes, beyond its bytes. */
  static final int CHILD_WRITE_OVERHEAD_BYTES = 128;

  /** A key with more map entries is large. */
  static final int MAX_SMALL_KEY_MAP_SIZE = 1024;

  StateLimits(int maxCallBytes, long maxKeyGroupBytes, int minSpillBytes) {
    this(maxCallBytes, maxKeyGroupBytes, minSpillBytes, PROCESS_LIST_LOADS);
  }

  /** Small keys may use an eighth more, so that a key that fills its key group fails alone. */
  long getKeyGroupLimitBytes(boolean isLargeKey) {
    return isLargeKey ? maxKeyGroupBytes : maxKeyGroupBytes + maxKeyGroupBytes / 8;
  }

  /** A key whose values and lists, or whose writes in one transaction, take more is large. */
  long getMaxSmallKeyBytes() {
    return maxKeyGroupBytes / MAX_SMALL_KEY_MAP_SIZE;
  }

  /** A chunk of a list's prefix ends with the element that reaches this size. */
  int getMaxChunkBytes() {
    return minSpillBytes * MAX_CHUNK_FACTOR;
  }

  void checkWriteSize(long sizeBytes) {
    if (sizeBytes > maxCallBytes) {
      throw createWriteFailure();
    }
  }

  StateLimitException createWriteFailure() {
    return new StateLimitException(
        "The state that one call writes exceeds the limit of %d bytes".formatted(maxCallBytes));
  }

  StateLimitException createReadFailure() {
    return new StateLimitException(
        "The list or map exceeds the limit of %d bytes for reading it as a whole"
            .formatted(maxCallBytes));
  }
}
