package io.keyflow.state.store;

import io.keyflow.api.codec.ByteReader;

/**
 * A copy of a part of a list or a map.
 *
 * @param size the number of elements or entries of the whole state
 * @param isFirst whether the page starts the state, because the cursor was 0 or no longer valid
 * @param nextCursor 0 after the last page
 * @param elements {@link Elements}; for a map, a key and a value for each entry
 */
public record StoredPage(int size, boolean isFirst, long nextCursor, ByteReader elements) {}
