package io.keyflow.worker.shuffle;

/**
 * How far a set of splits has advanced, in epoch milliseconds.
 *
 * @param isIdle whether all of those splits are idle, so that they hold back no other split
 */
public record Watermark(long millis, boolean isIdle) {
  /** The watermark of no splits: the identity of {@link #mergeWith}. */
  public static final Watermark NONE = new Watermark(Long.MIN_VALUE, true);

  /**
   * Returns the minimum of the active watermarks or, if both are idle, the maximum. The operation
   * is associative, so the result does not depend on how splits are grouped into tasks and relays.
   */
  public Watermark mergeWith(Watermark other) {
    if (isIdle != other.isIdle) {
      return isIdle ? other : this;
    }
    return (millis < other.millis) == isIdle ? other : this;
  }
}
