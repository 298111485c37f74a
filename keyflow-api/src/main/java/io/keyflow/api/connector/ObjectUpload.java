package io.keyflow.api.connector;

import java.io.Closeable;
import java.io.IOException;

/**
 * An object that is being written in bounded memory. It is invisible until committed. Calls never
 * overlap.
 */
public interface ObjectUpload extends Closeable {
  /** Appends bytes. The caller may reuse {@code array} afterwards. */
  void write(byte[] array, int offset, int length) throws IOException;

  /** Makes the whole object visible and durable. After an exception it may or may not exist. */
  void commit() throws IOException;

  /** Releases resources, and discards the content unless {@link #commit} was called. */
  @Override
  void close() throws IOException;
}
