package io.keyflow.api.format;

import io.keyflow.api.codec.ByteWriter;

/** The encoding of a sink's records. Implementations are immutable and shared by all threads. */
@FunctionalInterface
public interface SinkFormat<T> {
  /**
   * Appends the record's key, if it has one, to {@code keyOutput} and its value to {@code
   * valueOutput}.
   */
  void encode(T event, ByteWriter keyOutput, ByteWriter valueOutput);
}
