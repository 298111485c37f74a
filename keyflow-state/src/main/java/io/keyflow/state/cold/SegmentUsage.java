package io.keyflow.state.cold;

/**
 * A segment that a key group needs.
 *
 * @param sizeBytes the size of the segment, or 0 while it is being built
 * @param liveBytes the size of the records that stubs refer to; 0 only for a pending segment
 */
public record SegmentUsage(SegmentId id, int keyGroup, int sizeBytes, int liveBytes) {
  /** The share of garbage above which segments, and packs, are rewritten. */
  public static final double MAX_GARBAGE_SHARE = 0.4;

  /** Returns the size of the object in the store that has this segment. */
  public int getObjectBytes() {
    return id.isPacked() ? id.packBytes() : sizeBytes;
  }
}
