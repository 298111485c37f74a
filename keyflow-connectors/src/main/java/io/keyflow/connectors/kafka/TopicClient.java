package io.keyflow.connectors.kafka;

import static java.util.Objects.requireNonNull;

import io.keyflow.api.connector.SplitUnavailableException;
import java.io.Closeable;
import java.io.IOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ExecutionException;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.ListOffsetsOptions;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.admin.TopicDescription;
import org.apache.kafka.clients.consumer.ConsumerConfig;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.KafkaFuture;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.TimeoutException;
import org.apache.kafka.common.errors.UnknownTopicOrPartitionException;

/**
 * Blocking metadata and offset requests for one topic. They use connections of their own, so they
 * never queue behind a consumer's long poll.
 *
 * <p>Thread ownership: thread-safe.
 */
final class TopicClient implements Closeable {
  private final String topicName;
  private final String bootstrapServers;
  private final Admin admin;

  TopicClient(String topicName, Map<String, Object> properties) throws IOException {
    this.topicName = topicName;
    this.bootstrapServers = String.valueOf(properties.get(ConsumerConfig.BOOTSTRAP_SERVERS_CONFIG));
    try {
      this.admin = Admin.create(properties);
    } catch (KafkaException e) {
      throw convertFailure("create a client for", e);
    }
  }

  static String getSplitId(TopicPartition partition) {
    return partition.topic() + "-" + partition.partition();
  }

  TopicPartition parseSplitId(String splitId) throws SplitUnavailableException {
    String prefix = topicName + "-";
    if (!splitId.startsWith(prefix) || !splitId.substring(prefix.length()).matches("[0-9]{1,9}")) {
      throw new SplitUnavailableException(
          "The checkpoint's split '%s' is not a partition of the configured Kafka topic '%s'"
              .formatted(splitId, topicName));
    }
    return new TopicPartition(topicName, Integer.parseInt(splitId.substring(prefix.length())));
  }

  TopicDescription describeTopic() throws IOException {
    var descriptions =
        awaitResult("describe", admin.describeTopics(List.of(topicName)).allTopicNames());
    return requireNonNull(descriptions.get(topicName));
  }

  /** Returns offsets in the order of {@code partitions}. The latest is the last stable offset. */
  long[] fetchOffsets(List<TopicPartition> partitions, OffsetSpec offsetSpec) throws IOException {
    Map<TopicPartition, OffsetSpec> request = new HashMap<>();
    partitions.forEach(partition -> request.put(partition, offsetSpec));
    var options = new ListOffsetsOptions(IsolationLevel.READ_COMMITTED);
    var offsets = awaitResult("list the offsets of", admin.listOffsets(request, options).all());
    return partitions.stream()
        .mapToLong(partition -> requireNonNull(offsets.get(partition)).offset())
        .toArray();
  }

  void commitOffsets(String groupId, Map<TopicPartition, OffsetAndMetadata> offsets)
      throws IOException {
    awaitResult(
        "commit the offsets of group '%s' for".formatted(groupId),
        admin.alterConsumerGroupOffsets(groupId, offsets).all());
  }

  /** Returns an exception that names the topic, the brokers, the root cause and the usual fix. */
  IOException convertFailure(String operation, Throwable failure) {
    Throwable rootCause = failure;
    while (rootCause.getCause() != null) {
      rootCause = rootCause.getCause();
    }
    String cause =
        switch (rootCause) {
          case TimeoutException _ ->
              "no broker replied in time. Check that Kafka is running, and kafka.bootstrap.servers and kafka.security.protocol";
          case UnknownTopicOrPartitionException _ -> "the topic does not exist. Create it";
          default -> Objects.requireNonNullElse(rootCause.getMessage(), rootCause.toString());
        };
    return new IOException(
        "Cannot %s Kafka topic '%s' at %s: %s"
            .formatted(operation, topicName, bootstrapServers, cause),
        failure);
  }

  @Override
  public void close() {
    admin.close(Duration.ZERO);
  }

  private <T> T awaitResult(String operation, KafkaFuture<T> result) throws IOException {
    try {
      return result.get();
    } catch (ExecutionException e) {
      throw convertFailure(operation, e);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw convertFailure(operation, e);
    }
  }
}
