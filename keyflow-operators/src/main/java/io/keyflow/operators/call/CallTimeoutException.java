package io.keyflow.operators.call;

import java.time.Duration;

/** A call of the job's code exceeded its timeout. The stack trace is that of the call. */
public final class CallTimeoutException extends RuntimeException {
  private static final long serialVersionUID = 1;

  private final boolean isAbandoned;

  public CallTimeoutException(
      Duration timeout, StackTraceElement[] stackTrace, boolean isAbandoned) {
    super(
        "The call did not return within worker.function-timeout (%d ms)%s"
            .formatted(timeout.toMillis(), stackTrace.length == 0 ? "" : ", at " + stackTrace[0]));
    setStackTrace(stackTrace);
    this.isAbandoned = isAbandoned;
  }

  /** Returns whether the call ignored its cancellation, so that a retry may cost another thread. */
  public boolean isAbandoned() {
    return isAbandoned;
  }
}
