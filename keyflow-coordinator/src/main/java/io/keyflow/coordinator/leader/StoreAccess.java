package io.keyflow.coordinator.leader;

/** What a leader knows of its cluster's claim to the checkpoint store (C8). */
public enum StoreAccess {
  /** The leader has not reached the store since its election or its latest pause. */
  UNVERIFIED,
  OWNED,
  /** The latest renewals have failed. An outage does not end the ownership. */
  OWNED_BUT_UNREACHABLE,
  /** The store belongs to another cluster, or to a later state of this cluster's log. */
  CONFLICT
}
