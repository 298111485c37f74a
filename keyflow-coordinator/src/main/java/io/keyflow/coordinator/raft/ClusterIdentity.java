package io.keyflow.coordinator.raft;

import io.keyflow.runtime.transport.ForeignPeerException;
import java.security.SecureRandom;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedSet;
import java.util.function.Supplier;
import org.apache.ratis.proto.RaftProtos.RaftRpcRequestProto;
import org.apache.ratis.thirdparty.com.google.protobuf.ByteString;
import org.apache.ratis.thirdparty.com.google.protobuf.UnknownFieldSet;

/**
 * Binds Raft's requests to one cluster, independently of the members' addresses.
 *
 * <p>A member's cluster ID is the one in its log or, while the log has none, the one that its peers
 * reported at its start. Each request carries the sender's cluster ID, and the random process IDs
 * of the sender and the addressee.
 *
 * <p>A member exchanges requests with one process per peer: the latest that it has itself reached
 * at that peer's address. It never returns to an earlier one. Thread-safe.
 */
final class ClusterIdentity {
  /** A field of the request header that Ratis does not define. It has no hook for gRPC headers. */
  private static final int SENDER_FIELD_NUMBER = 7000;

  private static final int MAX_REPLACED_PROCESS_COUNT = 10_000;

  private final long processId = new SecureRandom().nextLong();
  private final Supplier<String> loggedClusterId;
  private final Map<String, Long> processIdsByPeer = new HashMap<>();
  private final SequencedSet<Long> replacedProcessIds = new LinkedHashSet<>();
  private volatile String adoptedClusterId = "";

  ClusterIdentity(Supplier<String> loggedClusterId) {
    this.loggedClusterId = loggedClusterId;
  }

  /** Returns empty text while the cluster is unknown. */
  String getClusterId() {
    String clusterId = loggedClusterId.get();
    return clusterId.isEmpty() ? adoptedClusterId : clusterId;
  }

  long getProcessId() {
    return processId;
  }

  /** Returns 0 before the peer's first report. */
  synchronized long getPeerProcessId(String peerName) {
    return processIdsByPeer.getOrDefault(peerName, 0L);
  }

  /**
   * Takes the process of {@code report} for the peer, unless a later one is known.
   *
   * @param previousProcessId the peer's process ID from before the report was requested
   * @return whether the report is from the peer's current process
   */
  synchronized boolean recordPeer(String peerName, long previousProcessId, MemberReport report) {
    if (report.processId() != previousProcessId
        && getPeerProcessId(peerName) == previousProcessId
        && !replacedProcessIds.contains(report.processId())) {
      processIdsByPeer.put(peerName, report.processId());
      replacedProcessIds.add(previousProcessId);
      if (replacedProcessIds.size() > MAX_REPLACED_PROCESS_COUNT) {
        replacedProcessIds.removeFirst();
      }
    }
    return getPeerProcessId(peerName) == report.processId();
  }

  /** Checks that this member and all peers know at most one cluster, and adopts its ID. */
  void joinCluster(List<MemberReport> peers) throws ForeignPeerException {
    String clusterId = loggedClusterId.get();
    for (MemberReport peer : peers) {
      checkSameCluster(peer.clusterId(), clusterId);
      clusterId = clusterId.isEmpty() ? peer.clusterId() : clusterId;
    }
    adoptedClusterId = clusterId;
  }

  /** Throws if {@code peer} and this member's log belong to different clusters. */
  void checkPeer(MemberReport peer) throws ForeignPeerException {
    checkSameCluster(peer.clusterId(), loggedClusterId.get());
  }

  RaftRpcRequestProto addSender(RaftRpcRequestProto header) {
    var sender =
        UnknownFieldSet.Field.newBuilder()
            .addFixed64(processId)
            .addFixed64(getPeerProcessId(header.getReplyId().toStringUtf8()))
            .addLengthDelimited(ByteString.copyFromUtf8(getClusterId()))
            .build();
    return header.toBuilder()
        .setUnknownFields(
            UnknownFieldSet.newBuilder().addField(SENDER_FIELD_NUMBER, sender).build())
        .build();
  }

  synchronized boolean acceptsSender(RaftRpcRequestProto header) {
    UnknownFieldSet.Field sender = header.getUnknownFields().getField(SENDER_FIELD_NUMBER);
    if (sender.getFixed64List().isEmpty() || sender.getLengthDelimitedList().isEmpty()) {
      return false;
    }
    String senderClusterId = sender.getLengthDelimitedList().getFirst().toStringUtf8();
    String clusterId = getClusterId();
    // Release 0.2.0 does not name the addressee.
    List<Long> processIds = sender.getFixed64List();
    return processIds.getFirst() == getPeerProcessId(header.getRequestorId().toStringUtf8())
        && (processIds.size() == 1 || processIds.get(1) == processId)
        && (clusterId.isEmpty() || senderClusterId.isEmpty() || clusterId.equals(senderClusterId));
  }

  private static void checkSameCluster(String peerId, String localId) throws ForeignPeerException {
    if (!peerId.isEmpty() && !localId.isEmpty() && !peerId.equals(localId)) {
      throw new ForeignPeerException(peerId, localId);
    }
  }
}
