package io.keyflow.query.backend;

/**
 * A worker's latest lease, by its own clock.
 *
 * @param requestNanos when the earliest of the heartbeats whose grants form the lease was sent
 * @param deadlineNanos when the first of those grants ends
 */
public record LeaseTerm(long requestNanos, long deadlineNanos) {
  public static final LeaseTerm NONE = new LeaseTerm(0, 0);
}
