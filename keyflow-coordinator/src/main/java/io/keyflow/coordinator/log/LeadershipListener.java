package io.keyflow.coordinator.log;

/** Receives this member's role changes, in order, from any thread. No method blocks. */
public interface LeadershipListener {
  /** This member leads {@code term} and has applied every entry of earlier terms. */
  void onLeadershipAcquired(long term);

  /** This member is not the leader. May be called repeatedly. */
  void onLeadershipLost();
}
