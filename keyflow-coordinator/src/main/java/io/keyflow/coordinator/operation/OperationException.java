package io.keyflow.coordinator.operation;

/** The failure of one of the {@link CoordinatorOperations}. */
public final class OperationException extends RuntimeException {
  private static final long serialVersionUID = 1;

  /** Determines how a caller reacts. */
  public enum Reason {
    /** The outcome is unknown; ask the current leader. */
    NOT_LEADER,
    /** The named worker or checkpoint does not exist. */
    NOT_FOUND,
    /** The operation failed or is not possible in the cluster's current state. */
    REJECTED
  }

  private final Reason reason;

  public OperationException(Reason reason, String message) {
    super(message);
    this.reason = reason;
  }

  public Reason getReason() {
    return reason;
  }
}
