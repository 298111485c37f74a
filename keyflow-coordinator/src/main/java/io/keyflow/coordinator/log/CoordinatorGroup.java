package io.keyflow.coordinator.log;

import io.keyflow.protocol.CoordinatorConfigurations;
import io.keyflow.protocol.NodeAddress;
import io.keyflow.protocol.coordinators.CoordinatorConfiguration;
import io.keyflow.protocol.coordinators.CoordinatorReport;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/**
 * The other members of the consensus group. Requests take the same network path as the log, so a
 * leader that can commit also gets replies from a majority. Thread-safe; no method blocks.
 */
public interface CoordinatorGroup {
  /** Returns empty text while this node has an empty disk and is no member. */
  String getMemberName();

  /**
   * Returns the newest configuration that this member knows, with the addresses and disk IDs that
   * it has observed. Where they differ from those in the log, the leader records them.
   */
  CoordinatorConfiguration getConfiguration();

  /** Returns the present names of the other members, including one that is no voter. */
  List<String> getPeerNames();

  /** Sets the source of this member's replies to {@link #fetchView}. Any thread may call it. */
  void setViewSupplier(Supplier<CompletableFuture<byte[]>> supplier);

  /** Requests any member's view, also this one's. Completes in bounded time, on any thread. */
  CompletableFuture<byte[]> fetchView(String peerName);

  /**
   * Asks a follower to start an election at once. Appends fail for a fraction of a second. If the
   * transfer fails, this member remains the leader.
   */
  void transferLeadership(String peerName);

  /**
   * On the leader, gives the votes in Raft to one of the applied configuration's {@link
   * CoordinatorConfigurations#listRaftVoterSets voter sets}. A new member first follows without a
   * vote until it has caught up. Calls take effect in their order, and a later call or a transfer
   * fails one whose member has not caught up.
   *
   * @return a future that completes once these voters are committed. Failure means that the outcome
   *     is unknown.
   */
  default CompletableFuture<?> setVoters(List<String> names) {
    return CompletableFuture.failedFuture(new UnsupportedOperationException("Fixed members"));
  }

  /** Asks the node at {@code address}, which need not be a member. Completes in bounded time. */
  default CompletableFuture<CoordinatorReport> fetchReport(NodeAddress address) {
    return CompletableFuture.failedFuture(new UnsupportedOperationException("Fixed members"));
  }
}
