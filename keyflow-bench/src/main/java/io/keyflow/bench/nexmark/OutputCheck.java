package io.keyflow.bench.nexmark;

import static java.util.Objects.requireNonNull;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.ListOffsetsOptions;
import org.apache.kafka.clients.admin.ListOffsetsResult.ListOffsetsResultInfo;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.common.TopicPartition;

/**
 * Reads one run's output topic, with a thread for each partition, until its table is the expected
 * one. It then reads on for {@link #QUIET_PERIOD}, in which a surplus record would arrive.
 */
final class OutputCheck {
  private static final Duration QUIET_PERIOD = Duration.ofSeconds(2);
  private static final Duration SAMPLE_INTERVAL = Duration.ofMillis(50);

  /** {@code completionTimeMs} is when the last record was committed, however late it was read. */
  record Result(long recordCount, long rowCount, long completionTimeMs) {}

  private record Progress(Digest digest, long recordCount, long lastOffset) {}

  private record EndOffsets(long timeMillis, Map<TopicPartition, ListOffsetsResultInfo> offsets) {}

  private final String bootstrapServers;
  private final Admin admin;
  private final List<TopicPartition> partitions;
  private final Map<TopicPartition, Progress> progress = new ConcurrentHashMap<>();
  private final List<EndOffsets> endOffsetHistory = new ArrayList<>();
  private volatile boolean isEnding;

  OutputCheck(String bootstrapServers, Admin admin, List<TopicPartition> partitions) {
    this.bootstrapServers = bootstrapServers;
    this.admin = admin;
    this.partitions = partitions;
  }

  /** Throws unless the output adds up to {@code expected} within {@code timeout}. */
  Result checkOutput(String query, Digest expected, Duration timeout)
      throws ExecutionException, InterruptedException {
    try (ExecutorService threads = Executors.newCachedThreadPool()) {
      List<CompletableFuture<Void>> readers =
          partitions.stream()
              .map(
                  partition ->
                      CompletableFuture.runAsync(() -> readPartition(partition, query), threads))
              .toList();
      try {
        long deadlineNanos = System.nanoTime() + timeout.toNanos();
        while (!sumDigests().equals(expected)
            && System.nanoTime() < deadlineNanos
            && readers.stream().noneMatch(CompletableFuture::isDone)) {
          sampleEndOffsets();
          Thread.sleep(SAMPLE_INTERVAL);
        }
        sampleEndOffsets();
        Thread.sleep(QUIET_PERIOD);
      } finally {
        isEnding = true;
      }
      readers.forEach(CompletableFuture::join);
    }
    if (!sumDigests().equals(expected)) {
      throw new IllegalStateException(
          "The output of %s is %s, expected %s".formatted(query, sumDigests(), expected));
    }
    return new Result(
        progress.values().stream().mapToLong(Progress::recordCount).sum(),
        expected.rowCount(),
        findCompletionTimeMillis());
  }

  private void readPartition(TopicPartition partition, String query) {
    var table = new ResultTable(query);
    long[] recordCount = {0};
    Consumer<byte[]> valueHandler =
        value -> {
          table.applyRecord(value);
          recordCount[0]++;
        };
    try (var reader = new PartitionReader(bootstrapServers, partition)) {
      for (boolean isLastRead = false; !isLastRead; ) {
        isLastRead = isEnding;
        if (isLastRead) {
          reader.readToEnd(valueHandler);
        } else {
          reader.pollValues(valueHandler);
        }
        progress.put(
            partition, new Progress(table.getDigest(), recordCount[0], reader.getLastOffset()));
      }
    }
  }

  private Digest sumDigests() {
    return progress.values().stream().map(Progress::digest).reduce(Digest.EMPTY, Digest::addDigest);
  }

  private void sampleEndOffsets() throws ExecutionException, InterruptedException {
    var offsets =
        admin
            .listOffsets(
                partitions.stream()
                    .collect(Collectors.toMap(partition -> partition, _ -> OffsetSpec.latest())),
                new ListOffsetsOptions(IsolationLevel.READ_COMMITTED))
            .all()
            .get();
    endOffsetHistory.add(new EndOffsets(System.currentTimeMillis(), offsets));
  }

  private long findCompletionTimeMillis() {
    return endOffsetHistory.stream()
        .filter(
            sample ->
                progress.entrySet().stream()
                    .allMatch(
                        entry ->
                            requireNonNull(sample.offsets().get(entry.getKey())).offset()
                                > entry.getValue().lastOffset()))
        .findFirst()
        .orElseThrow(
            () -> new IllegalStateException("Records arrived after the output was complete"))
        .timeMillis();
  }
}
