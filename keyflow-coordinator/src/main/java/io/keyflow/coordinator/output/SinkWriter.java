package io.keyflow.coordinator.output;

import static java.util.Objects.requireNonNull;

import io.keyflow.api.codec.ByteWriter;
import io.keyflow.api.connector.CheckpointStore;
import io.keyflow.api.connector.RecordAttributes;
import io.keyflow.api.connector.RecordsRefusedException;
import io.keyflow.api.connector.SinkBatch;
import io.keyflow.api.connector.SinkPublisher;
import io.keyflow.api.format.TopicRecord;
import io.keyflow.checkpoint.CheckpointReader;
import io.keyflow.checkpoint.OutputRecords;
import io.keyflow.checkpoint.RejectedRecordJson;
import io.keyflow.coordinator.metadata.OutputQueries;
import io.keyflow.coordinator.rejected.LineWriter;
import io.keyflow.coordinator.rejected.RecordJson;
import io.keyflow.coordinator.rejected.RecordSelection;
import io.keyflow.coordinator.rejected.RejectedFile;
import io.keyflow.protocol.manifest.Manifest;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tools.jackson.databind.node.ObjectNode;

/**
 * Streams one sink's output from the store to that sink, and keeps its publisher open in between.
 *
 * <p>Thread ownership: every method blocks. Calls never overlap.
 */
final class SinkWriter implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(SinkWriter.class);
  private static final int MAX_PREVIEW_COUNT = 1000;

  private record OpenPublisher(SinkResolver.Destination destination, SinkPublisher publisher) {}

  @FunctionalInterface
  private interface IndexedConsumer {
    void acceptRecord(long index, TopicRecord<byte[], byte[]> record) throws IOException;
  }

  private final CheckpointStore store;
  private final SinkResolver resolver;
  private final String sinkName;
  private @Nullable OpenPublisher current;
  private @Nullable CheckpointReader reader;

  SinkWriter(CheckpointStore store, SinkResolver resolver, String sinkName) {
    this.store = store;
    this.resolver = resolver;
    this.sinkName = sinkName;
  }

  /** Makes sure that a publisher for {@code manifest} is open. Returns whether it is a new one. */
  boolean openPublisher(Manifest manifest) throws IOException {
    SinkResolver.Destination destination = resolver.resolveSink(manifest, sinkName);
    if (current != null && current.destination().equals(destination)) {
      return false;
    }
    close();
    current =
        new OpenPublisher(
            destination,
            destination
                .connector()
                .createPublisher(destination.clusterId(), destination.outputName()));
    current.publisher().fenceEarlierPublishers();
    return true;
  }

  /** Starts to read the output that the open publisher gets next. Does not block. */
  CompletableFuture<?> prefetchOutput(Manifest manifest, Executor executor) {
    reader = new CheckpointReader(store, manifest);
    return reader.prefetchOutput(requireNonNull(current).destination().outputName(), executor);
  }

  /**
   * Publishes the sink's output with the open publisher, without the {@code omitted} records.
   * Returns a refusal of further records, in which case nothing was published.
   */
  Optional<Refusal> publishOutput(Manifest manifest, SortedMap<Long, String> omitted)
      throws IOException {
    try {
      publishBatch(manifest, omitted.keySet());
    } catch (RecordsRefusedException e) {
      return Optional.of(
          describeRefusal(manifest, convertIndexes(e.getCausesByIndex(), omitted.keySet())));
    }
    return Optional.empty();
  }

  /** Prepares the open publisher, and returns its {@link SinkPublisher#getLastPublishedId}. */
  long preparePublication(long checkpointId, boolean mayBePublished) throws IOException {
    SinkPublisher publisher = requireNonNull(current).publisher();
    publisher.preparePublication(checkpointId, mayBePublished);
    return publisher.getLastPublishedId();
  }

  /** Closes the publisher. {@link #openPublisher} can create another. */
  @Override
  public void close() {
    try (SinkPublisher _ = current == null ? null : current.publisher()) {
      current = null;
    } catch (IOException | RuntimeException e) {
      LOG.warn("Cannot close the publisher of sink '{}'", sinkName, e);
    }
  }

  private void publishBatch(Manifest manifest, Set<Long> omittedIndexes) throws IOException {
    requireNonNull(current)
        .publisher()
        .publish(
            manifest.getCheckpointId(),
            SinkBatch.of(
                consumer ->
                    readOutput(
                        manifest,
                        (index, record) -> {
                          if (omittedIndexes.isEmpty() || !omittedIndexes.contains(index)) {
                            consumer.acceptRecord(record);
                          }
                        })));
  }

  private void readOutput(Manifest manifest, IndexedConsumer consumer) throws IOException {
    boolean isDeadLetterSink = sinkName.equals(OutputQueries.DEAD_LETTER_SINK);
    long[] nextIndex = {0};
    SplitIdentities identities =
        sinkName.equals(OutputRecords.REJECTED_SINK)
            ? new SplitIdentities(manifest.getInput())
            : null;
    (reader != null && reader.getManifest().equals(manifest)
            ? reader
            : new CheckpointReader(store, manifest))
        .readOutput(
            requireNonNull(current).destination().outputName(),
            (SinkBatch.WholeRecordConsumer)
                record -> {
                  if (identities != null) {
                    consumer.acceptRecord(
                        nextIndex[0]++,
                        TopicRecord.<byte[], byte[]>of(
                            record.key(), identities.addIdentity(requireNonNull(record.value()))));
                  } else if (!isDeadLetterSink) {
                    consumer.acceptRecord(nextIndex[0]++, record);
                  } else if (!RecordJson.isKeptRecord(requireNonNull(record.value()))) {
                    consumer.acceptRecord(
                        nextIndex[0]++,
                        TopicRecord.<byte[], byte[]>of(
                            record.key(), RecordJson.limitDeadLetterSize(record.value())));
                  }
                });
  }

  /** Converts indexes in a batch without the ascending {@code omittedIndexes} to those in all. */
  private static SortedMap<Long, String> convertIndexes(
      SortedMap<Long, String> causesByBatchIndex, Set<Long> omittedIndexes) {
    long[] omitted = omittedIndexes.stream().mapToLong(Long::longValue).toArray();
    SortedMap<Long, String> causesByIndex = new TreeMap<>();
    int precedingCount = 0;
    for (Map.Entry<Long, String> entry : causesByBatchIndex.entrySet()) {
      while (precedingCount < omitted.length
          && omitted[precedingCount] <= entry.getKey() + precedingCount) {
        precedingCount++;
      }
      causesByIndex.put(entry.getKey() + precedingCount, entry.getValue());
    }
    return causesByIndex;
  }

  private Refusal describeRefusal(Manifest manifest, SortedMap<Long, String> causesByIndex)
      throws IOException {
    List<ObjectNode> previews = new ArrayList<>();
    readOutput(
        manifest,
        (index, record) -> {
          String cause = causesByIndex.get(index);
          if (cause != null && previews.size() < MAX_PREVIEW_COUNT) {
            ByteWriter json = formatRecord(manifest, cause, record);
            byte[] key = record.key();
            byte[] value = record.value();
            previews.add(
                RecordJson.shortenRecord(
                        RecordJson.parseRecord(json.getArray(), json.getPosition()))
                    .put(
                        "id",
                        "refused-"
                            + manifest.getCheckpointId()
                            + "-"
                            + sinkName
                            + "-"
                            + (index + 1))
                    .put("kind", RecordSelection.REFUSED)
                    .put(
                        "size_bytes",
                        (key == null ? 0 : key.length) + (value == null ? 0 : value.length)));
          }
        });
    if (previews.isEmpty() || causesByIndex.firstKey() < 0) {
      throw new IOException(
          "The publisher refused index %d, which is not in its batch"
              .formatted(causesByIndex.firstKey()));
    }
    return new Refusal(manifest.getCheckpointId(), causesByIndex, previews);
  }

  /** Every caller writes the same name, so {@code omitted} must be the published selection. */
  void storeOmittedRecords(Manifest manifest, SortedMap<Long, String> omitted) throws IOException {
    // The store already has every record of the dead-letter sink.
    if (omitted.isEmpty() || sinkName.equals(OutputQueries.DEAD_LETTER_SINK)) {
      return;
    }
    try (var lines =
        new LineWriter(
            store,
            RejectedFile.getName(manifest.getClusterId(), manifest.getCheckpointId(), sinkName))) {
      readOutput(
          manifest,
          (index, record) -> {
            String cause = omitted.get(index);
            if (cause != null) {
              ByteWriter json = formatRecord(manifest, cause, record);
              lines.writeLine(json.getArray(), json.getPosition());
            }
          });
      lines.commitFile();
    }
  }

  private ByteWriter formatRecord(
      Manifest manifest, String cause, TopicRecord<byte[], byte[]> record) {
    var json = new RejectedRecordJson().addText("sink", sinkName).addCause(cause);
    if (manifest.containsSinkUris(sinkName)) {
      json.addText("sink_uri", manifest.getSinkUrisOrThrow(sinkName));
    }
    if (record.timestamp() != TopicRecord.NO_TIMESTAMP) {
      json.addNumber("timestamp", record.timestamp());
    }
    return json.addAttributes(RecordAttributes.of(record.key(), record.headers()))
        .addBytes("value", record.value())
        .finishJson();
  }
}
