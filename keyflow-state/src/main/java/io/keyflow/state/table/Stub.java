package io.keyflow.state.table;

import io.keyflow.state.cold.SegmentId;

/**
 * What remains in memory of a cold key (K10): its version, its timestamp and the range of its
 * record. Each stub also states its segment's size, so a {@link StubTable} is derived from stubs.
 */
public record Stub(
    long version, long timestamp, SegmentId segment, int segmentBytes, int offset, int length) {}
