package io.keyflow.tests.jobs;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;

/**
 * Produces scans in the background, about 1,000 a second, whose event time advances by seconds per
 * scan and is never late.
 */
final class ScanFeed implements AutoCloseable {
  /** What the oracles know about a scan. */
  record SentScan(String parcelId, long scanId, long eventTime, String facility) {
    String toJson() {
      return """
          {"parcel_id":"%s","scan_id":%d,"event_time":%d,"facility":"%s","status":"ARRIVED","lat":51.10,"lon":-114}\
          """
          .formatted(parcelId, scanId, eventTime, facility);
    }
  }

  private static final long START_TIME = Instant.parse("2020-01-01T00:00:00Z").toEpochMilli();
  private static final int MILLIS_PER_SCAN = 5_000;
  private static final int MAX_DISORDER_MILLIS = 240_000;
  private static final int SCANS_PER_BATCH = 20;

  private final FutureTask<List<SentScan>> task;
  private volatile boolean isStopped;

  /**
   * Writes to partitions 0 to {@code partitionCount - 1}, and closes {@code producer} at the end.
   */
  ScanFeed(KafkaProducer<byte[], byte[]> producer, int partitionCount) {
    task = new FutureTask<>(() -> produceScans(producer, partitionCount));
    Thread.ofPlatform().name("scan-feed").daemon().start(task);
  }

  static SentScan createScan(int index, SplittableRandom random) {
    long eventTime =
        START_TIME + (long) index * MILLIS_PER_SCAN - random.nextInt(MAX_DISORDER_MILLIS);
    return new SentScan(
        "parcel-" + random.nextInt(1 + random.nextInt(3_000)),
        index,
        eventTime,
        "facility-" + random.nextInt(20));
  }

  /** Returns every scan, after Kafka has acknowledged it. */
  List<SentScan> stopProducing() throws Exception {
    isStopped = true;
    return task.get();
  }

  @Override
  public void close() {
    task.cancel(true);
  }

  private List<SentScan> produceScans(KafkaProducer<byte[], byte[]> producer, int partitionCount)
      throws Exception {
    var random = new SplittableRandom(1);
    List<SentScan> scans = new ArrayList<>();
    try (producer) {
      while (!isStopped) {
        List<Future<?>> acknowledgements = new ArrayList<>();
        for (int index = 0; index < SCANS_PER_BATCH; index++) {
          SentScan scan = createScan(scans.size(), random);
          scans.add(scan);
          acknowledgements.add(
              producer.send(
                  new ProducerRecord<>(
                      "scans", index % partitionCount, null, scan.toJson().getBytes(UTF_8))));
        }
        for (Future<?> acknowledgement : acknowledgements) {
          acknowledgement.get();
        }
        Thread.sleep(10);
      }
    }
    return scans;
  }
}
