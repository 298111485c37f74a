package io.keyflow.worker.shuffle;

/**
 * Decides when one epoch's partly filled batches and watermarks are sent.
 *
 * <p>Thread ownership: the exchange thread.
 */
interface FlushPolicy {
  /**
   * Follows each pass of the routers.
   *
   * @param hasReceived whether a message has arrived since the previous pass
   */
  void requestFlush(long nowNanos, boolean hasReceived);

  /** Returns whether records that arrive now would wait for a timer that is already running. */
  default boolean isTicking() {
    return false;
  }

  /** Ensures that nothing more is sent, when the epoch has ended. */
  void cancelTimers();
}
