package io.keyflow.bench.load;

import io.keyflow.bench.check.Violations.Promise;
import io.keyflow.bench.report.Timeline;
import io.keyflow.cli.Polling;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.locks.LockSupport;
import org.apache.kafka.clients.consumer.ConsumerConfig;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.ByteArrayDeserializer;
import org.apache.kafka.common.serialization.StringDeserializer;

/**
 * Measures the time from a scan to a {@code read_committed} consumer of its receipt, for a cluster
 * that runs {@link #JOB_CLASS_NAME}. Thread-safe.
 */
public final class OutputProbe implements AutoCloseable {
  public static final String JOB_CLASS_NAME = "io.keyflow.examples.ParcelReceiptJob";

  /** These two are as in that job, which is not on this class path. */
  private static final String TOPIC = "receipts";

  private static final int SCANS_PER_RECEIPT = 256;

  private final LoadContext context;
  private final Map<Long, Long> sentMicrosByScanId = new ConcurrentHashMap<>();
  private volatile boolean isRunning;

  OutputProbe(LoadContext context) {
    this.context = context;
  }

  /** Covers the scans that are sent after this call. */
  void startConsumer() {
    Map<String, Object> properties = new HashMap<>(context.target().kafkaProperties());
    properties.put(ConsumerConfig.ISOLATION_LEVEL_CONFIG, "read_committed");
    properties.put(ConsumerConfig.AUTO_OFFSET_RESET_CONFIG, "earliest");
    properties.put(ConsumerConfig.ENABLE_METRICS_PUSH_CONFIG, false);
    var consumer =
        new KafkaConsumer<>(properties, new StringDeserializer(), new ByteArrayDeserializer());
    isRunning = true;
    Thread.ofPlatform().name("output").daemon().start(() -> consumeReceipts(consumer));
  }

  void recordScan(int parcelIndex, int scanIndex, long sentMicros) {
    if (isRunning) {
      long scanId = context.oracle().getModel().getScanId(parcelIndex, scanIndex);
      if (scanId % SCANS_PER_RECEIPT == 0) {
        sentMicrosByScanId.put(scanId, sentMicros);
      }
    }
  }

  /** Waits for the receipt of every recorded scan. */
  void verifyReceipts(Duration timeout) {
    if (!Polling.waitUntil(timeout, sentMicrosByScanId::isEmpty)) {
      context
          .violations()
          .addViolation(
              Promise.P3,
              "%d scans have no receipt after %d s"
                  .formatted(sentMicrosByScanId.size(), timeout.toSeconds()));
    }
  }

  private void consumeReceipts(KafkaConsumer<String, byte[]> consumer) {
    try (consumer) {
      while (isRunning) {
        if (consumer.assignment().isEmpty()) {
          assignPartitions(consumer);
        } else {
          consumer
              .poll(Duration.ofMillis(100))
              .forEach(record -> recordReceipt(Long.parseLong(record.key())));
        }
      }
    }
  }

  /** The job creates the topic with its first output. */
  private static void assignPartitions(KafkaConsumer<String, byte[]> consumer) {
    consumer.assign(
        consumer.listTopics().getOrDefault(TOPIC, List.of()).stream()
            .map(partition -> new TopicPartition(TOPIC, partition.partition()))
            .toList());
    LockSupport.parkNanos(Duration.ofMillis(100).toNanos());
  }

  private void recordReceipt(long scanId) {
    Long sentMicros = sentMicrosByScanId.remove(scanId);
    if (sentMicros != null) {
      context
          .timeline()
          .recordDuration(
              Timeline.Distribution.OUTPUT_DELAY,
              sentMicros / 1000,
              LoadClock.getMicros() - sentMicros);
    }
  }

  @Override
  public void close() {
    isRunning = false;
  }
}
