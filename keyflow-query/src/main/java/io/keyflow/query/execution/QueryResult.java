package io.keyflow.query.execution;

import io.keyflow.routing.WorkerLocation;

/** How one query ended. */
public interface QueryResult {
  Outcome getOutcome();

  /** Returns the attempt of an answer. */
  long getAttempt();

  /** Returns the version of an answer. */
  long getVersion();

  /** Returns whether an answer depends on a reference table, which its version does not cover. */
  boolean hasTableLookup();

  /** Returns a checksum of the value if {@link #hasTableLookup}, and otherwise 0. */
  long getTableValueChecksum();

  /** Returns the owner after {@code REDIRECTED}. */
  WorkerLocation getOwner();

  /** Returns the cause after an outcome that is neither an answer nor a redirect. */
  String getErrorMessage();

  /** Returns whether the outcome is an answer, which has an envelope. */
  default boolean isAnswer() {
    return getOutcome() == Outcome.FOUND || getOutcome() == Outcome.ABSENT;
  }
}
