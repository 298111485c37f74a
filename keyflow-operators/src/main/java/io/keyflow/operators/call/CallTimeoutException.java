package io.keyflow.operators.call;

import java.time.Duration;

/** A call of the job's code exceeded its timeout. The stack trace is that of the call. */
public final class CallTimeoutException extends RuntimeException {
  /** The start of each message. */
  public static final String DESCRIPTION = "The call did not return within worker.function-timeout";

  private static final long serialVersionUID = 1;

  private final boolean isAbandoned;

  public CallTimeoutException(
      Duration timeout, StackTraceElement[] stackTrace, boolean isAbandoned) {
    super(
        "%s (%d ms)%s"
            .formatted(
                DESCRIPTION,
                timeout.toMillis(),
                stackTrace.length == 0 ? "" : ", at " + stackTrace[0]));
    setStackTrace(stackTrace);
    this.isAbandoned = isAbandoned;
  }

  /** Returns whether the call ignored its cancellation, so that a retry may cost another thread. */
  public boolean isAbandoned() {
    return isAbandoned;
  }
}
