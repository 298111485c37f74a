package io.keyflow.coordinator.raft;

import io.keyflow.runtime.transport.ForeignPeerException;
import java.security.SecureRandom;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import org.apache.ratis.proto.RaftProtos.RaftRpcRequestProto;
import org.apache.ratis.thirdparty.com.google.protobuf.ByteString;
import org.apache.ratis.thirdparty.com.google.protobuf.UnknownFieldSet;

/**
 * Binds Raft's requests to one cluster, independently of the members' addresses.
 *
 * <p>A member's cluster ID is the one in its log or, while the log has none, the one that its peers
 * reported at its start. Each request carries the sender's cluster ID and a random process ID. If
 * either side has no cluster ID, the receiver accepts only a process that it has itself reached at
 * a peer's address. Thread-safe.
 */
final class ClusterIdentity {
  /** A field of the request header that Ratis does not define. It has no hook for gRPC headers. */
  private static final int SENDER_FIELD_NUMBER = 7000;

  private final long processId = new SecureRandom().nextLong();
  private final Supplier<String> loggedClusterId;
  private final Map<String, Long> processIdsByPeer = new HashMap<>();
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

  synchronized void recordPeer(String peerName, MemberReport report) {
    processIdsByPeer.put(peerName, report.processId());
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
    return (clusterId.isEmpty() || senderClusterId.isEmpty())
        ? processIdsByPeer.containsValue(sender.getFixed64List().getFirst())
        : clusterId.equals(senderClusterId);
  }

  private static void checkSameCluster(String peerId, String localId) throws ForeignPeerException {
    if (!peerId.isEmpty() && !localId.isEmpty() && !peerId.equals(localId)) {
      throw new ForeignPeerException(peerId, localId);
    }
  }
}
