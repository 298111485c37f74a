package io.keyflow.worker.task;

/**
 * Consecutive output records of one task for one sink.
 *
 * @param sinkIndex an index in the sinks of the job that wrote it, or {@link #REJECTED_RECORDS}
 * @param records in the encoding of {@code OutputRecords}; never modified
 */
@SuppressWarnings("ArrayRecordComponent") // Shared without a copy; blocks are never compared.
public record OutputBlock(int sinkIndex, int recordCount, byte[] records) {
  /**
   * The sink index of rejected records. Each has no key, and as its value a JSON object on one
   * line, without a line terminator.
   */
  public static final int REJECTED_RECORDS = -1;

  public boolean hasRejectedRecords() {
    return sinkIndex == REJECTED_RECORDS;
  }
}
