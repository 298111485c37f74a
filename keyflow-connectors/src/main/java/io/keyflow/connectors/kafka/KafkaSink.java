package io.keyflow.connectors.kafka;

import static java.util.Objects.requireNonNull;

import io.keyflow.api.connector.AccessProbe;
import io.keyflow.api.connector.Sink;
import io.keyflow.api.connector.SinkPublisher;
import java.io.IOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.apache.kafka.clients.consumer.ConsumerConfig;
import org.apache.kafka.clients.producer.ProducerConfig;
import org.apache.kafka.common.config.ConfigDef;

/**
 * Writes to one Kafka topic, exactly once for {@code read_committed} consumers.
 *
 * <p>Each checkpoint's records and its ID commit in one short transaction that begins after the
 * checkpoint has completed. If the broker aborts it, such as after the transaction timeout, the
 * records are still in the checkpoint and are published again.
 */
public final class KafkaSink implements Sink {
  private static final Map<String, String> DEFAULT_PROPERTIES =
      Map.of(
          ProducerConfig.COMPRESSION_TYPE_CONFIG, "lz4",
          ProducerConfig.BATCH_SIZE_CONFIG, "131072",
          // Leaves the record size limit to the topic's max.message.bytes, which applies after
          // compression. This one applies before it, to an output record of 16 MiB and its framing.
          ProducerConfig.MAX_REQUEST_SIZE_CONFIG, Integer.toString(17 << 20),
          ProducerConfig.ENABLE_METRICS_PUSH_CONFIG, "false",
          ProducerConfig.METRIC_REPORTER_CLASSES_CONFIG, "");

  private final TransactionTimeout transactionTimeout = new TransactionTimeout(System::nanoTime);
  private final String topicName;
  private final Map<String, Object> clientProperties;

  /**
   * Creates a sink without contacting Kafka.
   *
   * @param properties Kafka client properties, with at least {@code bootstrap.servers}
   */
  public KafkaSink(String topicName, Map<String, String> properties) {
    TopicClient.validateSettings(topicName, properties);
    OAuthAllowLists.allowConfiguredLocations(properties);
    Map<String, Object> merged = new HashMap<>(DEFAULT_PROPERTIES);
    merged.putAll(properties);
    merged.remove(ConsumerConfig.GROUP_ID_CONFIG);
    this.topicName = topicName;
    this.clientProperties = Map.copyOf(merged);
  }

  @Override
  public SinkPublisher createPublisher(String clusterId, String sinkName) throws IOException {
    return transactionTimeout.createPublisher(
        timeout -> openPublisher("keyflow-" + clusterId + "-" + sinkName, timeout));
  }

  private SinkPublisher openPublisher(String transactionalId, Duration defaultTimeout)
      throws IOException {
    Map<String, Object> properties = new HashMap<>(clientProperties);
    properties.putIfAbsent(
        ProducerConfig.TRANSACTION_TIMEOUT_CONFIG, (int) defaultTimeout.toMillis());
    extendSendTimeouts(properties);
    var topic = new TopicClient(topicName, clientProperties);
    try {
      topic.createTopicIfAbsent(Optional.empty(), 1, Map.of());
      return new KafkaSinkPublisher(
          topic,
          topicName,
          transactionalId,
          properties,
          MonotonicTime::measureWallClockOffsetMillis);
    } catch (IOException | RuntimeException e) {
      topic.close();
      throw e;
    }
  }

  /**
   * A record can wait in the producer's buffer, and the commit for it, as long as the transaction
   * lasts.
   */
  static void extendSendTimeouts(Map<String, Object> properties) {
    String name = ProducerConfig.TRANSACTION_TIMEOUT_CONFIG;
    int transactionMillis =
        (Integer) ConfigDef.parseType(name, properties.get(name), ConfigDef.Type.INT);
    Map<String, Object> defaults = ProducerConfig.configDef().defaultValues();
    for (String timeoutName :
        List.of(ProducerConfig.MAX_BLOCK_MS_CONFIG, ProducerConfig.DELIVERY_TIMEOUT_MS_CONFIG)) {
      if (transactionMillis > ((Number) requireNonNull(defaults.get(timeoutName))).longValue()) {
        properties.putIfAbsent(timeoutName, transactionMillis);
      }
    }
  }

  @Override
  public AccessProbe createProbe() {
    return new KafkaAccessProbe(topicName, clientProperties, /* isTopicRequired= */ false);
  }
}
