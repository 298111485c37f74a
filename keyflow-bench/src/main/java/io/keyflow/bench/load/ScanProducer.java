package io.keyflow.bench.load;

import io.keyflow.bench.check.HistoryWriter;
import io.keyflow.bench.check.Oracle;
import io.keyflow.bench.workload.JsonBuffer;
import io.keyflow.bench.workload.ScanModel;
import io.keyflow.cli.CommandException;
import java.time.Duration;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.UUID;
import java.util.stream.IntStream;
import org.apache.kafka.clients.producer.Callback;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerConfig;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.serialization.ByteArraySerializer;
import org.jspecify.annotations.Nullable;

/**
 * Writes scans to Kafka exactly once, and counts them in the oracle. Confined to one thread. All
 * concurrent scans of one parcel must go through one instance, which keeps them in order.
 */
final class ScanProducer implements AutoCloseable {
  private static final int DELIVERY_TIMEOUT_MILLIS = 300_000;
  private static final int BUFFER_BYTES = 64 << 20;
  private static final int RECENT_SCAN_COUNT = 4096;

  /** How scans are batched and become visible. */
  enum Mode {
    LIVE,
    BULK,
    /** Like {@code BULK}, in one transaction, so that the job sees no scan before the commit. */
    TRANSACTION
  }

  private final Oracle oracle;
  private final HistoryWriter history;
  private final String topic;
  private final KafkaProducer<byte[], byte[]> producer;
  private final JsonBuffer buffer = new JsonBuffer();
  private final int[] recentParcels = new int[RECENT_SCAN_COUNT];
  private long sentCount;
  private volatile @Nullable Exception failure;
  private final Callback callback =
      (_, exception) -> {
        if (exception != null) {
          failure = exception;
        }
      };

  ScanProducer(LoadContext context, Mode mode) {
    oracle = context.oracle();
    history = context.history();
    topic = context.target().topic();
    Map<String, Object> properties = new HashMap<>();
    properties.put(ProducerConfig.ENABLE_IDEMPOTENCE_CONFIG, true);
    properties.put(ProducerConfig.ENABLE_METRICS_PUSH_CONFIG, false);
    properties.put(ProducerConfig.COMPRESSION_TYPE_CONFIG, "lz4");
    // Each new batch costs a system call, so the delay limits the rate of batches over all
    // partitions.
    int liveLingerMillis = Math.clamp(context.workload().partitionCount() / 8, 5, 25);
    properties.put(ProducerConfig.LINGER_MS_CONFIG, mode == Mode.LIVE ? liveLingerMillis : 100);
    properties.put(ProducerConfig.BUFFER_MEMORY_CONFIG, BUFFER_BYTES);
    properties.put(
        ProducerConfig.BATCH_SIZE_CONFIG,
        Math.clamp(BUFFER_BYTES / 8 / context.workload().partitionCount(), 8 << 10, 256 << 10));
    properties.put(ProducerConfig.SEND_BUFFER_CONFIG, -1);
    properties.put(ProducerConfig.DELIVERY_TIMEOUT_MS_CONFIG, DELIVERY_TIMEOUT_MILLIS);
    if (mode == Mode.TRANSACTION) {
      properties.put(ProducerConfig.TRANSACTIONAL_ID_CONFIG, "keyflow-bench-" + UUID.randomUUID());
      properties.put(ProducerConfig.TRANSACTION_TIMEOUT_CONFIG, 2 * DELIVERY_TIMEOUT_MILLIS);
    }
    properties.putAll(context.target().kafkaProperties());
    producer =
        new KafkaProducer<>(properties, new ByteArraySerializer(), new ByteArraySerializer());
    producer.partitionsFor(topic); // Fetches the metadata before the schedule starts.
    if (mode == Mode.TRANSACTION) {
      producer.initTransactions();
      producer.beginTransaction();
    }
  }

  /** Sends the parcel's next scan, and returns the parcel's new scan count. */
  int sendScan(int parcelIndex) {
    ScanModel model = oracle.getModel();
    int scanIndex = oracle.addScan(parcelIndex);
    history.writeProducedCount(parcelIndex, scanIndex + 1);
    var _ =
        producer.send(
            new ProducerRecord<>(
                topic,
                model.getPartition(parcelIndex, scanIndex),
                null,
                model.encodeScan(parcelIndex, scanIndex, buffer)),
            callback);
    recentParcels[(int) (sentCount++ % RECENT_SCAN_COUNT)] = parcelIndex;
    return scanIndex + 1;
  }

  /** Waits until Kafka has acknowledged every scan. */
  void flushScans() {
    producer.flush();
    Exception cause = failure;
    if (cause != null) {
      throw new CommandException(
          "The run is invalid, because Kafka did not acknowledge a scan: " + cause.getMessage(),
          cause);
    }
  }

  void commitTransaction() {
    producer.commitTransaction();
  }

  IntStream getRecentParcels() {
    return Arrays.stream(recentParcels).limit(sentCount).distinct();
  }

  @Override
  public void close() {
    producer.close(Duration.ZERO);
  }
}
