package io.keyflow.api.format;

import io.keyflow.api.codec.ByteWriter;
import java.util.List;

/** The encoding of a sink's records. Implementations are immutable and shared by all threads. */
@FunctionalInterface
public interface SinkFormat<T> {
  /**
   * Appends the record's key to {@code keyOutput} and its value to {@code valueOutput}, together at
   * most 16 MiB. An output to which nothing is written is null. Writing an empty array or string
   * makes it empty.
   */
  void encode(T event, ByteWriter keyOutput, ByteWriter valueOutput);

  /** Returns the record's headers, which count towards its size. */
  default List<RecordHeader> getHeaders(T event) {
    return List.of();
  }

  /** Returns the record's timestamp in epoch milliseconds, or {@link TopicRecord#NO_TIMESTAMP}. */
  default long getTimestamp(T event) {
    return TopicRecord.NO_TIMESTAMP;
  }
}
