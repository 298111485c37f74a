package io.keyflow.worker.segment;

import io.keyflow.state.cold.SegmentUsage;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;

/**
 * What a worker holds for other owners. One thread fills it, and then publishes it.
 *
 * @param keyGroups those of which it has a copy in every stage
 * @param segments those to which any copy refers
 */
public record HeldSegments(BitSet keyGroups, List<SegmentUsage> segments) {
  public HeldSegments() {
    this(new BitSet(), new ArrayList<>());
  }
}
