package io.keyflow.runtime;

/** A duty cycle whose steps run one after another. An exception from it stops the process. */
@FunctionalInterface
public interface Tasklet {
  /** Result of {@link #runStep}: more work is ready. */
  long RUN_AGAIN = 0;

  /** Result of {@link #runStep}: nothing to do before {@link Handle#wakeUp}. */
  long WAIT_FOR_WAKE_UP = Long.MAX_VALUE;

  /**
   * Does a bounded amount of work.
   *
   * @return the longest time in nanoseconds until the next call; a wake-up ends the wait early
   */
  long runStep();

  /**
   * Returns whether the next step may run on another thread than the previous one, and waits for
   * nothing. Called between steps. See {@link NodeEnvironment#createSharedTransport}.
   */
  default boolean canShareThread() {
    return false;
  }

  /** Releases resources on the tasklet's thread after {@link Handle#stop}. */
  default void onStop() {}

  /** Controls a started tasklet from any thread. */
  interface Handle {
    /** Ensures that a step starts after this call. Cheap while the tasklet is running. */
    void wakeUp();

    /** Ends the duty cycle after the current step, without waiting for it. */
    void stop();
  }
}
