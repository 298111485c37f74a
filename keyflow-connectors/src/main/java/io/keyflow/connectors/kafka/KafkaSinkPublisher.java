package io.keyflow.connectors.kafka;

import static java.util.Objects.requireNonNullElse;

import io.keyflow.api.connector.SinkBatch;
import io.keyflow.api.connector.SinkPublisher;
import io.keyflow.api.format.TopicRecord;
import java.io.IOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.OptionalLong;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.LongSupplier;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerConfig;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.errors.InterruptException;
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
  /**
   * The producer sizes a large record's batch with this much spare capacity for a key and a value.
   */
  private static final int MAX_SPARE_BATCH_BYTES = 10;

  /** Lower than any usual {@code max.message.bytes}. */
  private static final int LARGE_RECORD_BYTES = 16 << 10;

  private static final long MAX_CLOCK_STEP_MILLIS = 5000;

  private record RefusedRecord(long index, Exception refusal) {}

  private final TopicClient topic;
  private final String topicName;
  private final SinkProgress progress;

  private final KafkaProducer<byte[], byte[]> producer;
  private RefusalFinder refusals = new RefusalFinder(this::probeRecord);
  private final boolean isUncompressed;
  private boolean hasUnflushedLargeRecord;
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
    this.topicName = topicName;
    this.isUncompressed = "none".equals(properties.get(ProducerConfig.COMPRESSION_TYPE_CONFIG));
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
      commitBatch(-1, _ -> {});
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
      refusals.checkBatch(batch);
      RefusedRecord refused = commitBatch(checkpointId, batch);
      if (refused != null) {
        refusals.addRefusal(batch, refused.index(), refused.refusal());
        refusals.checkBatch(batch);
        throw new KafkaException(refused.refusal());
      }
    } catch (KafkaException e) {
      throw topic.convertFailure("publish checkpoint " + checkpointId + " to", e);
    }
    lastPublishedId = OptionalLong.of(checkpointId);
    refusals = new RefusalFinder(this::probeRecord);
  }

  @Override
  public long getLastPublishedId() {
    return lastPublishedId.orElse(-1);
  }

  /** Returns null after the commit, or the record because of which the transaction was aborted. */
  private @Nullable RefusedRecord commitBatch(long checkpointId, SinkBatch batch)
      throws IOException {
    // Only the first is certain: the producer fails unsent records with the same exception.
    var firstRefused = new AtomicReference<@Nullable RefusedRecord>();
    long[] nextIndex = {0};
    producer.beginTransaction();
    try {

      batch.forEachWholeRecord(
          record -> {
            long index = nextIndex[0]++;
            isolateLargeRecords(RefusalFinder.getSizeBytes(record));
            checkSend(
                producer.send(
                    convertRecord(record),
                    (_, failure) -> {
                      if (failure != null && RefusalFinder.isRefusal(failure)) {
                        firstRefused.compareAndSet(null, new RefusedRecord(index, failure));
                      }
                    }));
          });
      checkSend(producer.send(progress.createRecord(checkpointId)));

      producer.commitTransaction();
      return null;
    } catch (KafkaException e) {
      if (firstRefused.get() == null) {
        throw e;
      }
      producer.abortTransaction();
      return firstRefused.get();
    }
  }

  /**
   * Keeps the next record out of a large record's batch. If the broker refused that batch, the
   * producer would split it into the same batch until its timeout, and never name the record.
   */
  private void isolateLargeRecords(long nextRecordBytes) {
    if (hasUnflushedLargeRecord && nextRecordBytes <= MAX_SPARE_BATCH_BYTES) {
      producer.flush();
      hasUnflushedLargeRecord = false;
    }
    hasUnflushedLargeRecord |= isUncompressed && nextRecordBytes >= LARGE_RECORD_BYTES;
  }

  private @Nullable Exception probeRecord(TopicRecord<byte[], byte[]> record) {

    producer.beginTransaction();
    Future<?> result = producer.send(convertRecord(record));
    Throwable failure = null;
    try {
      var _ = result.get();
    } catch (ExecutionException e) {
      failure = requireNonNullElse(e.getCause(), e);
    } catch (InterruptedException e) {
      throw new InterruptException(e);
    }
    if (failure != null && !RefusalFinder.isRefusal(failure)) {
      throw new KafkaException(failure);
    }
    producer.abortTransaction();
    return (Exception) failure;
  }

  private ProducerRecord<byte[], byte[]> convertRecord(TopicRecord<byte[], byte[]> record) {
    Long timestamp = record.timestamp() == TopicRecord.NO_TIMESTAMP ? null : record.timestamp();
    var converted =
        new ProducerRecord<byte[], byte[]>(
            topicName, null, timestamp, record.key(), record.value());
    record.headers().forEach(header -> converted.headers().add(header.name(), header.value()));
    return converted;
  }

  /**
   * A send that has waited {@code max.block.ms} for metadata returns a failed future, and every
   * further send would wait as long again. {@code commitTransaction} reports later failures.
   */
  private static void checkSend(Future<?> result) {
    if (result.state() == Future.State.FAILED) {
      throw new KafkaException(result.exceptionNow());
    }
  }

  /** Leaves an open transaction to the next publisher, which aborts it. */
  @Override
  public void close() {
    try (topic) {
      producer.close(Duration.ZERO);
    }
  }
}
