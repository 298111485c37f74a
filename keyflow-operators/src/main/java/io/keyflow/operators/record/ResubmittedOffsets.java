package io.keyflow.operators.record;

/**
 * Marks the events that derive from a resubmitted record, in the sign bit of their source offset.
 * The mark so passes through stages and held keys without enlarging any event.
 */
public final class ResubmittedOffsets {
  private ResubmittedOffsets() {}

  public static long addMark(long offset) {
    return offset | Long.MIN_VALUE;
  }

  public static boolean hasMark(long offset) {
    return offset < Integer.MIN_VALUE;
  }

  public static long removeMark(long offset) {
    return hasMark(offset) ? offset & Long.MAX_VALUE : offset;
  }
}
