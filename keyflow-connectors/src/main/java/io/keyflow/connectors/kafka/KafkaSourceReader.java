package io.keyflow.connectors.kafka;

import static java.util.Objects.requireNonNull;

import io.keyflow.api.connector.RecordHandler;
import io.keyflow.api.connector.SourceReader;
import io.keyflow.api.connector.SplitPosition;
import io.keyflow.api.connector.SplitUnavailableException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.consumer.CloseOptions;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.ConsumerRecords;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.consumer.OffsetOutOfRangeException;
import org.apache.kafka.common.ClusterResource;
import org.apache.kafka.common.ClusterResourceListener;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.WakeupException;
import org.apache.kafka.common.serialization.ByteBufferDeserializer;

/**
 * Reads assigned partitions with one long-lived consumer, without copying record values.
 *
 * <p>Invariant: no record of a recreated topic is delivered. A fetch addresses its topic by ID, so
 * the consumer can reach a recreated topic only after a metadata update. After each update, the
 * reader checks the topic ID before it delivers another record.
 *
 * <p>Thread ownership: see {@link SourceReader}.
 */
final class KafkaSourceReader implements SourceReader {
  private final TopicClient topic;
  private final KafkaConsumer<ByteBuffer, ByteBuffer> consumer;
  private final MetadataUpdateCounter metadataUpdates = new MetadataUpdateCounter();
  private final Semaphore wakeUpSignal = new Semaphore(0);
  private final Map<TopicPartition, Integer> splitIndexes = new HashMap<>();
  private List<SplitPosition> splits = List.of();
  private List<TopicPartition> partitions = List.of();
  private List<EndOffsetMonitor> monitors = List.of();
  private long[] positions = new long[0];
  private String topicId = "";
  private long topicIdUpdateCount = -1;
  private boolean identitiesChecked;

  KafkaSourceReader(TopicClient topic, Map<String, Object> properties) {
    this.topic = topic;
    this.consumer = new KafkaConsumer<>(properties, metadataUpdates, new ByteBufferDeserializer());
  }

  @Override
  public void assignSplits(List<SplitPosition> newSplits) throws IOException {
    List<TopicPartition> newPartitions = new ArrayList<>();
    for (SplitPosition split : newSplits) {
      newPartitions.add(topic.parseSplitId(split.splitId()));
    }
    splits = List.copyOf(newSplits);
    partitions = newPartitions;
    monitors =
        partitions.stream().map(partition -> new EndOffsetMonitor(topic, partition)).toList();
    positions = splits.stream().mapToLong(SplitPosition::offset).toArray();
    identitiesChecked = false;
    if (splits.stream().anyMatch(split -> !split.identity().equals(topicId))) {
      topicIdUpdateCount = -1; // The cached ID can be the outdated one.
    }
    splitIndexes.clear();
    partitions.forEach(partition -> splitIndexes.put(partition, splitIndexes.size()));
    consumer.assign(partitions);
    seekToPositions();
  }

  @Override
  public int poll(Duration timeout, RecordHandler handler) throws IOException {
    if (partitions.isEmpty()) {
      awaitWakeUp(timeout);
      return 0;
    }
    ConsumerRecords<ByteBuffer, ByteBuffer> records = fetchRecords(timeout);
    for (var nextOffset : records.nextOffsets().entrySet()) {
      int splitIndex = requireNonNull(splitIndexes.get(nextOffset.getKey()));
      deliverRecords(splitIndex, records.records(nextOffset.getKey()), handler);
      if (positions[splitIndex] != nextOffset.getValue().offset()) {
        positions[splitIndex] = nextOffset.getValue().offset();
        monitors.get(splitIndex).recordFetch();
      }
    }
    return records.count();
  }

  @Override
  public long getPosition(int splitIndex) {
    return positions[splitIndex];
  }

  @Override
  public long[] fetchEndOffsets() throws IOException {
    if (partitions.isEmpty()) {
      return new long[0];
    }
    checkIdentities();
    return topic.fetchOffsets(partitions, OffsetSpec.latest());
  }

  @Override
  public long estimateLagRecords(int splitIndex) {
    try {
      long lag = consumer.currentLag(partitions.get(splitIndex)).orElse(0);
      return lag > 0 ? lag : monitors.get(splitIndex).confirmLag(positions[splitIndex]);
    } catch (WakeupException _) {
      consumer.wakeup(); // The signal is for the next poll.
      return -1;
    } catch (KafkaException _) {
      return -1; // The next poll reports the cause.
    }
  }

  @Override
  public long getLagAgeNanos(int splitIndex) {
    return monitors.get(splitIndex).getConfirmationAgeNanos();
  }

  @Override
  public void wakeUp() {
    consumer.wakeup();
    if (wakeUpSignal.availablePermits() == 0) {
      wakeUpSignal.release();
    }
  }

  @Override
  public void close() {
    try (topic) {
      consumer.close(CloseOptions.timeout(Duration.ZERO));
    }
  }

  private ConsumerRecords<ByteBuffer, ByteBuffer> fetchRecords(Duration timeout)
      throws IOException {
    try {
      ConsumerRecords<ByteBuffer, ByteBuffer> records = consumer.poll(timeout);
      // During an outage the check would block, so it waits until there is something to deliver.
      if (!records.nextOffsets().isEmpty()) {
        checkIdentities();
      }
      return records;
    } catch (WakeupException _) {
      return ConsumerRecords.empty();
    } catch (OffsetOutOfRangeException e) {
      checkIdentities();
      throw describeMissingOffsets(e);
    } catch (KafkaException e) {
      seekToPositions();
      throw topic.convertFailure("read", e);
    } catch (IOException e) {
      seekToPositions(); // The fetched records were not delivered.
      throw e;
    }
  }

  private void deliverRecords(
      int splitIndex, List<ConsumerRecord<ByteBuffer, ByteBuffer>> records, RecordHandler handler) {
    for (int index = 0; index < records.size(); index++) {
      ConsumerRecord<ByteBuffer, ByteBuffer> record = records.get(index);
      ByteBuffer value = record.value();
      if (value == null) {
        handler.onRecord(splitIndex, record.offset(), record.timestamp(), null, 0, 0);
      } else {
        handler.onRecord(
            splitIndex,
            record.offset(),
            record.timestamp(),
            value.array(),
            value.arrayOffset() + value.position(),
            value.remaining());
      }
    }
  }

  private void seekToPositions() {
    for (int index = 0; index < positions.length; index++) {
      consumer.seek(partitions.get(index), positions[index]);
    }
  }

  private void checkIdentities() throws IOException {
    long updateCount = metadataUpdates.updateCount.get();
    if (updateCount != topicIdUpdateCount) {
      topicId = topic.describeTopic().topicId().toString();
      topicIdUpdateCount = updateCount;
      identitiesChecked = false;
    }
    if (identitiesChecked) {
      return;
    }
    for (SplitPosition split : splits) {
      if (!split.identity().equals(topicId)) {
        throw new SplitUnavailableException(
            "Cannot read Kafka partition %s: the topic ID is %s, expected %s. The topic was deleted and created again"
                .formatted(split.splitId(), topicId, split.identity()));
      }
    }
    identitiesChecked = true;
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

  private void awaitWakeUp(Duration timeout) {
    try {
      var _ = wakeUpSignal.tryAcquire(timeout.toNanos(), TimeUnit.NANOSECONDS);
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    }
  }

  /** A deserializer is the consumer's public hook for metadata updates. */
  private static final class MetadataUpdateCounter extends ByteBufferDeserializer
      implements ClusterResourceListener {
    private final AtomicLong updateCount = new AtomicLong();

    @Override
    public void onUpdate(ClusterResource cluster) {
      updateCount.incrementAndGet();
    }
  }
}
