package io.keyflow.api.format;

/** The encoding of a source's records. Implementations are immutable and shared by all threads. */
@FunctionalInterface
public interface SourceFormat<T> {
  /** Returns a decoder for use by one thread. */
  RecordDecoder<T> createDecoder();
}
