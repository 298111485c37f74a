package io.keyflow.state.log;

import io.keyflow.api.codec.ByteWriter;
import io.keyflow.state.memory.SharedBytes;
import java.util.ArrayList;
import java.util.List;

/**
 * Collects records in a heap buffer that stays in the cache, and moves them off-heap in segments of
 * whole records.
 *
 * <p>Thread ownership: the store's writer.
 */
final class SegmentBuffer {

  private static final int SEGMENT_BYTES = 32 << 10;

  private final ByteWriter output = new ByteWriter(0);
  private final List<SharedBytes> segments = new ArrayList<>();
  private long segmentBytes;

  ByteWriter getOutput() {
    return output;
  }

  /** Marks a record boundary, and returns true if that completed a segment. */
  boolean endRecord() {
    if (output.getPosition() < SEGMENT_BYTES) {
      return false;
    }
    completeSegment();
    return true;
  }

  long getSizeBytes() {
    return segmentBytes + output.getPosition();
  }

  /** Empties the buffer. The caller must release the returned segments. */
  List<SharedBytes> takeSegments() {
    if (output.getPosition() > 0) {
      completeSegment();
    }
    List<SharedBytes> result = List.copyOf(segments);
    segments.clear();
    segmentBytes = 0;
    return result;
  }

  /** Moves all records to {@code target}, which must be empty. */
  void moveTo(SegmentBuffer target) {
    target.segments.addAll(segments);
    target.segmentBytes = segmentBytes;
    target.output.writeBytes(output.getArray(), 0, output.getPosition());
    segments.clear();
    segmentBytes = 0;
    output.reset();
  }

  void clear() {
    output.reset();
    takeSegments().forEach(SharedBytes::release);
  }

  private void completeSegment() {
    segments.add(new SharedBytes(output.getArray(), output.getPosition()));
    segmentBytes += output.getPosition();
    output.reset();
  }
}
