package io.keyflow.connectors.kafka;

import static java.util.Objects.requireNonNull;

import io.keyflow.api.connector.AccessProbe;
import io.keyflow.api.connector.PositionVerifier;
import io.keyflow.api.connector.Source;
import io.keyflow.api.connector.SourceReader;
import io.keyflow.api.connector.SplitEnumerator;
import java.io.IOException;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import org.apache.kafka.clients.consumer.ConsumerConfig;
import org.apache.kafka.common.config.ConfigDef;
import org.apache.kafka.common.serialization.ByteArrayDeserializer;

/**
 * Reads the committed records of one Kafka topic. Each partition is a split named {@code
 * TOPIC-PARTITION} whose identity is the topic ID. A partition that the job does not know yet is
 * read from its earliest offset.
 */
public final class KafkaSource implements Source {
  /** Exactly-once reading depends on these values. */
  private static final Map<String, String> REQUIRED_PROPERTIES =
      Map.of(
          ConsumerConfig.ISOLATION_LEVEL_CONFIG, "read_committed",
          ConsumerConfig.AUTO_OFFSET_RESET_CONFIG, "none",
          ConsumerConfig.ENABLE_AUTO_COMMIT_CONFIG, "false",
          ConsumerConfig.ALLOW_AUTO_CREATE_TOPICS_CONFIG, "false");

  /**
   * CPU cost follows the fetch rate. A busy reader reaches the minimum size in a few milliseconds.
   * A reader with little traffic fetches 20 times a second, or as its {@link FetchSchedule} says.
   * See journal/kafka-source.md.
   */
  private static final int DEFAULT_FETCH_MIN_BYTES = 32 << 10;

  private static final Map<String, String> DEFAULT_PROPERTIES =
      Map.of(
          ConsumerConfig.FETCH_MAX_WAIT_MS_CONFIG,
              String.valueOf(FetchSchedule.DEFAULT_MAX_WAIT_MILLIS),
          ConsumerConfig.FETCH_MAX_BYTES_CONFIG, "4194304",
          ConsumerConfig.MAX_POLL_RECORDS_CONFIG, "2048",
          ConsumerConfig.RECEIVE_BUFFER_CONFIG, "-1",
          ConsumerConfig.REQUEST_TIMEOUT_MS_CONFIG, "5000",
          ConsumerConfig.ENABLE_METRICS_PUSH_CONFIG, "false",
          ConsumerConfig.METRIC_REPORTER_CLASSES_CONFIG, "");

  private final String topicName;
  private final Optional<String> groupId;
  private final Map<String, Object> clientProperties;

  /**
   * Creates a source without contacting Kafka.
   *
   * @param properties Kafka client properties, with at least {@code bootstrap.servers}.
   *     Checkpointed offsets are committed to {@code group.id}, by default {@code
   *     keyflow-CLUSTER_ID}.
   */
  public KafkaSource(String topicName, Map<String, String> properties) {
    TopicClient.validateSettings(topicName, properties);
    OAuthAllowLists.allowConfiguredLocations(properties);
    REQUIRED_PROPERTIES.forEach(
        (name, requiredValue) -> {
          String value = properties.getOrDefault(name, requiredValue);
          if (!value.equals(requiredValue)) {
            throw new IllegalArgumentException(
                "kafka.%s is '%s', but exactly-once reading requires '%s'. Remove the key."
                    .formatted(name, value, requiredValue));
          }
        });
    if (!properties.getOrDefault(ConsumerConfig.INTERCEPTOR_CLASSES_CONFIG, "").isBlank()) {
      throw new IllegalArgumentException(
          "kafka.interceptor.classes is set, but a Kafka source runs no interceptors. Remove the key, and transform values in a SourceFormat.");
    }
    Map<String, Object> merged = new HashMap<>(DEFAULT_PROPERTIES);
    merged.putAll(properties);
    merged.putAll(REQUIRED_PROPERTIES);
    merged.putIfAbsent(
        ConsumerConfig.DEFAULT_API_TIMEOUT_MS_CONFIG,
        requireNonNull(merged.get(ConsumerConfig.REQUEST_TIMEOUT_MS_CONFIG)));
    merged.remove(ConsumerConfig.GROUP_ID_CONFIG);
    this.topicName = topicName;
    this.groupId = Optional.ofNullable(properties.get(ConsumerConfig.GROUP_ID_CONFIG));
    this.clientProperties = Map.copyOf(merged);
  }

  @Override
  public SplitEnumerator createEnumerator() throws IOException {
    return new KafkaSplitEnumerator(new TopicClient(topicName, clientProperties), groupId);
  }

  @Override
  public AccessProbe createProbe() {
    return new KafkaAccessProbe(topicName, clientProperties, /* isTopicRequired= */ true);
  }

  /** The topic and the partition name the data. The reader then checks the topic ID. */
  @Override
  public Optional<String> identifyData(String splitId, String identity) {
    return Optional.of(splitId);
  }

  @Override
  public SourceReader createReader() throws IOException {
    try {
      return new KafkaSourceReader(topicName, clientProperties, createConsumerConfig());
    } catch (RuntimeException e) {
      throw KafkaFailures.convertFailure(
          "create a consumer for",
          topicName,
          String.valueOf(clientProperties.get(ConsumerConfig.BOOTSTRAP_SERVERS_CONFIG)),
          e);
    }
  }

  @Override
  public PositionVerifier createPositionVerifier() {
    return new KafkaPositionVerifier(topicName, createConsumerConfig());
  }

  private ConsumerConfig createConsumerConfig() {
    Map<String, Object> properties = new HashMap<>(clientProperties);
    properties.putIfAbsent(ConsumerConfig.FETCH_MIN_BYTES_CONFIG, getDefaultFetchMinBytes());
    var unusedDeserializer = new ByteArrayDeserializer(); // The configuration requires one.
    return new ConsumerConfig(
        ConsumerConfig.appendDeserializerToConfig(
            properties, unusedDeserializer, unusedDeserializer));
  }

  /** A minimum that one partition cannot supply would delay every fetch, even with a backlog. */
  private int getDefaultFetchMinBytes() {
    String name = ConsumerConfig.MAX_PARTITION_FETCH_BYTES_CONFIG;
    Object maxBytes =
        clientProperties.getOrDefault(name, ConsumerConfig.DEFAULT_MAX_PARTITION_FETCH_BYTES);
    return Math.min(
        DEFAULT_FETCH_MIN_BYTES, (Integer) ConfigDef.parseType(name, maxBytes, ConfigDef.Type.INT));
  }
}
