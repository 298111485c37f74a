package io.keyflow.api.format;

import io.keyflow.api.codec.DecodeException;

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
}
