package io.keyflow.api.format;

import io.keyflow.api.connector.RecordAttributes;
import org.jspecify.annotations.Nullable;

/** A decoder that also receives keys, headers, timestamps and tombstones. */
@FunctionalInterface
public interface WholeRecordDecoder<T> extends RecordDecoder<T> {
  /** Like {@link #decode}. {@code array} is null for a tombstone. */
  T decodeRecord(
      byte @Nullable [] array,
      int offset,
      int length,
      long timestampMillis,
      RecordAttributes attributes);

  @Override
  default T decode(byte[] array, int offset, int length) {
    return decodeRecord(array, offset, length, TopicRecord.NO_TIMESTAMP, RecordAttributes.NONE);
  }
}
