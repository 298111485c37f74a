package io.keyflow.api.format;

import io.keyflow.api.codec.DecodeException;
import io.keyflow.api.connector.RecordAttributes;

/**
 * Decodes the values of source records. It receives no tombstones, which are skipped. Used by one
 * thread at a time, so it may reuse buffers.
 */
@FunctionalInterface
public interface RecordDecoder<T> {
  /**
   * Decodes one record. The result must not refer to {@code array}.
   *
   * @throws DecodeException if the record is invalid; the engine keeps it as a rejected record
   */
  T decode(byte[] array, int offset, int length);

  /**
   * Decodes a record's key or value, whose schema a header may name. By default it ignores headers.
   *
   * @param attributes has at least the record's headers
   */
  default T decodeWithHeaders(
      byte[] array, int offset, int length, RecordAttributes attributes, boolean isKey) {
    return decode(array, offset, length);
  }
}
