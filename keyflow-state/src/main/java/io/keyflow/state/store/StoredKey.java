package io.keyflow.state.store;

import io.keyflow.api.codec.ByteReader;
import java.util.List;

/**
 * A copy of one key's state.
 *
 * @param timestamp the source time of the last change
 * @param elementsBySlot the {@link Elements} of each state; those of a map alternate between key
 *     and value
 */
public record StoredKey(
    String key, long version, long timestamp, List<ByteReader> elementsBySlot) {}
