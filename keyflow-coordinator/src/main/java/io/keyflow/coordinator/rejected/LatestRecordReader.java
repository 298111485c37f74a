package io.keyflow.coordinator.rejected;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.keyflow.api.connector.CheckpointStore;
import io.keyflow.checkpoint.OutputRecords;
import io.keyflow.coordinator.metadata.OutputQueries;
import io.keyflow.protocol.metadata.ClusterMetadata;
import io.keyflow.runtime.NodeEnvironment;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import tools.jackson.databind.JsonNode;

/**
 * Reads a bounded sample of the latest stored records, with long strings shortened.
 *
 * <p>Thread ownership: thread-safe. Callers share one read until the stored records change.
 */
public final class LatestRecordReader {
  private static final int MAX_RECORD_COUNT = 100;
  private static final int MAX_READ_BYTES = 4 << 20;

  private record Version(
      long catalogVersion,
      long rejectedRecordCount,
      long publishedCheckpointId,
      List<Long> refusalCheckpointIds) {}

  /** {@code isFinal} is false if a file was omitted because a sweep has yet to compact it. */
  private record Sample(List<JsonNode> records, boolean isFinal) {}

  private final CheckpointStore store;
  private final ControlObjects objects;
  private final Executor blockingExecutor;
  private Version cachedVersion = new Version(0, 0, 0, List.of());
  private CompletableFuture<Sample> cachedSample =
      CompletableFuture.completedFuture(new Sample(List.of(), true));

  public LatestRecordReader(CheckpointStore store, NodeEnvironment environment) {
    this.store = store;
    this.objects = new ControlObjects(store, environment.getRandom());
    this.blockingExecutor = environment.getBlockingExecutor();
  }

  /** Returns the records, newest first. */
  public synchronized CompletableFuture<List<JsonNode>> getLatestRecords(ClusterMetadata metadata) {
    var version =
        new Version(
            metadata.getOutput().getCatalogVersion(),
            metadata.getCheckpointsCount() == 0
                ? 0
                : metadata.getCheckpointsList().getLast().getRejectedRecordCount(),
            OutputQueries.getPublishedCheckpointId(metadata, OutputRecords.REJECTED_SINK),
            metadata.getOutput().getSinksMap().values().stream()
                .map(
                    sink ->
                        Math.min(sink.getRefusalCheckpointId(), sink.getPublishedCheckpointId()))
                .toList());
    if (cachedSample.isDone()
        && (!version.equals(cachedVersion)
            || cachedSample.isCompletedExceptionally()
            || !cachedSample.join().isFinal())) {
      cachedVersion = version;
      cachedSample = CompletableFuture.supplyAsync(() -> readSample(metadata), blockingExecutor);
    }
    return cachedSample.thenApply(Sample::records);
  }

  private Sample readSample(ClusterMetadata metadata) {
    List<JsonNode> records = new ArrayList<>();
    long remainingBytes = MAX_READ_BYTES;
    boolean isFinal = true;
    try {
      RemainingFiles remaining = RemainingFiles.readFiles(store, objects, metadata);
      for (RejectedFile file : remaining.files().reversed()) {
        if (remainingBytes == 0 || records.size() == MAX_RECORD_COUNT) {
          break;
        }
        if (!remaining.isCompacted(file)) {
          isFinal = false;
          continue;
        }
        long length = Math.min(file.sizeBytes(), remainingBytes);
        remainingBytes -= length;
        readLastLines(file, length).reversed().stream()
            .limit(MAX_RECORD_COUNT - records.size())
            .map(line -> line.getBytes(UTF_8))
            .forEach(
                line ->
                    records.add(
                        RecordJson.shortenRecord(RecordJson.parseRecord(line, line.length))));
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return new Sample(records, isFinal);
  }

  private List<String> readLastLines(RejectedFile file, long length) throws IOException {
    long offset = file.sizeBytes() - length;
    try (InputStream input = store.openRange(file.name(), offset, length)) {
      return new String(input.readAllBytes(), UTF_8)
          .lines()
          .skip(offset == 0 ? 0 : 1)
          .filter(line -> !line.isEmpty())
          .toList();
    }
  }
}
