package peers;

import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.*;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.concurrent.atomic.LongAdder;
import java.util.concurrent.locks.LockSupport;
import org.apache.kafka.clients.admin.*;
import org.apache.kafka.clients.producer.*;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.ByteArraySerializer;

/**
 * Produces JSON scans and accumulates each parcel's expected count and checksum in expected.bin.
 *
 * <p>Arguments: "backlog" parcelCount scanCount | "live" parcelCount scanCount scansPerSecond |
 * "truncate" offset. A backlog starts with one scan per parcel. The file stop-producer ends a run.
 */
public final class ScanProducer {
  private static final String[] STATUSES = {
    "PICKED_UP", "IN_TRANSIT", "ARRIVED", "DEPARTED", "OUT_FOR_DELIVERY", "DELIVERED"
  };
  private static final Map<String, Object> ADMIN_CONFIG =
      Map.of("bootstrap.servers", Parcels.BOOTSTRAP_SERVERS, "enable.metrics.push", false);
  static final Path EXPECTED_FILE = Path.of("expected.bin");
  private static volatile boolean stopRequested;

  static KafkaProducer<byte[], byte[]> createProducer(int lingerMillis) {
    return new KafkaProducer<>(
        Map.of(
            "bootstrap.servers",
            Parcels.BOOTSTRAP_SERVERS,
            "enable.metrics.push",
            false,
            "compression.type",
            "lz4",
            "linger.ms",
            lingerMillis,
            "batch.size",
            262_144),
        new ByteArraySerializer(),
        new ByteArraySerializer());
  }

  static byte[] formatScan(String parcelId, long scanId, long eventTime, SplittableRandom random) {
    return ("{\"parcel_id\":\""
            + parcelId
            + "\",\"scan_id\":"
            + scanId
            + ",\"event_time\":"
            + eventTime
            + ",\"facility\":\"FAC-"
            + random.nextInt(100, 600)
            + "\",\"status\":\""
            + STATUSES[random.nextInt(STATUSES.length)]
            + "\",\"lat\":"
            + random.nextInt(25, 60)
            + "."
            + random.nextInt(1000, 10000)
            + ",\"lon\":-"
            + random.nextInt(60, 125)
            + "."
            + random.nextInt(1000, 10000)
            + (random.nextInt(20) == 0 ? ",\"note\":\"label damaged\"}" : "}"))
        .getBytes(StandardCharsets.ISO_8859_1);
  }

  public static void main(String[] args) throws Exception {
    if (args[0].equals("truncate")) {
      Map<TopicPartition, RecordsToDelete> offsets = new HashMap<>();
      for (int partition = 0; partition < Parcels.PARTITION_COUNT; partition++) {
        offsets.put(
            new TopicPartition(Parcels.TOPIC, partition),
            RecordsToDelete.beforeOffset(Long.parseLong(args[1])));
      }
      try (Admin admin = Admin.create(ADMIN_CONFIG)) {
        admin.deleteRecords(offsets).all().get();
      }
      return;
    }
    boolean isBacklog = args[0].equals("backlog");
    int parcelCount = Integer.parseInt(args[1]);
    long scanCount = Long.parseLong(args[2]);
    double nanosPerScan = isBacklog ? 0 : 1e9 / Double.parseDouble(args[3]);
    int threadCount = isBacklog ? 8 : 1;
    AtomicLongArray expected = new AtomicLongArray(2 * parcelCount);
    if (isBacklog) {
      try (Admin admin = Admin.create(ADMIN_CONFIG)) {
        admin
            .createTopics(List.of(new NewTopic(Parcels.TOPIC, Parcels.PARTITION_COUNT, (short) 1)))
            .all()
            .get();
      }
      Thread.sleep(1000); // Allows partition leaders to start before the first idempotent batch.
    } else {
      ByteBuffer previous = ByteBuffer.wrap(Files.readAllBytes(EXPECTED_FILE));
      for (int i = 0; i < expected.length(); i++) expected.set(i, previous.getLong());
    }
    LongAdder acknowledgedCount = new LongAdder();
    LongAdder errorCount = new LongAdder();
    Callback callback =
        (metadata, error) -> (error == null ? acknowledgedCount : errorCount).increment();
    List<Thread> threads = new ArrayList<>();
    long startNanos = System.nanoTime();
    for (int i = 0; i < threadCount; i++) {
      int threadIndex = i;
      threads.add(
          new Thread(
              () -> {
                SplittableRandom random = new SplittableRandom(threadIndex + (isBacklog ? 0 : 100));
                try (var producer = createProducer(isBacklog ? 50 : 5)) {
                  for (long sequence = threadIndex;
                      sequence < scanCount && !stopRequested;
                      sequence += threadCount) {
                    while (!isBacklog && System.nanoTime() - startNanos < sequence * nanosPerScan) {
                      LockSupport.parkNanos(200_000);
                    }
                    int parcelIndex =
                        isBacklog && sequence < parcelCount
                            ? (int) sequence
                            : Parcels.sampleParcelIndex(random, parcelCount);
                    long scanId = random.nextLong() & Parcels.CHECKSUM_MASK;
                    expected.incrementAndGet(2 * parcelIndex);
                    expected.addAndGet(2 * parcelIndex + 1, scanId);
                    byte[] json =
                        formatScan(
                            Parcels.formatParcelId(parcelIndex),
                            scanId,
                            System.currentTimeMillis() - random.nextInt(2000),
                            random);
                    producer.send(
                        new ProducerRecord<>(
                            Parcels.TOPIC, (int) (sequence % Parcels.PARTITION_COUNT), null, json),
                        callback);
                  }
                }
              }));
    }
    threads.forEach(Thread::start);
    for (Thread thread : threads) {
      while (thread.isAlive()) {
        thread.join(100);
        stopRequested = Files.exists(Path.of("stop-producer"));
      }
    }
    double seconds = (System.nanoTime() - startNanos) / 1e9;
    ByteBuffer output = ByteBuffer.allocate(8 * expected.length());
    for (int i = 0; i < expected.length(); i++) output.putLong(expected.get(i));
    Files.write(EXPECTED_FILE, output.array());
    System.out.printf(
        Locale.ROOT,
        "{\"type\":\"producer\",\"scan_count\":%d,\"error_count\":%d,\"scans_per_s\":%.0f}%n",
        acknowledgedCount.sum(),
        errorCount.sum(),
        acknowledgedCount.sum() / seconds);
  }
}
