package io.keyflow.state.cold;

/** The byte range of a cold key's record. The bytes at an address never change (K13). */
public record ColdAddress(int keyGroup, SegmentId segment, int offset, int length) {}
