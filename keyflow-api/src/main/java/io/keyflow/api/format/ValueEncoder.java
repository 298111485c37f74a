package io.keyflow.api.format;

import io.keyflow.api.codec.ByteWriter;

/** Encodes the key or the value of an output record. Immutable and shared by all threads. */
@FunctionalInterface
public interface ValueEncoder<T> {
  void encode(T value, ByteWriter output);
}
