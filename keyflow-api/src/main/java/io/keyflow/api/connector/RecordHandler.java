package io.keyflow.api.connector;

import org.jspecify.annotations.Nullable;

/** Receives the records of {@link SourceReader#poll}. Arrays are valid only during the call. */
public interface RecordHandler {
  /**
   * Receives one record.
   *
   * @param timestampMillis when the source received the record, in epoch milliseconds; negative if
   *     unknown
   * @param array null if the record has no value, such as a Kafka tombstone
   */
  void onRecord(
      int splitIndex,
      long recordOffset,
      long timestampMillis,
      byte @Nullable [] array,
      int arrayOffset,
      int length);

  /** Receives one record with its key and headers, which are kept if the record is rejected. */
  default void onRecord(
      int splitIndex,
      long recordOffset,
      long timestampMillis,
      byte @Nullable [] array,
      int arrayOffset,
      int length,
      RecordAttributes attributes) {
    onRecord(splitIndex, recordOffset, timestampMillis, array, arrayOffset, length);
  }

  /**
   * Receives a record that the reader cannot deliver, such as a line over its size limit, with a
   * prefix of its bytes.
   */
  void onInvalidRecord(int splitIndex, long recordOffset, byte[] prefix, String cause);

  /** Receives a record that the reader cannot deliver, with what it knows of its metadata. */
  default void onInvalidRecord(
      int splitIndex,
      long recordOffset,
      long timestampMillis,
      byte[] prefix,
      String cause,
      RecordAttributes attributes) {
    onInvalidRecord(splitIndex, recordOffset, prefix, cause);
  }

  /**
   * Returns whether the poll should end with the record just delivered, because the job's functions
   * are slow. If a reader continues for seconds, the rest of its poll is read again after a seek.
   */
  default boolean shouldEndPoll() {
    return false;
  }
}
