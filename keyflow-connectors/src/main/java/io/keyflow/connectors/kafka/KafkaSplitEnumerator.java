package io.keyflow.connectors.kafka;

import static java.util.stream.Collectors.toMap;

import io.keyflow.api.connector.MissingInputException;
import io.keyflow.api.connector.SplitEnumerator;
import io.keyflow.api.connector.SplitPosition;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import org.apache.kafka.clients.admin.TopicDescription;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.TopicPartitionInfo;
import org.apache.kafka.common.errors.UnknownTopicOrPartitionException;

/** Lists a topic's partitions, and commits checkpointed offsets to a group without members. */
final class KafkaSplitEnumerator implements SplitEnumerator {
  private final TopicClient topic;
  private final Optional<String> groupId;
  private Map<String, Long> startOffsetsBySplit = Map.of();
  private int partitionCount;

  KafkaSplitEnumerator(TopicClient topic, Optional<String> groupId) {
    this.topic = topic;
    this.groupId = groupId;
  }

  @Override
  public List<SplitPosition> discoverSplits() throws IOException {
    TopicDescription description = describeTopic();
    Function<TopicPartitionInfo, TopicPartition> toPartition =
        info -> new TopicPartition(description.name(), info.partition());
    List<TopicPartition> onlinePartitions =
        description.partitions().stream()
            .filter(info -> info.leader() != null && !info.leader().isEmpty())
            .map(toPartition)
            .toList();
    startOffsetsBySplit =
        topic.fetchAvailableStartOffsets(onlinePartitions).entrySet().stream()
            .collect(toMap(entry -> TopicClient.getSplitId(entry.getKey()), Map.Entry::getValue));
    partitionCount = description.partitions().size();
    String topicId = description.topicId().toString();
    return description.partitions().stream()
        .map(toPartition.andThen(TopicClient::getSplitId))
        .map(
            splitId ->
                new SplitPosition(splitId, topicId, startOffsetsBySplit.getOrDefault(splitId, 0L)))
        .toList();
  }

  private TopicDescription describeTopic() throws IOException {
    try {
      return topic.describeTopic();
    } catch (IOException e) {
      for (Throwable cause = e; cause != null; cause = cause.getCause()) {
        if (cause instanceof UnknownTopicOrPartitionException) {
          throw new MissingInputException(String.valueOf(e.getMessage()), e);
        }
      }
      throw e;
    }
  }

  @Override
  public String getStartFingerprint(SplitPosition discovered) {
    return startOffsetsBySplit.containsKey(discovered.splitId())
        ? ""
        : LogFingerprint.UNKNOWN_START;
  }

  @Override
  public boolean hasUnavailableSplit() {
    return startOffsetsBySplit.size() < partitionCount;
  }

  @Override
  public long getFirstOffset(SplitPosition discovered) {
    return 0;
  }

  @Override
  public Optional<Map<String, Long>> fetchCommittedOffsets(String consumerGroupId)
      throws IOException {
    return Optional.of(topic.fetchCommittedOffsets(consumerGroupId));
  }

  @Override
  public void commitPositions(String clusterId, List<SplitPosition> positions) throws IOException {
    Map<TopicPartition, OffsetAndMetadata> offsets = new HashMap<>();
    for (SplitPosition position : positions) {
      offsets.put(topic.parseSplitId(position.splitId()), new OffsetAndMetadata(position.offset()));
    }
    topic.commitOffsets(groupId.orElse("keyflow-" + clusterId), offsets);
  }

  @Override
  public void close() {
    topic.close();
  }
}
