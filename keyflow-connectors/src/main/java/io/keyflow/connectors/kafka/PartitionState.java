package io.keyflow.connectors.kafka;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.Optional;
import org.apache.kafka.clients.Metadata;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.message.FetchResponseData;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.common.requests.FetchRequest;
import org.apache.kafka.common.requests.FetchResponse;
import org.apache.kafka.common.requests.RequestUtils;
import org.jspecify.annotations.Nullable;

/**
 * The offsets, the replica and the lag of one partition in one assignment.
 *
 * <p>Invariant: the batches from {@code position} to {@code fetchOffset} are in the {@link
 * FetchQueue}.
 *
 * <p>Thread ownership: confined to the reader's thread.
 */
final class PartitionState {
  private static final long MAX_FOLLOWER_LAG_AGE_NANOS = SECONDS.toNanos(1);

  private final TopicPartition partition;
  private final int splitIndex;
  private long position;
  private long fetchOffset;
  private Optional<Integer> lastFetchedEpoch = Optional.empty();
  private Optional<Integer> leaderEpoch = Optional.empty();

  /** Whether the leader of {@code leaderEpoch} has confirmed that its log has what was fetched. */
  private boolean isValidated;

  private Optional<Integer> followerId = Optional.empty();
  private long followerSelectionNanos;
  private long retryNanos = System.nanoTime();
  private long highWatermark = FetchResponse.INVALID_HIGH_WATERMARK;
  private long highWatermarkNanos = retryNanos;
  private boolean isIdle;
  private boolean isFetching;

  PartitionState(TopicPartition partition, int splitIndex, long position) {
    this.partition = partition;
    this.splitIndex = splitIndex;
    this.position = position;
    this.fetchOffset = position;
  }

  TopicPartition getPartition() {
    return partition;
  }

  int getSplitIndex() {
    return splitIndex;
  }

  /** Returns the offset after the delivered records. */
  long getPosition() {
    return position;
  }

  long getFetchOffset() {
    return fetchOffset;
  }

  void advancePosition(long offset) {
    position = Math.max(position, offset);
  }

  /** Returns whether the latest response came from the leader and had no records. */
  boolean isIdle() {
    return isIdle;
  }

  boolean isFetching() {
    return isFetching;
  }

  /**
   * Returns the distance to the high watermark, which includes records behind an open transaction.
   * Returns -1 instead of a 0 that no broker has confirmed within {@code maxAgeNanos}.
   */
  long estimateLagRecords(long maxAgeNanos) {
    if (highWatermark > position) {
      return highWatermark - position;
    }
    return highWatermark >= 0 && getLagAgeNanos() < maxAgeNanos ? 0 : -1;
  }

  long getLagAgeNanos() {
    return System.nanoTime() - highWatermarkNanos;
  }

  /** Returns the broker for the next fetch, or null if there is none at present. */
  @Nullable Node selectBroker(Metadata metadata) {
    Metadata.LeaderAndEpoch leader = metadata.currentLeader(partition);
    if (leader.leader.isEmpty()) {
      metadata.requestUpdate(false);
      return null;
    }
    long nowNanos = System.nanoTime();
    if (!leader.epoch.equals(leaderEpoch)) {
      leaderEpoch = leader.epoch;
      isValidated = false;
      returnToLeader();
      retryNanos = nowNanos;
    }
    if (nowNanos - retryNanos < 0) {
      return null;
    }
    Optional<Node> follower =
        followerId.flatMap(id -> metadata.fetch().nodeIfOnline(partition, id));
    if (followerId.isPresent() && follower.isEmpty()) {
      // The leader would name the same follower again, so the retry waits for new metadata.
      metadata.requestUpdate(false);
      delayFetch(metadata.timeToAllowUpdate(System.currentTimeMillis()));
      return null;
    }
    if (follower.isPresent()
        && nowNanos - followerSelectionNanos <= MILLISECONDS.toNanos(metadata.metadataExpireMs())) {
      return follower.get();
    }
    returnToLeader();
    return leader.leader.get();
  }

  boolean isReadingFromFollower() {
    return followerId.isPresent();
  }

  /**
   * Returns this partition's part of a fetch request. A new leader also gets the epoch of the last
   * fetched batch, and reports a diverging epoch if its log was truncated below the fetch offset.
   *
   * @param canValidateEpoch false for a broker before Kafka 2.7, whose requests lack that field
   */
  FetchRequest.PartitionData startFetch(Uuid topicId, int maxBytes, boolean canValidateEpoch) {
    isFetching = true;
    return new FetchRequest.PartitionData(
        topicId,
        fetchOffset,
        FetchRequest.INVALID_LOG_START_OFFSET,
        maxBytes,
        leaderEpoch,
        canValidateEpoch && !isValidated ? lastFetchedEpoch : Optional.empty());
  }

  /** Records the end of the request, whatever its result. */
  void endFetch() {
    isFetching = false;
    isIdle = false;
  }

  void recordBatch(RecordBatch batch) {
    fetchOffset = Math.max(fetchOffset, batch.nextOffset());
    lastFetchedEpoch = RequestUtils.getLeaderEpoch(batch.partitionLeaderEpoch());
  }

  /** Records a response without an error to the request that was sent at {@code requestNanos}. */
  void recordSuccess(FetchResponseData.PartitionData response, long requestNanos) {
    isValidated |= !FetchResponse.isPreferredReplica(response); // A redirect reads no log.
    boolean hasRecords = FetchResponse.recordsSize(response) > 0;
    if (isReadingFromFollower() && !hasRecords) {
      // A follower that has lost its leader has no records either, so the leader must confirm.
      if (getLagAgeNanos() > MAX_FOLLOWER_LAG_AGE_NANOS) {
        returnToLeader();
      }
      return;
    }
    if (response.highWatermark() >= 0) {
      highWatermark = response.highWatermark();
      highWatermarkNanos = requestNanos;
    }
    if (FetchResponse.isPreferredReplica(response)) {
      followerId = FetchResponse.preferredReadReplica(response);
      followerSelectionNanos = System.nanoTime();
    } else {
      isIdle = !hasRecords;
    }
  }

  void returnToLeader() {
    followerId = Optional.empty();
  }

  /** Directs the next fetch to the leader, after {@code delayMillis} or a leader change. */
  void delayFetch(long delayMillis) {
    returnToLeader();
    retryNanos = System.nanoTime() + MILLISECONDS.toNanos(delayMillis);
  }

  /** Fetches the undelivered batches again, after the queue was cleared. */
  void rewindToPosition() {
    if (fetchOffset != position) {
      fetchOffset = position;
      lastFetchedEpoch = Optional.empty();
    }
  }
}
