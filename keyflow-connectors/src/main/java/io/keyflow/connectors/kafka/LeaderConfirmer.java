package io.keyflow.connectors.kafka;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.Collection;
import java.util.List;
import java.util.OptionalLong;
import java.util.stream.Stream;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.PartitionInfo;

/**
 * Confirms that a broker whose high watermark stands still is the partition's leader. One that is
 * cut off from Kafka's controller keeps answering after it was deposed, so another in-sync replica
 * must report the same leader epoch afterwards.
 *
 * <p>Thread ownership: confined to the reader's thread.
 */
final class LeaderConfirmer {
  private static final long PROBE_INTERVAL_NANOS = MILLISECONDS.toNanos(200);

  private final BrokerConnections connections;
  private long nextProbeNanos = System.nanoTime();

  LeaderConfirmer(BrokerConnections connections) {
    this.connections = connections;
  }

  /** Applies the replies that have arrived, and asks again where those are too old. */
  void confirmLeaders(Collection<PartitionState> partitions) {
    boolean needsProbe = false;
    for (PartitionState partition : partitions) {
      if (partition.needsLeaderConfirmation()
          && !partition.getReplicas().hasLeaderChanged(connections.getMetadata())) {
        findMetadataNanos(partition).ifPresent(partition::confirmLeader);
        needsProbe |= partition.needsLeaderConfirmation();
      }
    }
    if (needsProbe && System.nanoTime() - nextProbeNanos >= 0) {
      probeFollowers(partitions.stream().filter(PartitionState::needsLeaderConfirmation).toList());
    }
  }

  void probeFollowers(Collection<PartitionState> partitions) {
    nextProbeNanos = System.nanoTime() + PROBE_INTERVAL_NANOS;
    partitions.stream()
        .flatMap(partition -> listFollowers(partition).stream())
        .distinct()
        .forEach(connections::probeBroker);
  }

  /** Returns the latest time at which the partition had no later leader than the metadata's. */
  OptionalLong findMetadataNanos(PartitionState partition) {
    List<Node> followers = listFollowers(partition);
    return followers.isEmpty()
        ? OptionalLong.of(System.nanoTime())
        : connections.findAnsweredNanos(followers);
  }

  private List<Node> listFollowers(PartitionState partition) {
    PartitionInfo info = connections.getMetadata().fetch().partition(partition.getPartition());
    return info == null
        ? List.of()
        : Stream.of(info.inSyncReplicas())
            .filter(replica -> !replica.isEmpty() && !replica.equals(info.leader()))
            .toList();
  }
}
