package io.keyflow.coordinator.leader;

/**
 * The phases of one step of the leader, in order. A {@link LeaderComponent} sees the results of all
 * earlier phases of the same step, and must not depend on the order within its own.
 */
public enum StepPhase {
  /** Derives the members, the suspects and the store's owner from the log and the heartbeats. */
  OBSERVE,
  /**
   * Sends the plans, which precede the commands of all later phases, and observes whether the
   * members hold leases.
   */
  ACTIVATE,
  /** Records what has changed for these members: registrations and recovery timelines. */
  RECORD,
  /** Sends the cluster state. */
  NOTIFY,
  /** Completes, aborts and triggers checkpoints. */
  CHECKPOINT,
  /** Finds unhealthy workers and unreachable dependencies, and applies operators' commands. */
  DIAGNOSE,
  /** Continues a handoff or a transfer of leadership. */
  MOVE,
  /** Decides on the next attempt or handoff, given the state of the one in progress. */
  PLAN,
  /** Work that no other component waits for within the step. */
  MAINTAIN
}
