package io.keyflow.api.connector;

import static java.util.Objects.requireNonNullElse;

import io.keyflow.api.format.TopicRecord;
import java.io.IOException;
import org.jspecify.annotations.Nullable;

/**
 * One sink's records of one checkpoint, streamed from the checkpoint store in a repeatable order.
 */
@FunctionalInterface
public interface SinkBatch {
  /** Receives records and may retain their arrays. */
  @FunctionalInterface
  interface RecordConsumer {
    /** Receives one record. A null key or value arrives as an empty array. */
    void accept(byte[] key, byte[] value) throws IOException;
  }

  /** Receives records whose key and value can each be null, empty or not empty. */
  @FunctionalInterface
  interface NullableRecordConsumer {
    void accept(byte @Nullable [] key, byte @Nullable [] value) throws IOException;

    /** Receives a record with its timestamp and headers. By default they are left out. */
    default void acceptRecord(TopicRecord<byte[], byte[]> record) throws IOException {
      accept(record.key(), record.value());
    }
  }

  /** Receives records with their timestamps and headers. */
  @FunctionalInterface
  interface WholeRecordConsumer extends NullableRecordConsumer {
    @Override
    void acceptRecord(TopicRecord<byte[], byte[]> record) throws IOException;

    @Override
    default void accept(byte @Nullable [] key, byte @Nullable [] value) throws IOException {
      acceptRecord(TopicRecord.<byte[], byte[]>of(key, value));
    }
  }

  /** Streams the records to a sink that does not distinguish null from empty. */
  void forEachRecord(RecordConsumer consumer) throws IOException;

  /** Streams the records with the exact keys and values that the sink's format wrote. */
  default void forEachNullableRecord(NullableRecordConsumer consumer) throws IOException {
    forEachRecord((key, value) -> consumer.accept(key.length == 0 ? null : key, value));
  }

  /** Streams the records with all that the sink's format gave them. */
  default void forEachWholeRecord(WholeRecordConsumer consumer) throws IOException {
    forEachNullableRecord(consumer);
  }

  /** The records of a batch that distinguishes null from empty. */
  @FunctionalInterface
  interface NullableRecords {
    void forEachRecord(NullableRecordConsumer consumer) throws IOException;
  }

  static SinkBatch of(NullableRecords records) {
    byte[] empty = new byte[0];
    return new SinkBatch() {
      @Override
      public void forEachRecord(RecordConsumer consumer) throws IOException {
        records.forEachRecord(
            (key, value) ->
                consumer.accept(requireNonNullElse(key, empty), requireNonNullElse(value, empty)));
      }

      @Override
      public void forEachNullableRecord(NullableRecordConsumer consumer) throws IOException {
        records.forEachRecord(consumer);
      }
    };
  }
}
