package peers;

import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.*;
import java.util.concurrent.*;
import java.util.concurrent.atomic.*;
import java.util.concurrent.locks.LockSupport;
import org.HdrHistogram.AtomicHistogram;
import org.HdrHistogram.Histogram;
import org.apache.kafka.clients.producer.ProducerRecord;

/**
 * Open-loop query generator, freshness probe and consistency checker. Prints JSON lines.
 *
 * <p>Arguments: parcelCount queriesPerSecond warmupSeconds measureSeconds. Control files in the
 * working directory: paused-worker (a worker index to query directly) and verify (stops the load
 * and compares state with expected.bin).
 */
public final class QueryLoad {
  private static final long SECOND_NANOS = 1_000_000_000L;
  private static final long BUCKET_NANOS = SECOND_NANOS / 10;
  private static final int MAX_SECONDS = 600;
  private static final int MAX_IN_FLIGHT = 1_000_000;
  private static final int PROBE_COUNT = 32;
  private final QueryClient client;
  private final int parcelCount;
  private final int queriesPerSecond;
  private final long windowStartNanos;
  private final long windowEndNanos;
  private final long startNanos = System.nanoTime();
  private final long startMillis = System.currentTimeMillis();
  private final AtomicLongArray highestScanCounts;
  private final AtomicIntegerArray successCounts = new AtomicIntegerArray(MAX_SECONDS * 10 + 1);
  private final LongAdder backwardReadCount = new LongAdder();
  private final LongAdder missingCount = new LongAdder();
  private final LongAdder directAnswerCount = new LongAdder();
  private final LongAdder directStaleCount = new LongAdder();
  private final Map<String, LongAdder> errorCounts = new ConcurrentHashMap<>();
  private final Histogram latencyMicros = new AtomicHistogram(MAX_SECONDS * 1_000_000L, 3);
  private final Histogram freshnessMicros = new AtomicHistogram(MAX_SECONDS * 1_000_000L, 3);
  private final List<ConcurrentSkipListSet<Long>> pendingProbes = new ArrayList<>();
  private volatile boolean stopRequested;
  private volatile int pausedWorkerIndex = -1;

  public QueryLoad(QueryClient client, String[] args) {
    this.client = client;
    parcelCount = Integer.parseInt(args[0]);
    queriesPerSecond = Integer.parseInt(args[1]);
    windowStartNanos = Long.parseLong(args[2]) * SECOND_NANOS;
    windowEndNanos = windowStartNanos + Long.parseLong(args[3]) * SECOND_NANOS;
    highestScanCounts = new AtomicLongArray(parcelCount);
    for (int i = 0; i < PROBE_COUNT; i++) pendingProbes.add(new ConcurrentSkipListSet<>());
  }

  private long getElapsedNanos() {
    return System.nanoTime() - startNanos;
  }

  private boolean isRunning() {
    return !stopRequested && getElapsedNanos() < MAX_SECONDS * SECOND_NANOS;
  }

  private boolean isInWindow(long nanos) {
    return nanos >= windowStartNanos && nanos < windowEndNanos;
  }

  private void sleepUntil(long deadlineNanos) {
    for (long remaining; (remaining = deadlineNanos - getElapsedNanos()) > 0; )
      LockSupport.parkNanos(remaining);
  }

  private void recordError(Throwable error) {
    while (error.getCause() != null) error = error.getCause();
    Throwable cause = error;
    errorCounts
        .computeIfAbsent(
            cause.getClass().getSimpleName(),
            name -> {
              System.err.println("First query error of type " + name + ": " + cause);
              return new LongAdder();
            })
        .increment();
  }

  /**
   * A read is backward if its scan_count is below one that was received before the query was sent.
   */
  private void sendQueries() {
    SplittableRandom random = new SplittableRandom(7);
    Semaphore permits = new Semaphore(MAX_IN_FLIGHT);
    for (long sequence = 0; isRunning(); sequence++) {
      long scheduledNanos = sequence * SECOND_NANOS / queriesPerSecond;
      sleepUntil(scheduledNanos);
      // Outside the latency window, a query that exceeds the 1 s timeout before it is sent is
      // dropped.
      if (!isInWindow(scheduledNanos) && getElapsedNanos() - scheduledNanos > SECOND_NANOS)
        continue;
      // The rate increases linearly during the first half of the warm-up.
      if (random.nextLong(windowStartNanos / 2) > scheduledNanos || !permits.tryAcquire()) continue;
      int parcelIndex = Parcels.sampleParcelIndex(random, parcelCount);
      long minimumCount = highestScanCounts.get(parcelIndex);
      client
          .queryParcel(Parcels.formatParcelId(parcelIndex))
          .whenComplete(
              (summary, error) -> {
                permits.release();
                long latencyNanos = getElapsedNanos() - scheduledNanos;
                if (error != null) {
                  recordError(error);
                } else if (summary == null) {
                  missingCount.increment();
                } else {
                  long scanCount = Parcels.getLong(summary, 0);
                  if (scanCount < minimumCount) backwardReadCount.increment();
                  highestScanCounts.accumulateAndGet(parcelIndex, scanCount, Math::max);
                  if (isInWindow(scheduledNanos)) latencyMicros.recordValue(latencyNanos / 1000);
                  if (latencyNanos < SECOND_NANOS)
                    successCounts.incrementAndGet((int) (scheduledNanos / BUCKET_NANOS));
                }
              });
    }
  }

  /**
   * Scans each probe parcel every 100 ms (scan_id = send time) and polls it every 5 ms until
   * visible.
   */
  private void probeFreshness() {
    SplittableRandom random = new SplittableRandom(8);
    AtomicLongArray nextPollNanos = new AtomicLongArray(PROBE_COUNT);
    try (var producer = ScanProducer.createProducer(0)) {
      for (long tick = 0; isRunning(); tick++) {
        sleepUntil(tick * 5_000_000);
        for (int i = 0; i < PROBE_COUNT; i++) {
          int probeIndex = i;
          String parcelId = "PROBE-" + i;
          var pending = pendingProbes.get(i);
          long now = getElapsedNanos();
          if ((tick + i) % 20 == 0) {
            pending.add(now);
            producer.send(
                new ProducerRecord<>(
                    Parcels.TOPIC,
                    i % Parcels.PARTITION_COUNT,
                    null,
                    ScanProducer.formatScan(parcelId, now, startMillis + now / 1_000_000, random)));
          } else if (!pending.isEmpty() && now >= nextPollNanos.get(i)) {
            nextPollNanos.set(i, now + SECOND_NANOS / 2);
            client
                .queryParcel(parcelId)
                .whenComplete(
                    (summary, error) -> {
                      nextPollNanos.set(probeIndex, 0);
                      if (summary == null) return;
                      for (long sentNanos : pending.headSet(Parcels.getLong(summary, 16), true)) {
                        if (pending.remove(sentNanos) && isInWindow(sentNanos)) {
                          freshnessMicros.recordValue((getElapsedNanos() - sentNanos) / 1000);
                        }
                      }
                    });
          }
        }
        if (pausedWorkerIndex >= 0) queryPausedWorker((int) (tick % 64));
      }
    }
  }

  private void queryPausedWorker(int parcelIndex) {
    long minimumCount = highestScanCounts.get(parcelIndex);
    client
        .queryWorker(pausedWorkerIndex, Parcels.formatParcelId(parcelIndex))
        .thenAccept(
            summary -> {
              if (summary == null) return;
              directAnswerCount.increment();
              if (Parcels.getLong(summary, 0) < minimumCount) directStaleCount.increment();
            });
  }

  /**
   * Compares the 10,000 most frequent parcels and about 40,000 evenly spaced others with
   * expected.bin.
   */
  private void verifyState() throws Exception {
    ByteBuffer expected = ByteBuffer.wrap(Files.readAllBytes(ScanProducer.EXPECTED_FILE));
    LongAdder matchCount = new LongAdder();
    LongAdder mismatchCount = new LongAdder();
    Semaphore permits = new Semaphore(256);
    long deadlineNanos = getElapsedNanos() + 15 * SECOND_NANOS;
    int queryCount = 0;
    for (int i = 0;
        i < parcelCount && getElapsedNanos() < deadlineNanos;
        i += i < 10_000 ? 1 : parcelCount / 40_000) {
      if (!permits.tryAcquire(3, TimeUnit.SECONDS)) break;
      queryCount++;
      String parcelId = Parcels.formatParcelId(i);
      long expectedCount = expected.getLong(16 * i);
      long expectedChecksum = expected.getLong(16 * i + 8) & Parcels.CHECKSUM_MASK;
      client
          .queryParcel(parcelId)
          .whenComplete(
              (summary, error) -> {
                long actualCount = summary == null ? 0 : Parcels.getLong(summary, 0);
                if (actualCount == expectedCount
                    && Parcels.getLong(summary, 8) == expectedChecksum) {
                  matchCount.increment();
                } else if (error == null) {
                  mismatchCount.increment();
                  System.err.println(
                      "Mismatch: "
                          + parcelId
                          + " expected="
                          + expectedCount
                          + " actual="
                          + actualCount);
                }
                permits.release();
              });
    }
    permits.tryAcquire(256, 3, TimeUnit.SECONDS);
    System.out.printf(
        "{\"type\":\"verify\",\"queried\":%d,\"matched\":%d,\"mismatched\":%d,\"load_errors\":\"%s\"}%n",
        queryCount, matchCount.sum(), mismatchCount.sum(), errorCounts);
  }

  private static String formatHistogram(Histogram micros) {
    return String.format(
        Locale.ROOT,
        "{\"count\":%d,\"p50\":%.2f,\"p99\":%.2f,\"p99.9\":%.2f,\"max\":%.1f}",
        micros.getTotalCount(),
        micros.getValueAtPercentile(50) / 1e3,
        micros.getValueAtPercentile(99) / 1e3,
        micros.getValueAtPercentile(99.9) / 1e3,
        micros.getMaxValue() / 1e3);
  }

  public void runLoad() throws Exception {
    new Thread(this::sendQueries, "query-sender").start();
    new Thread(this::probeFreshness, "freshness-probe").start();
    for (int bucket = 11; isRunning(); bucket++) {
      sleepUntil(bucket * BUCKET_NANOS);
      long now = getElapsedNanos();
      long stalenessNanos = 0;
      for (var pending : pendingProbes) {
        Long oldestNanos = pending.ceiling(0L);
        if (oldestNanos != null) stalenessNanos = Math.max(stalenessNanos, now - oldestNanos);
      }
      // success_ratio covers the queries scheduled 1.1 s to 1.0 s before time, with a 1 s timeout.
      System.out.printf(
          Locale.ROOT,
          "{\"type\":\"tick\",\"time\":%.2f,\"success_ratio\":%.4f,\"staleness_s\":%.2f,"
              + "\"backward\":%d,\"missing\":%d,\"direct_answers\":%d,\"direct_stale\":%d}%n",
          startMillis / 1e3 + bucket / 10.0,
          successCounts.get(bucket - 11) * 10.0 / queriesPerSecond,
          stalenessNanos / 1e9,
          backwardReadCount.sumThenReset(),
          missingCount.sumThenReset(),
          directAnswerCount.sumThenReset(),
          directStaleCount.sumThenReset());
      if (bucket == windowEndNanos / BUCKET_NANOS + 20) {
        System.out.printf(
            "{\"type\":\"latency\",\"scheduled\":%d,\"query_ms\":%s,\"freshness_ms\":%s}%n",
            (windowEndNanos - windowStartNanos) / SECOND_NANOS * queriesPerSecond,
            formatHistogram(latencyMicros),
            formatHistogram(freshnessMicros));
      }
      Path pausedWorkerFile = Path.of("paused-worker");
      if (Files.exists(pausedWorkerFile) && Files.size(pausedWorkerFile) > 0) {
        pausedWorkerIndex = Integer.parseInt(Files.readString(pausedWorkerFile));
      }
      stopRequested = Files.exists(Path.of("verify"));
    }
    verifyState();
    System.exit(0);
  }
}
