package io.keyflow.api.graph;

/** A stage's function that can apply part of an event before it rejects the rest. */
public interface PartialRejection {
  /** Returns true if resubmitting a rejected event could count it twice. */
  boolean mayApplyRejectedEvents();
}
