package io.keyflow.state.cold;

/** The bytes of a whole segment. */
@SuppressWarnings("ArrayRecordComponent") // Never compared.
public record Segment(SegmentId id, int keyGroup, byte[] bytes) {}
