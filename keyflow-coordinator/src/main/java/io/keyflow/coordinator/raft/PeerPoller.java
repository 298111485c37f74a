package io.keyflow.coordinator.raft;

import io.keyflow.runtime.transport.ForeignPeerException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.thirdparty.com.google.common.base.Throwables;
import org.apache.ratis.thirdparty.io.grpc.Status;
import org.apache.ratis.thirdparty.io.grpc.StatusRuntimeException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Polls the other members for the {@link StartupGate} until it opens, and for their identity and
 * disk latency as long as the member runs.
 *
 * <p>A process is admitted only when both peers take it for their member. They have then stopped
 * exchanging requests with its predecessor, so two processes never count as the same member.
 *
 * <p>Thread ownership: {@link #run} and each {@link #monitorPeer} have their own thread and end
 * when it is interrupted. Any thread may call {@link #getFailure}.
 */
final class PeerPoller implements Runnable, AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(PeerPoller.class);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(50);
  private static final int ROUNDS_PER_WARNING = 200;

  private final RaftMemberConfig config;
  private final StartupGate gate;
  private final Supplier<MemberPosition> localPosition;
  private final ClusterIdentity identity;
  private final DiskLatency disks;
  private final PeerChannels channels;
  private final Map<String, Long> lastIndexesByPeer = new ConcurrentHashMap<>();
  private volatile @Nullable String failure;

  PeerPoller(
      RaftMemberConfig config,
      StartupGate gate,
      ClusterIdentity identity,
      DiskLatency disks,
      Supplier<MemberPosition> localPosition) {
    this.identity = identity;
    this.disks = disks;
    this.config = config;
    this.gate = gate;
    this.channels = new PeerChannels(config);
    this.localPosition = localPosition;
  }

  /** Returns why the last round was incomplete, if the gate still depends on it. */
  Optional<String> getFailure() {
    return gate.isOpen() ? Optional.empty() : Optional.ofNullable(failure);
  }

  @Override
  public void run() {
    try {
      for (long roundCount = 1; !gate.isOpen(); roundCount++) {
        pollPeers();
        if (roundCount % ROUNDS_PER_WARNING == 0) {
          getFailure().ifPresent(LOG::warn);
        }
        Thread.sleep(POLL_INTERVAL);
        gate.applyLocalEntry(localPosition.get().lastEntry());
      }
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    }
  }

  /** Returns the index of the last entry that {@code peerId} has reported, or -1. */
  long getLastIndex(RaftPeerId peerId) {
    return lastIndexesByPeer.getOrDefault(peerId.toString(), -1L);
  }

  /**
   * Keeps the process ID, the last index and the disk latency of one peer current, until an
   * interrupt.
   *
   * @throws IllegalStateException if another process has replaced this one, which must then stop
   *     granting leases
   */
  void monitorPeer(int index) {
    try {
      while (true) {
        Thread.sleep(DiskLatency.SAMPLE_INTERVAL);
        try {
          boolean wasAdmitted = !gate.isClosed();
          MemberReport report = fetchReport(index);
          if (wasAdmitted
              && report.isAdmitted()
              && !report.recognizesProcess(config.memberIndex(), identity.getProcessId())) {
            throw new IllegalStateException(
                "Another process has replaced this coordinator. "
                    + describeMismatch(index, config.memberIndex()));
          }
        } catch (StatusRuntimeException | ForeignPeerException _) {
          // The peer's previous report expires.
        }
      }
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    }
  }

  @Override
  public void close() {
    channels.close();
  }

  private MemberReport fetchReport(int index) throws ForeignPeerException {
    String peerName = RaftMemberConfig.getPeerId(index).toString();
    long previousProcessId = identity.getPeerProcessId(peerName);
    MemberReport report =
        channels.callPeer(index, channel -> PositionService.fetchReport(channel, index));
    identity.checkPeer(report);
    if (!identity.recordPeer(peerName, previousProcessId, report)) {
      throw Status.FAILED_PRECONDITION
          .withDescription("another process has replaced the one at that address; restart it")
          .asRuntimeException();
    }
    lastIndexesByPeer.put(peerName, report.position().lastEntry().getIndex());
    disks.recordLatency(peerName, report.fsyncMillis());
    return report;
  }

  private void pollPeers() {
    Map<Integer, MemberReport> reports = new TreeMap<>();
    for (int index : config.listPeerIndexes()) {
      try {
        reports.put(index, fetchReport(index));
      } catch (StatusRuntimeException | ForeignPeerException e) {
        failure =
            "A starting coordinator needs a reply from both others, and %s at %s gave none (%s)"
                .formatted(
                    RaftMemberConfig.getPeerId(index),
                    config.members().get(index),
                    Throwables.getRootCause(e).getMessage());
        return;
      }
    }
    try {
      identity.joinCluster(List.copyOf(reports.values()));
      Optional<String> mismatch = findMismatch(reports);
      failure =
          mismatch
              .map("A starting coordinator waits until all agree on the members. "::concat)
              .orElse(null);
      if (mismatch.isEmpty()) {
        gate.applyPoll(
            localPosition.get(), reports.values().stream().map(MemberReport::position).toList());
      }
    } catch (ForeignPeerException e) {
      failure = "The other coordinators belong to different clusters. " + e.getMessage();
    }
  }

  /**
   * Describes a process that a peer does not take for its member. In an existing cluster, the peers
   * may differ about one that is not admitted, so that they can learn its address one at a time.
   * That one need not have found the third member, which refuses its certificate until then.
   */
  private Optional<String> findMismatch(Map<Integer, MemberReport> reports) {
    Map<Integer, Long> processIdsByIndex = new TreeMap<>();
    processIdsByIndex.put(config.memberIndex(), identity.getProcessId());
    reports.forEach(
        (index, report) -> {
          if (report.isAdmitted() || identity.getClusterId().isEmpty()) {
            processIdsByIndex.put(index, report.processId());
          }
        });
    for (var report : reports.entrySet()) {
      for (var process : processIdsByIndex.entrySet()) {
        boolean isExempt =
            process.getKey() != config.memberIndex()
                && !processIdsByIndex.containsKey(report.getKey())
                && report.getValue().recognizesProcess(process.getKey(), 0);
        if (!isExempt
            && !report.getValue().recognizesProcess(process.getKey(), process.getValue())) {
          return Optional.of(describeMismatch(report.getKey(), process.getKey()));
        }
      }
    }
    return Optional.empty();
  }

  private String describeMismatch(int peerIndex, int memberIndex) {
    return "%s at %s does not take the process at %s for %s. Check that it reaches that address, and that cluster.coordinators is the same on every node."
        .formatted(
            RaftMemberConfig.getPeerId(peerIndex),
            config.members().get(peerIndex),
            config.members().get(memberIndex),
            RaftMemberConfig.getPeerId(memberIndex));
  }
}
