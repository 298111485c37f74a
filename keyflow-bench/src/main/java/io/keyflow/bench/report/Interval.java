package io.keyflow.bench.report;

/** A half-open interval of epoch milliseconds. */
public record Interval(long startMillis, long endMillis) {
  public double toSeconds() {
    return (endMillis - startMillis) / 1e3;
  }

  /** Returns the whole epoch seconds within this interval. */
  public Interval alignToSeconds() {
    return new Interval(Math.ceilDiv(startMillis, 1000) * 1000, endMillis / 1000 * 1000);
  }

  public boolean containsTime(long timeMillis) {
    return timeMillis >= startMillis && timeMillis < endMillis;
  }

  Interval intersectWith(Interval other) {
    return new Interval(
        Math.max(startMillis, other.startMillis), Math.min(endMillis, other.endMillis));
  }
}
