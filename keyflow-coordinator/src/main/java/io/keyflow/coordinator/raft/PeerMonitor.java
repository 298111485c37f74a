package io.keyflow.coordinator.raft;

import static io.keyflow.protocol.CoordinatorConfigurations.findMemberAt;
import static java.util.Objects.requireNonNull;

import io.keyflow.protocol.NodeAddress;
import io.keyflow.protocol.coordinators.CoordinatorMember;
import io.keyflow.protocol.coordinators.CoordinatorReport;
import io.keyflow.protocol.coordinators.ReportRequest;
import io.keyflow.protocol.level.FeatureLevels;
import io.keyflow.runtime.transport.ForeignPeerException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Collectors;
import org.apache.ratis.thirdparty.com.google.common.base.Throwables;
import org.apache.ratis.thirdparty.io.grpc.Status;
import org.apache.ratis.thirdparty.io.grpc.StatusRuntimeException;

/**
 * Keeps the latest report of each peer, and with it the peer's process ID and disk latency.
 *
 * <p>Thread ownership: each address has a thread, so a silent one delays no other. One thread calls
 * {@link #setAddresses} and {@link #close}, and any may read.
 */
final class PeerMonitor {
  private static final Duration STARTUP_INTERVAL = Duration.ofMillis(50);

  private final RaftMemberConfig config;
  private final KnownMembers members;
  private final StartupGate gate;
  private final ClusterIdentity identity;
  private final DiskLatency disks;
  private final ThreadFactory threadFactory;
  private final PeerChannels channels;
  private final Map<NodeAddress, Peer> peers = new ConcurrentHashMap<>();
  private volatile Optional<String> replacement = Optional.empty();

  PeerMonitor(
      RaftMemberConfig config,
      KnownMembers members,
      StartupGate gate,
      ClusterIdentity identity,
      DiskLatency disks,
      ThreadFactory threadFactory) {
    this.config = config;
    this.members = members;
    this.gate = gate;
    this.identity = identity;
    this.disks = disks;
    this.threadFactory = threadFactory;
    this.channels = new PeerChannels(config);
  }

  void setAddresses(Set<NodeAddress> addresses) {
    for (Peer peer : List.copyOf(peers.values())) {
      if (!addresses.contains(peer.address)) {
        peers.remove(peer.address);
        peer.thread.interrupt();
      }
    }
    for (NodeAddress address : addresses) {
      if (!peers.containsKey(address)) {
        var peer = new Peer(address);
        peers.put(address, peer);
        peer.thread.start();
      }
    }
  }

  Optional<CoordinatorReport> findReport(CoordinatorMember member) {
    return peers.values().stream()
        .flatMap(peer -> peer.reply.findMemberReport(member.getName()).stream())
        .findFirst();
  }

  /** Returns whether the latest reply from {@code address} was that of another cluster's node. */
  boolean isForeign(NodeAddress address) {
    Peer peer = peers.get(address);
    return peer != null && peer.isForeign;
  }

  /** Returns the replies from all addresses, including those of nodes that are no members. */
  Map<NodeAddress, PeerReply> getReplies() {
    return peers.values().stream()
        .collect(Collectors.toMap(peer -> peer.address, peer -> peer.reply));
  }

  /** Describes another process that a peer has reached for this member since its admission. */
  Optional<String> findReplacement() {
    return replacement;
  }

  void close() throws InterruptedException {
    List<Peer> stopped = List.copyOf(peers.values());
    setAddresses(Set.of());
    for (Peer peer : stopped) {
      peer.thread.join();
    }
    channels.close();
  }

  private final class Peer {
    private final NodeAddress address;
    private final Thread thread =
        requireNonNull(threadFactory.newThread(this::pollUntilInterrupted));
    private volatile PeerReply reply = PeerReply.PENDING;
    private volatile boolean isForeign;

    Peer(NodeAddress address) {
      this.address = address;
      thread.setName("raft-peer-monitor-" + address);
    }

    private void pollUntilInterrupted() {
      while (!Thread.currentThread().isInterrupted()) {
        try {
          reply = pollOnce();
          isForeign = false;
        } catch (StatusRuntimeException | ForeignPeerException e) {
          isForeign |= e instanceof ForeignPeerException;
          reply = PeerReply.ofFailure(String.valueOf(Throwables.getRootCause(e).getMessage()));
        }
        LockSupport.parkNanos(
            (gate.isOpen() ? DiskLatency.SAMPLE_INTERVAL : STARTUP_INTERVAL).toNanos());
      }
      channels.closeChannel(address);
    }

    private PeerReply pollOnce() throws ForeignPeerException {
      String name =
          findMemberAt(members.getConfiguration(), address)
              .map(CoordinatorMember::getName)
              .orElse("");
      ClusterIdentity.Poll poll = identity.startPoll(name);
      Optional<Duration> admissionAge = gate.getAdmissionAge();
      var request =
          ReportRequest.newBuilder()
              .setClusterId(identity.getClusterId())
              .setConfiguration(members.getStoredConfiguration())
              .build();
      CoordinatorReport report =
          channels.callPeer(address, channel -> ReportService.fetchReport(channel, request));
      identity.checkPeer(report);
      checkFeatureLevel(report);
      if (name.isEmpty() || !name.equals(report.getRaftName())) {
        return new PeerReply(
            Optional.of(report),
            "it is %s; use one order of cluster.coordinators on all nodes"
                .formatted(report.getRaftName().isEmpty() ? "no member" : report.getRaftName()));
      }
      if (!identity.recordPeer(poll, report)) {
        throw Status.FAILED_PRECONDITION
            .withDescription("another process has replaced the one at that address; restart it")
            .asRuntimeException();
      }
      if (report.getProcessId() != poll.previousProcessId()) {
        // Each candidate needs a new report before it gets a vote.
        peers.values().forEach(peer -> LockSupport.unpark(peer.thread));
      }
      disks.recordLatency(name, report.getFsyncMillis());
      admissionAge.ifPresent(age -> checkReplacement(report, age));
      return new PeerReply(Optional.of(report), "");
    }

    /**
     * Stops this coordinator before it takes part in a cluster whose level it does not support
     * (V1). A follower's level is only a lower bound, because it may still be applying its log.
     */
    private static void checkFeatureLevel(CoordinatorReport report) {
      int level = report.getFeatureLevel();
      if (level > FeatureLevels.getHighestLevel().number() || (level > 0 && report.getLeader())) {
        Optional<String> mismatch =
            FeatureLevels.findMismatch(FeatureLevels.getLocalVersion(), level);
        if (mismatch.isPresent()) {
          throw new IllegalStateException(mismatch.get());
        }
      }
    }

    private void checkReplacement(CoordinatorReport report, Duration admissionAge) {
      CoordinatorReport.Process process = report.getProcessesMap().get(members.getName());
      if (report.getAdmitted()
          && process != null
          && process.getId() != identity.getProcessId()
          && process.getAgeMillis() < admissionAge.toMillis()) {
        replacement =
            Optional.of(
                StartupPoll.describeMismatch(
                    report,
                    CoordinatorReport.newBuilder()
                        .setRaftName(members.getName())
                        .setAddress(config.address().toString())
                        .build()));
      }
    }
  }
}
