package io.keyflow.query.execution;

/** How a query ended. The lower-case name is the {@code outcome} tag of the query counter. */
public enum Outcome {
  FOUND,
  ABSENT,
  /** Another worker owns the key group. */
  REDIRECTED,
  /** This worker owns the key group, but may not answer yet. */
  RECOVERING,
  /** This node does not know the current owner. */
  ISOLATED,
  OVERLOADED,
  /** This read alone has no answer yet, as when its wait has timed out. */
  PENDING,
  /** The key or the view name is invalid. */
  INVALID,
  /** The job's view function threw an exception, or the read exceeded its size limit or timeout. */
  FAILED
}
