package io.keyflow.coordinator.status;

/**
 * One coordinator, as the leader sees it.
 *
 * @param name {@code coordinator-N}, by its index in {@code cluster.coordinators}
 * @param nodeName like {@code zone}, empty if it has never answered the leader's process
 */
public record CoordinatorStatus(
    String name, String nodeName, String address, String zone, State state) {
  /** The coordinator's part in the quorum. */
  public enum State {
    LEADER,
    FOLLOWER,
    /** It answers the leader, but has not caught up with the log or grants no leases yet. */
    NOT_READY,
    UNREACHABLE
  }
}
