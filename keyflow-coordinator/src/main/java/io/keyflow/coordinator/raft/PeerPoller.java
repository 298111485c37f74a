package io.keyflow.coordinator.raft;

import io.keyflow.runtime.transport.ForeignPeerException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Supplier;
import org.apache.ratis.thirdparty.io.grpc.StatusRuntimeException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Polls the other members for the {@link StartupGate} until it opens, and for their identity and
 * disk latency as long as the member runs.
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

  /** Keeps the process ID and the disk latency of one peer current, until an interrupt. */
  void monitorPeer(int index) {
    try {
      while (true) {
        Thread.sleep(DiskLatency.SAMPLE_INTERVAL);
        try {
          var _ = fetchReport(index);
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
    MemberReport report =
        channels.callPeer(index, channel -> PositionService.fetchReport(channel, index));
    identity.checkPeer(report);
    String peerName = RaftMemberConfig.getPeerId(index).toString();
    identity.recordPeer(peerName, report);
    disks.recordLatency(peerName, report.fsyncMillis());
    return report;
  }

  private void pollPeers() {
    List<MemberReport> reports = new ArrayList<>();
    for (int index : config.listPeerIndexes()) {
      try {
        reports.add(fetchReport(index));
      } catch (StatusRuntimeException | ForeignPeerException e) {
        failure =
            "A starting coordinator needs a reply from both others, and %s at %s gave none (%s)"
                .formatted(
                    RaftMemberConfig.getPeerId(index),
                    config.members().get(index),
                    Objects.requireNonNullElse(e.getCause(), e).getMessage());
        return;
      }
    }
    try {
      identity.joinCluster(reports);
      failure = null;
      gate.applyPoll(localPosition.get(), reports.stream().map(MemberReport::position).toList());
    } catch (ForeignPeerException e) {
      failure = "The other coordinators belong to different clusters. " + e.getMessage();
    }
  }
}
