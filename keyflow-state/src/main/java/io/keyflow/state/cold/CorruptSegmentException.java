package io.keyflow.state.cold;

/** Bytes that were read from a segment are damaged, or are not those that a stub refers to. */
public final class CorruptSegmentException extends RuntimeException {
  private static final long serialVersionUID = 1;

  public CorruptSegmentException(SegmentId segment, int offset, String reason) {
    super("Segment %s is corrupt at offset %d: %s".formatted(segment, offset, reason));
  }
}
