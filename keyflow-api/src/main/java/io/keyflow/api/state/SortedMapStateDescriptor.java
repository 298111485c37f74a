package io.keyflow.api.state;

import io.keyflow.api.codec.Codec;
import io.keyflow.api.evolution.SortKeyFormat;

/**
 * Declares a map per key whose entries are ordered by their map keys.
 *
 * <p>A map key is a boolean, a number, a {@code String}, a {@code byte[]}, an enum, a {@code UUID},
 * an {@code Instant}, a {@code Duration}, a local date or time, or a record of these. Values have
 * their natural order, except that the bytes of arrays and UUIDs are unsigned. Records are compared
 * field by field, and an empty optional field comes first.
 */
public record SortedMapStateDescriptor<K, V>(String name, Codec<K> keyCodec, Codec<V> valueCodec)
    implements StateDescriptor {
  public SortedMapStateDescriptor {
    var _ = new SortKeyFormat(name, keyCodec.getSchema()); // Refuses a type without an order.
  }
}
