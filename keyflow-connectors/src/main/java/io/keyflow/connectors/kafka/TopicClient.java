package io.keyflow.connectors.kafka;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.toMap;

import io.keyflow.api.connector.SplitUnavailableException;
import java.io.Closeable;
import java.io.IOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.AdminClientConfig;
import org.apache.kafka.clients.admin.CreateTopicsOptions;
import org.apache.kafka.clients.admin.DescribeTopicsOptions;
import org.apache.kafka.clients.admin.ListConsumerGroupOffsetsOptions;
import org.apache.kafka.clients.admin.ListOffsetsOptions;
import org.apache.kafka.clients.admin.ListOffsetsResult.ListOffsetsResultInfo;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.admin.TopicDescription;
import org.apache.kafka.clients.consumer.ConsumerConfig;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.KafkaFuture;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.errors.InvalidConfigurationException;
import org.apache.kafka.common.errors.InvalidPartitionsException;
import org.apache.kafka.common.errors.InvalidRequestException;
import org.apache.kafka.common.errors.PolicyViolationException;
import org.apache.kafka.common.errors.RetriableException;
import org.apache.kafka.common.errors.TopicExistsException;
import org.apache.kafka.common.errors.UnknownTopicOrPartitionException;

/**
 * Blocking metadata and offset requests for one topic. They use connections of their own, so they
 * never queue behind a consumer's long poll.
 *
 * <p>Thread ownership: thread-safe.
 */
final class TopicClient implements Closeable {
  private static final int MIN_REPLICATION_FACTOR = 3;
  private static final int MAX_VISIBILITY_RETRIES = 50;
  private static final Duration VISIBILITY_RETRY_DELAY = Duration.ofMillis(100);

  /** Without their subclasses, among which are the errors of authentication and authorization. */
  private static final Set<Class<?>> POLICY_ERRORS =
      Set.of(
          PolicyViolationException.class,
          InvalidConfigurationException.class,
          InvalidPartitionsException.class,
          InvalidRequestException.class);

  private final String topicName;
  private final String bootstrapServers;
  private final Admin admin;

  /** The admin client measures its timeouts and backoffs on the wall clock, which can step back. */
  private final long resultTimeoutMillis;

  TopicClient(String topicName, Map<String, Object> properties) throws IOException {
    this.topicName = topicName;
    this.bootstrapServers = String.valueOf(properties.get(ConsumerConfig.BOOTSTRAP_SERVERS_CONFIG));
    try {
      var config = new AdminClientConfig(properties);
      this.resultTimeoutMillis =
          Stream.of(
                  AdminClientConfig.DEFAULT_API_TIMEOUT_MS_CONFIG,
                  AdminClientConfig.REQUEST_TIMEOUT_MS_CONFIG)
              .mapToLong(config::getInt)
              .sum();
      this.admin = Admin.create(properties);
    } catch (KafkaException e) {
      throw convertFailure("create a client for", e);
    }
  }

  static void validateSettings(String topicName, Map<String, String> properties) {

    if (!topicName.matches("[A-Za-z0-9._-]{1,249}")) {
      throw new IllegalArgumentException(
          "Kafka topic is '%s', expected 1 to 249 letters, digits and the characters ._-"
              .formatted(topicName));
    }
    if (properties.getOrDefault(ConsumerConfig.BOOTSTRAP_SERVERS_CONFIG, "").isBlank()) {
      throw new IllegalArgumentException(
          "Kafka topic '%s' needs kafka.bootstrap.servers, which is not set".formatted(topicName));
    }
  }

  static String getSplitId(TopicPartition partition) {
    return partition.topic() + "-" + partition.partition();
  }

  TopicPartition parseSplitId(String splitId) throws SplitUnavailableException {
    return parseSplitId(topicName, splitId);
  }

  static TopicPartition parseSplitId(String topicName, String splitId)
      throws SplitUnavailableException {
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

  /**
   * Returns whether a broker reports within {@code timeout} that topic {@code name} no longer has
   * the ID {@code topicId}.
   */
  boolean isTopicDeleted(String name, Uuid topicId, Duration timeout) {
    var options = new DescribeTopicsOptions().timeoutMs((int) timeout.toMillis());
    try {
      var descriptions =
          awaitResult("describe", admin.describeTopics(List.of(name), options).allTopicNames());
      return !requireNonNull(descriptions.get(name)).topicId().equals(topicId);
    } catch (IOException e) {
      return hasCause(e, UnknownTopicOrPartitionException.class);
    }
  }

  /** Returns offsets in the order of {@code partitions}. The latest is the last stable offset. */
  long[] fetchOffsets(List<TopicPartition> partitions, OffsetSpec offsetSpec) throws IOException {
    return listOffsets(partitions, offsetSpec, IsolationLevel.READ_COMMITTED).stream()
        .mapToLong(ListOffsetsResultInfo::offset)
        .toArray();
  }

  List<ListOffsetsResultInfo> listOffsets(
      List<TopicPartition> partitions, OffsetSpec offsetSpec, IsolationLevel isolationLevel)
      throws IOException {
    Map<TopicPartition, OffsetSpec> request = new HashMap<>();
    partitions.forEach(partition -> request.put(partition, offsetSpec));
    var options = new ListOffsetsOptions(isolationLevel);
    var offsets = awaitResult("list the offsets of", admin.listOffsets(request, options).all());
    return partitions.stream().map(partition -> requireNonNull(offsets.get(partition))).toList();
  }

  /** Returns the earliest offsets of those {@code partitions} whose leaders reply in time. */
  Map<TopicPartition, Long> fetchAvailableStartOffsets(List<TopicPartition> partitions)
      throws IOException {
    var result =
        admin.listOffsets(
            partitions.stream().collect(toMap(partition -> partition, _ -> OffsetSpec.earliest())));
    Map<TopicPartition, Long> offsets = new HashMap<>();
    for (TopicPartition partition : partitions) {
      try {
        offsets.put(
            partition,
            awaitResult("list the offsets of", result.partitionResult(partition)).offset());
      } catch (IOException e) {
        if (!hasCause(e, RetriableException.class)) {
          throw e;
        }
      }
    }
    return offsets;
  }

  /** Returns whether a request of this class has failed with an exception of {@code type}. */
  static boolean hasCause(IOException failure, Class<? extends KafkaException> type) {
    return failure.getCause() instanceof ExecutionException wrapper
        && type.isInstance(wrapper.getCause());
  }

  /** Returns whether the broker has refused the settings or the layout of a new topic. */
  static boolean isRefusedByPolicy(IOException failure) {
    return failure.getCause() instanceof ExecutionException wrapper
        && wrapper.getCause() != null
        && POLICY_ERRORS.contains(wrapper.getCause().getClass());
  }

  String fetchTopicSetting(String settingName) throws IOException {
    var resource = new ConfigResource(ConfigResource.Type.TOPIC, topicName);
    var configs =
        awaitResult("read the configuration of", admin.describeConfigs(List.of(resource)).all());
    return requireNonNull(configs.get(resource)).get(settingName).value();
  }

  /**
   * Creates the topic and waits until it is visible. An existing topic needs no Create permission.
   */
  void createTopicIfAbsent(
      Optional<Integer> partitionCount, int minReplicaCount, Map<String, String> settings)
      throws IOException {
    if (isTopicVisible()) {
      return;
    }
    try {
      short replicaCount = (short) Math.max(minReplicaCount, chooseReplicationFactor());
      var newTopic =
          new NewTopic(topicName, partitionCount, Optional.of(replicaCount)).configs(settings);
      awaitResult("create", admin.createTopics(List.of(newTopic)).all());
    } catch (IOException e) {
      if (!hasCause(e, TopicExistsException.class)) {
        throw e;
      }
    }
    // Brokers learn of a new topic asynchronously. If the wait is too short, the next request fails
    // and is retried.
    for (int retryCount = 0;
        retryCount < MAX_VISIBILITY_RETRIES && !isTopicVisible();
        retryCount++) {
      LockSupport.parkNanos(VISIBILITY_RETRY_DELAY.toNanos());
    }
  }

  /**
   * Raises the broker's default to 3, or to the broker count if that is lower. Kafka's own default
   * is 1, with which the loss of one disk loses published output and the sink's progress.
   */
  private short chooseReplicationFactor() throws IOException {
    var validation =
        admin.createTopics(
            List.of(new NewTopic(topicName, Optional.empty(), Optional.empty())),
            new CreateTopicsOptions().validateOnly(true));
    int defaultFactor = 1;
    try {
      defaultFactor = awaitResult("create", validation.replicationFactor(topicName));
    } catch (IOException e) {
      // A policy that refuses the defaults can still accept the actual request.
      if (!isRefusedByPolicy(e)) {
        throw e;
      }
    }
    int brokerCount = awaitResult("count the brokers for", admin.describeCluster().nodes()).size();
    return (short) Math.max(defaultFactor, Math.min(MIN_REPLICATION_FACTOR, brokerCount));
  }

  private boolean isTopicVisible() throws IOException {
    return awaitResult("look up", admin.listTopics().names()).contains(topicName);
  }

  /** Returns, by split ID, the offsets of this topic that the group has committed. */
  Map<String, Long> fetchCommittedOffsets(String groupId) throws IOException {
    // An offset of an open transaction would replace the one that is returned.
    var options = new ListConsumerGroupOffsetsOptions().requireStable(true);
    return awaitResult(
            "read the offsets of group '%s' for".formatted(groupId),
            admin.listConsumerGroupOffsets(groupId, options).partitionsToOffsetAndMetadata())
        .entrySet()
        .stream()
        .filter(entry -> entry.getKey().topic().equals(topicName) && entry.getValue() != null)
        .collect(toMap(entry -> getSplitId(entry.getKey()), entry -> entry.getValue().offset()));
  }

  void commitOffsets(String groupId, Map<TopicPartition, OffsetAndMetadata> offsets)
      throws IOException {
    awaitResult(
        "commit the offsets of group '%s' for".formatted(groupId),
        admin.alterConsumerGroupOffsets(groupId, offsets).all());
  }

  IOException convertFailure(String operation, Throwable failure) {
    return KafkaFailures.convertFailure(operation, topicName, bootstrapServers, failure);
  }

  @Override
  public void close() {
    admin.close(Duration.ZERO);
  }

  private <T> T awaitResult(String operation, KafkaFuture<T> result) throws IOException {
    try {
      return result.get(resultTimeoutMillis, TimeUnit.MILLISECONDS);
    } catch (ExecutionException | TimeoutException e) {
      throw convertFailure(operation, e);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw convertFailure(operation, e);
    }
  }
}
