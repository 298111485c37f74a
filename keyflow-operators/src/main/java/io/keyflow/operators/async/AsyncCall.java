package io.keyflow.operators.async;

import java.util.concurrent.CompletionStage;
import org.jspecify.annotations.Nullable;

/**
 * The attempts to get the result for one event. It is <i>running</i> while it has a stage,
 * <i>finished</i> once it has a result or a failure, and otherwise awaits a retry or is discarded.
 *
 * <p>Thread ownership: the keyed task.
 */
public final class AsyncCall<O> {
  final KeyCalls<O> keyCalls;
  final long sequence;

  /** Unique in its scheduler. */
  final long number;

  int attemptCount;

  /** Of the timeout or the backoff. */
  long deadlineNanos;

  @Nullable CompletionStage<O> stage;
  @Nullable O result;
  @Nullable Throwable failure;

  AsyncCall(KeyCalls<O> keyCalls, long sequence, long number) {
    this.keyCalls = keyCalls;
    this.sequence = sequence;
    this.number = number;
  }

  public @Nullable O getResult() {
    return result;
  }

  /** Returns the failure of the last attempt, or null if there is a result. */
  public @Nullable Throwable getFailure() {
    return failure;
  }

  boolean isFinished() {
    return result != null || failure != null;
  }
}
