package io.keyflow.operators.async;

import java.util.concurrent.Executor;

/**
 * What a task sets and reads of its operator's asynchronous calls. An event is <i>pending</i> from
 * its arrival until its result is emitted or its key fails. Only a {@code mapAsync} stage has any.
 *
 * <p>Thread ownership: the keyed task's thread.
 */
public interface AsyncCalls {
  /**
   * The task that runs the calls.
   *
   * @param taskCount the number of tasks that share the stage's capacity
   * @param completionListener runs on the thread that completes a call
   * @param cancellationExecutor runs cancellations, which invoke the job's callbacks
   * @param discardsEvents whether events are dropped without a call, as in a warm-up
   */
  record Host(
      int taskCount,
      Runnable completionListener,
      Executor cancellationExecutor,
      boolean discardsEvents) {
    public static final Host STANDALONE = new Host(1, () -> {}, Runnable::run, false);
  }

  void setHost(Host host);

  /**
   * While {@code isPaused}, the calls that have begun continue. So do held keys with the events
   * behind them, as in any other stage, because later stages may free their state only afterwards.
   */
  void setPaused(boolean isPaused);

  /** Sets the time up to which all input precedes the events that arrive from now on (T1). */
  void setInputDueMillis(long dueMillis);

  /** Marks the events that are pending now. */
  void markPendingEvents();

  /** Returns whether an event that {@link #markPendingEvents} has marked is still pending. */
  boolean hasMarkedEvents();

  /** Returns the number of calls that await their completion. */
  int getRunningCallCount();

  /** Returns whether events wait for the capacity, or for the earlier calls of their key. */
  boolean isSaturated();
}
