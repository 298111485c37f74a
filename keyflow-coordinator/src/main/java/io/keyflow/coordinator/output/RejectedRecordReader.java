package io.keyflow.coordinator.output;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.keyflow.api.connector.CheckpointStore;
import io.keyflow.coordinator.metadata.MetadataQueries;
import io.keyflow.protocol.metadata.ClusterMetadata;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import tools.jackson.databind.JsonNode;

/**
 * Reads a bounded sample of the latest rejected records from the store, with long strings
 * shortened.
 *
 * <p>Thread ownership: thread-safe. Callers share one read until more output is published.
 */
public final class RejectedRecordReader {
  private static final int MAX_RECORD_COUNT = 100;
  private static final int MAX_READ_BYTES = 4 << 20;

  private record Version(long rejectedRecordCount, long unpublishedCheckpointCount) {}

  private final CheckpointStore store;
  private final Executor blockingExecutor;
  private Version cachedVersion = new Version(0, 0);
  private CompletableFuture<List<JsonNode>> cachedRecords =
      CompletableFuture.completedFuture(List.of());

  public RejectedRecordReader(CheckpointStore store, Executor blockingExecutor) {
    this.store = store;
    this.blockingExecutor = blockingExecutor;
  }

  /** Returns the records, newest first. */
  public synchronized CompletableFuture<List<JsonNode>> getLatestRecords(ClusterMetadata metadata) {
    if (metadata.getCheckpointsCount() == 0 || !cachedRecords.isDone()) {
      return cachedRecords;
    }
    var version =
        new Version(
            MetadataQueries.getLatestCheckpoint(metadata).getRejectedRecordCount(),
            MetadataQueries.getUnpublishedCheckpoints(metadata).size());
    if (!version.equals(cachedVersion) || cachedRecords.isCompletedExceptionally()) {
      cachedVersion = version;
      cachedRecords =
          CompletableFuture.supplyAsync(
              () -> readRecords(metadata.getClusterId()), blockingExecutor);
    }
    return cachedRecords;
  }

  private List<JsonNode> readRecords(String clusterId) {
    List<JsonNode> records = new ArrayList<>();
    long remainingBytes = MAX_READ_BYTES;
    try {
      for (var object : store.listAllObjects(RejectedRecordSink.getPrefix(clusterId)).reversed()) {
        if (remainingBytes == 0 || records.size() == MAX_RECORD_COUNT) {
          break;
        }
        long length = Math.min(object.sizeBytes(), remainingBytes);
        remainingBytes -= length;
        readLastLines(object, length).reversed().stream()
            .limit(MAX_RECORD_COUNT - records.size())
            .map(RecordPreviews::createPreview)
            .forEach(records::add);
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return records;
  }

  private List<String> readLastLines(CheckpointStore.ObjectInfo object, long length)
      throws IOException {
    long offset = object.sizeBytes() - length;
    try (InputStream input = store.openRange(object.name(), offset, length)) {
      return new String(input.readAllBytes(), UTF_8).lines().skip(offset == 0 ? 0 : 1).toList();
    }
  }
}
