package io.keyflow.operators.call;

/**
 * Unwinds a thread whose call of the job's code returned after another thread took over its work.
 * Code that it passes through must not touch shared state.
 */
public final class CallAbandonedError extends Error {
  private static final long serialVersionUID = 1;

  CallAbandonedError() {
    super("The call returned after it had been abandoned");
  }
}
