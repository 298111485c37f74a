package io.keyflow.worker.shuffle;

/**
 * The state of everything upstream of a channel. Each one replaces the previous one, so a sender
 * may skip any but the latest.
 *
 * @param isCaughtUp the catch-up marker (R2); never reverts within an attempt
 */
public record Progress(Watermark eventTime, boolean isCaughtUp) implements StreamElement {
  /** What a receiver assumes at the start of an attempt. */
  public static final Progress INITIAL = new Progress(new Watermark(Long.MIN_VALUE, false), false);

  Progress mergeWith(Progress other) {
    return new Progress(eventTime.mergeWith(other.eventTime), isCaughtUp && other.isCaughtUp);
  }
}
