package io.keyflow.connectors.kafka;

import io.keyflow.api.connector.RecordsRefusedException;
import io.keyflow.api.connector.SinkBatch;
import io.keyflow.api.connector.SinkPublisher;
import io.keyflow.api.format.TopicRecord;
import java.io.IOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.LongSupplier;
import org.apache.kafka.clients.producer.Callback;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerConfig;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.config.ConfigDef;
import org.apache.kafka.common.serialization.ByteArraySerializer;
import org.jspecify.annotations.Nullable;

/**
 * Publishes each checkpoint in one transaction. Once the broker has refused a record, the
 * checkpoint is sent again only when the {@link RefusalFinder} expects it to be accepted.
 *
 * <p>Invariant: the last published ID is read only after {@code initTransactions} has fenced all
 * earlier producers of the transactional ID and resolved their transaction. It can then change only
 * through this producer, or through a later one, which fences this one.
 *
 * <p>Thread ownership: see {@link SinkPublisher}.
 */
final class KafkaSinkPublisher implements SinkPublisher {
  private static final long MAX_CLOCK_STEP_MILLIS = 5000;

  private final TopicClient topic;
  private final SinkProgress progress;

  private final KafkaProducer<byte[], byte[]> producer;
  private final RecordSender sender;
  private final @Nullable OpenBatches openBatches;
  private final RecordProber prober;
  private final RefusalFinder refusals;
  private final LongSupplier clockOffsetMillis;
  private final long initialClockOffsetMillis;
  private boolean isInitialized;
  private OptionalLong lastPublishedId = OptionalLong.empty();

  KafkaSinkPublisher(
      TopicClient topic,
      String topicName,
      String transactionalId,
      Map<String, Object> properties,
      LongSupplier clockOffsetMillis)
      throws IOException {
    this.topic = topic;
    this.progress = new SinkProgress(topicName, transactionalId, properties);
    this.clockOffsetMillis = clockOffsetMillis;
    this.initialClockOffsetMillis = clockOffsetMillis.getAsLong();
    Map<String, Object> producerProperties = new HashMap<>(properties);
    producerProperties.put(ProducerConfig.TRANSACTIONAL_ID_CONFIG, transactionalId);
    try {
      this.producer =
          new KafkaProducer<>(
              producerProperties, new ByteArraySerializer(), new ByteArraySerializer());
    } catch (KafkaException e) {
      throw topic.convertFailure("create a producer for", e);
    }
    this.sender =
        new RecordSender(
            producer,
            topicName,
            "none".equals(properties.get(ProducerConfig.COMPRESSION_TYPE_CONFIG)));
    this.openBatches = OpenBatches.createIfPossible(producer, topicName, properties);
    this.prober = new RecordProber(producer, sender);
    // Half leaves room for the batch's header, and for the producer's estimate of compression.
    this.refusals =
        new RefusalFinder(prober, getIntSetting(properties, ProducerConfig.BATCH_SIZE_CONFIG) / 2);
  }

  @Override
  public void fenceEarlierPublishers() throws IOException {
    if (isInitialized) {
      return;
    }
    try {
      producer.initTransactions();
    } catch (KafkaException e) {
      throw topic.convertFailure("start transactions on", e);
    }
    // A broker that is down now must not leave the progress with fewer replicas than the output.
    lastPublishedId =
        progress.readLastPublishedId(
            producer, topic.describeTopic().partitions().getFirst().replicas().size());
    isInitialized = true;
  }

  @Override
  public void preparePublication(long checkpointId, boolean mayBePublished) throws IOException {
    long stepMillis = initialClockOffsetMillis - clockOffsetMillis.getAsLong();
    if (stepMillis > MAX_CLOCK_STEP_MILLIS) {
      throw new IOException(
          "The wall clock has stepped back by %d ms, which extends the backoffs of Kafka's producer. It is replaced"
              .formatted(stepMillis));
    }
    fenceEarlierPublishers();
    progress.checkTopicExists(topic);
    if (lastPublishedId.isPresent()) {
      return;
    }
    if (mayBePublished) {
      throw progress.createLossException(checkpointId);
    }
    try {
      var _ = commitBatch(-1, _ -> {});
    } catch (KafkaException e) {
      throw topic.convertFailure("record the progress of", e);
    }
    lastPublishedId = OptionalLong.of(-1);
  }

  @Override
  public void publish(long checkpointId, SinkBatch batch) throws IOException {
    fenceEarlierPublishers();
    if (checkpointId <= getLastPublishedId()) {
      return;
    }
    try {
      try {
        refusals.checkKnownRefusals(batch);
        prober.abortTransaction();
        Exception refusal = commitBatch(checkpointId, batch);
        if (refusal != null) {
          refusals.searchBatch(batch);
          throw new KafkaException(refusal);
        }
      } catch (RecordsRefusedException e) {
        prober.abortTransaction();
        throw e;
      }
    } catch (KafkaException e) {
      throw topic.convertFailure("publish checkpoint " + checkpointId + " to", e);
    }
    lastPublishedId = OptionalLong.of(checkpointId);
  }

  @Override
  public long getLastPublishedId() {
    return lastPublishedId.orElse(-1);
  }

  /** Returns null after the commit, or the possible refusal that has aborted the transaction. */
  private @Nullable Exception commitBatch(long checkpointId, SinkBatch batch) throws IOException {
    var firstRefusal = new AtomicReference<@Nullable Exception>();
    var lastRecord = new AtomicReference<@Nullable TopicRecord<byte[], byte[]>>();
    Callback callback =
        (_, failure) -> {
          if (failure != null && RecordProber.mayBeRefusal(failure)) {
            firstRefusal.compareAndSet(null, failure);
          }
        };
    producer.beginTransaction();
    try {
      batch.forEachWholeRecord(
          record -> {
            lastRecord.setPlain(record);
            sender.publishRecord(record, openBatches, callback);
          });
      RecordSender.checkSend(producer.send(progress.createRecord(checkpointId)));
      producer.commitTransaction();
    } catch (KafkaException e) {
      if (firstRefusal.get() == null) {
        throw e;
      }
      producer.abortTransaction();
      return firstRefusal.get();
    }
    Optional.ofNullable(lastRecord.getPlain()).ifPresent(prober::setAcceptedRecord);
    return null;
  }

  static int getIntSetting(Map<String, Object> properties, String name) {
    Object value =
        properties.getOrDefault(name, ProducerConfig.configDef().defaultValues().get(name));
    return (Integer) ConfigDef.parseType(name, value, ConfigDef.Type.INT);
  }

  /** Leaves an open transaction to the next publisher, which aborts it. */
  @Override
  public void close() {
    try (topic) {
      producer.close(Duration.ZERO);
    }
  }
}
