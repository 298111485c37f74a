package io.keyflow.connectors.kafka;

import io.keyflow.api.connector.RecordHandler;
import io.keyflow.api.connector.SourceReader;
import io.keyflow.api.connector.SplitPosition;
import io.keyflow.api.connector.SplitUnavailableException;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.consumer.OffsetOutOfRangeException;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.Uuid;
import org.jspecify.annotations.Nullable;

/**
 * Reads splits with a {@link TopicFetcher}, checks that they belong to the present topic, and
 * explains failures. It does not use {@code KafkaConsumer}, which allocates several objects per
 * record. See journal/kafka-source.md.
 *
 * <p>Thread ownership: see {@link SourceReader}.
 */
final class KafkaSourceReader implements SourceReader {
  private static final long NANOS_PER_MILLI = 1_000_000;

  private final TopicClient topic;
  private final TopicFetcher fetcher;
  private final AtomicBoolean isWakeUpRequested = new AtomicBoolean();
  private List<SplitPosition> splits = List.of();
  private List<PartitionState> partitions = List.of();

  /** A topic ID that is known to be the identity of all {@code splits}. */
  private @Nullable Uuid verifiedTopicId;

  KafkaSourceReader(TopicClient topic, TopicFetcher fetcher) {
    this.topic = topic;
    this.fetcher = fetcher;
  }

  @Override
  public void assignSplits(List<SplitPosition> newSplits) throws IOException {
    List<PartitionState> newPartitions = new ArrayList<>();
    for (SplitPosition split : newSplits) {
      newPartitions.add(
          new PartitionState(
              topic.parseSplitId(split.splitId()), newPartitions.size(), split.offset()));
    }
    splits = List.copyOf(newSplits);
    partitions = newPartitions;
    verifiedTopicId = null;
    fetcher.assignPartitions(partitions);
  }

  @Override
  public int poll(Duration timeout, RecordHandler handler) throws IOException {
    long remainingNanos = isWakeUpRequested.get() ? 0 : timeout.toNanos();
    long deadlineNanos = System.nanoTime() + remainingNanos;
    do {
      fetchBatches(Math.ceilDiv(remainingNanos, NANOS_PER_MILLI));
      remainingNanos = deadlineNanos - System.nanoTime();
    } while (!isWakeUpRequested.getAndSet(false)
        && !fetcher.hasBatches()
        && remainingNanos > 0
        && !Thread.currentThread().isInterrupted());
    return fetcher.deliverRecords(handler);
  }

  @Override
  public long getPosition(int splitIndex) {
    return partitions.get(splitIndex).getPosition();
  }

  @Override
  public long[] fetchEndOffsets() throws IOException {
    if (partitions.isEmpty()) {
      return new long[0];
    }
    Uuid topicId = fetcher.getTopicId();
    if (topicId == null || !isIdentityOfSplits(topicId)) {
      checkIdentities();
    }
    return topic.fetchOffsets(
        partitions.stream().map(PartitionState::getPartition).toList(), OffsetSpec.latest());
  }

  @Override
  public long estimateLagRecords(int splitIndex) {
    return partitions.get(splitIndex).estimateLagRecords(fetcher.getMaxLagAgeNanos());
  }

  @Override
  public long getLagAgeNanos(int splitIndex) {
    return partitions.get(splitIndex).getLagAgeNanos();
  }

  @Override
  public void wakeUp() {
    isWakeUpRequested.set(true);
    fetcher.wakeUp();
  }

  @Override
  public void close() {
    try (topic) {
      fetcher.close();
    }
  }

  private void fetchBatches(long timeoutMillis) throws IOException {
    try {
      Uuid topicId = fetcher.getTopicId();
      if (topicId != null && isIdentityOfSplits(topicId)) {
        fetcher.fetchBatches(topicId, timeoutMillis);
      } else if (!fetcher.hasBatches()) {
        if (topicId != null) {
          checkIdentities(); // It passes if the fetcher's metadata is the outdated one.
        }
        fetcher.refreshMetadata(timeoutMillis);
      }
    } catch (OffsetOutOfRangeException e) {
      checkIdentities();
      throw describeMissingOffsets(e);
    } catch (KafkaException e) {
      throw topic.convertFailure("read", e);
    }
  }

  private boolean isIdentityOfSplits(Uuid topicId) {
    if (!topicId.equals(verifiedTopicId) && findSplitOfOtherTopic(topicId) == null) {
      verifiedTopicId = topicId;
    }
    return topicId.equals(verifiedTopicId);
  }

  private void checkIdentities() throws IOException {
    Uuid topicId = topic.describeTopic().topicId();
    SplitPosition split = findSplitOfOtherTopic(topicId);
    if (split != null) {
      throw new SplitUnavailableException(
          "Cannot read Kafka partition %s: the topic ID is %s, expected %s. The topic was deleted and created again"
              .formatted(split.splitId(), topicId, split.identity()));
    }
  }

  private @Nullable SplitPosition findSplitOfOtherTopic(Uuid topicId) {
    String identity = topicId.toString();
    return splits.stream()
        .filter(split -> !split.identity().equals(identity))
        .findFirst()
        .orElse(null);
  }

  private SplitUnavailableException describeMissingOffsets(OffsetOutOfRangeException failure)
      throws IOException {
    var position = failure.offsetOutOfRangePartitions().entrySet().iterator().next();
    long offset = position.getValue();
    long startOffset = topic.fetchOffsets(List.of(position.getKey()), OffsetSpec.earliest())[0];
    String cause =
        offset < startOffset
            ? "offsets %d to %d were deleted".formatted(offset, startOffset - 1)
            : "the partition was truncated below that offset";
    return new SplitUnavailableException(
        "Cannot read Kafka partition %s from offset %d: %s"
            .formatted(TopicClient.getSplitId(position.getKey()), offset, cause),
        failure);
  }
}
