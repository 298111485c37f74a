package io.keyflow.coordinator.raft;

import io.keyflow.protocol.coordinators.CoordinatorReport;
import io.keyflow.runtime.transport.ForeignPeerException;
import java.security.SecureRandom;
import java.time.Duration;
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

  /** A peer may have been replaced while it did not answer polls. */
  private static final Duration PROCESS_EXPIRY = Duration.ofSeconds(10);

  /** What this member knew when it requested a peer's report. */
  record Poll(String peerName, long previousProcessId, long processChangeCount, long startNanos) {}

  private record PeerProcess(long id, long pollNanos) {}

  private final long processId = new SecureRandom().nextLong();
  private final Supplier<String> loggedClusterId;
  private final Map<String, PeerProcess> processesByPeer = new HashMap<>();
  private final SequencedSet<Long> replacedProcessIds = new LinkedHashSet<>();

  /** Each peer's term in its first report since the latest change of any process. */
  private final Map<String, Long> reportedTermsByPeer = new HashMap<>();

  private List<String> peerNames = List.of();
  private long processChangeCount;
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

  /** Returns the process that the sender of {@code report} takes for a member, or 0. */
  static long getProcessId(CoordinatorReport report, String memberName) {
    return memberName.equals(report.getRaftName())
        ? report.getProcessId()
        : report
            .getProcessesOrDefault(memberName, CoordinatorReport.Process.getDefaultInstance())
            .getId();
  }

  /** Sets the members with which this one exchanges requests. */
  synchronized void setPeerNames(List<String> names) {
    peerNames = names;
  }

  synchronized Map<String, CoordinatorReport.Process> listPeerProcesses() {
    Map<String, CoordinatorReport.Process> processes = new HashMap<>();
    processesByPeer.forEach(
        (name, process) -> {
          if (getPeerProcessId(name) != 0) {
            processes.put(
                name,
                CoordinatorReport.Process.newBuilder()
                    .setId(process.id())
                    .setAgeMillis(Math.ceilDiv(System.nanoTime() - process.pollNanos(), 1_000_000))
                    .build());
          }
        });
    return processes;
  }

  synchronized Poll startPoll(String peerName) {
    return new Poll(peerName, getLatestProcessId(peerName), processChangeCount, System.nanoTime());
  }

  /**
   * Takes the process of {@code report} for the peer, unless a later one is known.
   *
   * @return whether the report is from the peer's current process
   */
  synchronized boolean recordPeer(Poll poll, CoordinatorReport report) {
    String peerName = poll.peerName();
    long latestId = getLatestProcessId(peerName);
    if (report.getProcessId() != latestId) {
      if (latestId != poll.previousProcessId()
          || replacedProcessIds.contains(report.getProcessId())) {
        return false;
      }
      replacedProcessIds.add(latestId);
      if (replacedProcessIds.size() > MAX_REPLACED_PROCESS_COUNT) {
        replacedProcessIds.removeFirst();
      }
      processChangeCount++;
      reportedTermsByPeer.clear();
    }
    processesByPeer.put(peerName, new PeerProcess(report.getProcessId(), poll.startNanos()));
    if (poll.processChangeCount() == processChangeCount
        && report.getProcessesMap().values().stream()
            .noneMatch(process -> replacedProcessIds.contains(process.getId()))) {
      reportedTermsByPeer.putIfAbsent(peerName, report.getTerm());
    }
    return true;
  }

  /**
   * Returns whether a candidate may get a vote. In an election that it began before this member
   * found a new process, it can hold a vote of the previous one, which the new one may cast again.
   */
  synchronized boolean allowsCandidate(String candidateName, long term) {
    return term > reportedTermsByPeer.getOrDefault(candidateName, Long.MAX_VALUE);
  }

  /** Checks that this member and all peers know at most one cluster, and adopts its ID. */
  void joinCluster(List<CoordinatorReport> peers) throws ForeignPeerException {
    String clusterId = loggedClusterId.get();
    for (CoordinatorReport peer : peers) {
      checkSameCluster(peer.getClusterId(), clusterId);
      clusterId = clusterId.isEmpty() ? peer.getClusterId() : clusterId;
    }
    adoptedClusterId = clusterId;
  }

  /** Throws if {@code peer} and this member's log belong to different clusters. */
  void checkPeer(CoordinatorReport peer) throws ForeignPeerException {
    checkSameCluster(peer.getClusterId(), loggedClusterId.get());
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
    if (sender.getFixed64List().size() < 2 || sender.getLengthDelimitedList().isEmpty()) {
      return false;
    }
    String senderClusterId = sender.getLengthDelimitedList().getFirst().toStringUtf8();
    String clusterId = getClusterId();
    List<Long> processIds = sender.getFixed64List();
    return processIds.getFirst() == getPeerProcessId(header.getRequestorId().toStringUtf8())
        && processIds.get(1) == processId
        && (clusterId.isEmpty() || senderClusterId.isEmpty() || clusterId.equals(senderClusterId));
  }

  /** Returns 0 unless the peer is a member and has recently answered a poll. */
  private synchronized long getPeerProcessId(String peerName) {
    PeerProcess process = processesByPeer.get(peerName);
    return process != null
            && peerNames.contains(peerName)
            && System.nanoTime() - process.pollNanos() < PROCESS_EXPIRY.toNanos()
        ? process.id()
        : 0;
  }

  private long getLatestProcessId(String peerName) {
    PeerProcess process = processesByPeer.get(peerName);
    return process == null ? 0 : process.id();
  }

  private static void checkSameCluster(String peerId, String localId) throws ForeignPeerException {
    if (!peerId.isEmpty() && !localId.isEmpty() && !peerId.equals(localId)) {
      throw new ForeignPeerException(peerId, localId);
    }
  }
}
