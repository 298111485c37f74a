package io.keyflow.coordinator.status;

/**
 * How evenly the assignment spreads the job.
 *
 * @param loadRatio the greatest load of a worker over the mean; 0 unless loads are in use
 * @param sizeRatio the greatest state size of a worker over the mean; 0 without state
 */
public record BalanceStatus(State state, double loadRatio, double sizeRatio) {
  /** What the leader does about the balance. */
  public enum State {
    /** Some worker has not reported on the present assignment yet. */
    MEASURING,
    /** The load is too low to matter, so plans use counts and sizes. */
    LOW_LOAD,
    /** No worker is both well above its share and short of CPU time or memory. */
    BALANCED,
    /** A worker is above its share, but not for long enough yet. */
    OBSERVING,
    REBALANCING,
    /** A worker stays above its share, and no move would help, as with one hot key or split. */
    INDIVISIBLE
  }
}
