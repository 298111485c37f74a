package io.keyflow.api.format;

import io.keyflow.api.codec.Codec;
import io.keyflow.api.codec.Codecs;
import io.keyflow.api.codec.DecodeException;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A whole record of a source or a sink.
 *
 * @param value null for a tombstone
 * @param timestamp in epoch milliseconds, or {@link #NO_TIMESTAMP}
 * @param headers in order; a name may occur more than once
 */
public record TopicRecord<K, V>(
    @Nullable K key, @Nullable V value, long timestamp, List<RecordHeader> headers) {
  /** A sink gives such a record the time at which it is published. */
  public static final long NO_TIMESTAMP = -1;

  public TopicRecord {
    if (timestamp < NO_TIMESTAMP) {
      throw new DecodeException(
          "The timestamp of a record is %d, expected at least 0".formatted(timestamp));
    }
    headers = List.copyOf(headers);
  }

  /** Returns a record without a timestamp and headers. */
  public static <K, V> TopicRecord<K, V> of(@Nullable K key, @Nullable V value) {
    return new TopicRecord<K, V>(key, value, NO_TIMESTAMP, List.of());
  }

  /** Returns the record that deletes {@code key} from a compacted topic. */
  public static <K, V> TopicRecord<K, V> ofTombstone(K key) {
    return TopicRecord.<K, V>of(key, null);
  }

  /** Returns the codec with which whole records pass through {@code keyBy} or are kept in state. */
  public static <K, V> Codec<TopicRecord<K, V>> createCodec(
      Codec<K> keyCodec, Codec<V> valueCodec) {
    return Codecs.<TopicRecord<K, V>>ofGeneric(TopicRecord.class, keyCodec, valueCodec);
  }

  public boolean isTombstone() {
    return value == null;
  }

  /** Returns the text of the last header called {@code name}, or empty if it is absent or null. */
  public Optional<String> findHeader(String name) {
    return headers.reversed().stream()
        .filter(header -> header.name().equals(name))
        .findFirst()
        .map(RecordHeader::decodeText);
  }

  /** Returns this record with one more header. */
  public TopicRecord<K, V> withHeader(String name, String text) {
    return new TopicRecord<K, V>(
        key,
        value,
        timestamp,
        Stream.concat(headers.stream(), Stream.of(RecordHeader.of(name, text))).toList());
  }

  public TopicRecord<K, V> withTimestamp(long epochMillis) {
    return new TopicRecord<K, V>(key, value, epochMillis, headers);
  }
}
