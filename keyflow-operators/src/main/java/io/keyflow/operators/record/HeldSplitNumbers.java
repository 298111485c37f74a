package io.keyflow.operators.record;

/**
 * Marks the events that derive from a held event, in a bit of their split number. That number comes
 * from a name, which another split can have taken while the event was held.
 */
public final class HeldSplitNumbers {
  private static final int MARK = 1 << 30;

  private HeldSplitNumbers() {}

  /** Leaves {@link RecordLayout#NO_SPLIT} unchanged. */
  public static int addMark(int splitNumber) {
    return splitNumber | MARK;
  }

  public static boolean hasMark(int splitNumber) {
    return splitNumber >= MARK;
  }

  public static int removeMark(int splitNumber) {
    return hasMark(splitNumber) ? splitNumber - MARK : splitNumber;
  }
}
