package io.keyflow.connectors.kafka;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.Optional;
import org.apache.kafka.clients.Metadata;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;

/**
 * Selects the broker and the time of one partition's next fetch: the leader, or the follower that
 * the leader has named for {@code client.rack}.
 *
 * <p>Thread ownership: confined to the reader's thread.
 */
final class ReplicaSelector {
  /** Only the leader confirms a lag, because a follower can fall behind or lose its leader. */
  private static final long FOLLOWER_LEASE_NANOS = MILLISECONDS.toNanos(500);

  private final TopicPartition partition;
  private Optional<Integer> leaderEpoch = Optional.empty();
  private Optional<Integer> followerId = Optional.empty();
  private long followerSelectionNanos;
  private long retryNanos = System.nanoTime();

  ReplicaSelector(TopicPartition partition) {
    this.partition = partition;
  }

  Optional<Integer> getLeaderEpoch() {
    return leaderEpoch;
  }

  boolean hasLeaderChanged(Metadata metadata) {
    return !metadata.currentLeader(partition).epoch.equals(leaderEpoch);
  }

  /** Takes the leader's epoch from the metadata, and returns whether it is a new one. */
  boolean updateLeaderEpoch(Metadata.LeaderAndEpoch leader) {
    if (leader.epoch.equals(leaderEpoch)) {
      return false;
    }
    leaderEpoch = leader.epoch;
    delayFetch(0);
    return true;
  }

  /** Returns the broker for the next fetch, or null during a backoff. */
  @Nullable Node selectBroker(Node leader, Metadata metadata) {
    long nowNanos = System.nanoTime();
    if (nowNanos - retryNanos < 0) {
      return null;
    }
    if (followerId.isEmpty() || nowNanos - followerSelectionNanos > FOLLOWER_LEASE_NANOS) {
      returnToLeader();
      return leader;
    }
    Node follower = metadata.fetch().nodeIfOnline(partition, followerId.get()).orElse(null);
    if (follower == null) {
      // The leader would name the same follower again, so the retry waits for new metadata.
      metadata.requestUpdate(false);
      delayFetch(metadata.timeToAllowUpdate(MonotonicTime.INSTANCE.milliseconds()));
    }
    return follower;
  }

  boolean isReadingFromFollower() {
    return followerId.isPresent();
  }

  void selectFollower(int brokerId) {
    followerId = Optional.of(brokerId);
    followerSelectionNanos = System.nanoTime();
  }

  void returnToLeader() {
    followerId = Optional.empty();
  }

  /** Directs the next fetch to the leader, after {@code delayMillis} or a leader change. */
  void delayFetch(long delayMillis) {
    returnToLeader();
    retryNanos = System.nanoTime() + MILLISECONDS.toNanos(delayMillis);
  }
}
