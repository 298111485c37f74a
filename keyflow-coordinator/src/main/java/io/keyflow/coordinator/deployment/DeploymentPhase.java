package io.keyflow.coordinator.deployment;

/**
 * The phases of a deployment. Only the log entry between SWITCHING and STARTING changes anything
 * (J2), and a new leader knows only the deployments that have passed it.
 *
 * <pre>
 * LOADING   → CHECKED    the request is only a check, and the job would be accepted
 * LOADING   → PREPARING  the store has the jar, and the leader has loaded and checked the job
 * PREPARING → SWITCHING  every member has loaded the job and warmed it up
 * SWITCHING → PREPARING  a member that has joined since has not
 * SWITCHING → STARTING   the log has an attempt with the new job, from the old job's last barrier
 * STARTING  → DEPLOYED   the new job serves, or an operator has stopped the job
 * STARTING  → REPLACED   a later deployment came first
 * earlier   → REFUSED    a check or a warm-up has failed, or a phase has timed out
 * </pre>
 */
public enum DeploymentPhase {
  LOADING,
  PREPARING,
  SWITCHING,
  STARTING,
  CHECKED,
  DEPLOYED,
  REPLACED,
  REFUSED;

  public boolean isFinal() {
    return switch (this) {
      case LOADING, PREPARING, SWITCHING, STARTING -> false;
      case CHECKED, DEPLOYED, REPLACED, REFUSED -> true;
    };
  }

  /** Returns whether the deployment may still change the job. */
  boolean isPending() {
    return !isFinal() && this != STARTING;
  }
}
