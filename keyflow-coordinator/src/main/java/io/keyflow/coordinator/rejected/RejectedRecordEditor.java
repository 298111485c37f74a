package io.keyflow.coordinator.rejected;

import com.google.protobuf.ByteString;
import io.keyflow.api.connector.CheckpointStore;
import io.keyflow.checkpoint.Resubmissions;
import io.keyflow.coordinator.store.OwnerCheck;
import io.keyflow.protocol.manifest.InputPosition;
import io.keyflow.protocol.metadata.ClusterMetadata;
import io.keyflow.protocol.rejected.RejectedCatalog;
import io.keyflow.protocol.rejected.RemoveRecords;
import io.keyflow.protocol.rejected.RemovedLines;
import io.keyflow.protocol.rejected.Resubmission;
import io.keyflow.protocol.rejected.ResubmissionPosition;
import io.keyflow.protocol.rejected.ResubmittedRecord;
import io.keyflow.runtime.Clock;
import io.keyflow.runtime.NodeEnvironment;
import java.io.IOException;
import java.util.BitSet;
import java.util.Map;
import java.util.Optional;
import java.util.function.LongConsumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/**
 * Removes records from the store in two steps. A new catalog, committed to the log, removes them
 * logically. A sweep then frees their space.
 *
 * <p>Thread ownership: thread-safe. Every method blocks.
 */
public final class RejectedRecordEditor {
  private final CheckpointStore store;
  private final ControlObjects objects;
  private final Clock clock;
  private final Supplier<Map<String, String>> sinkUris;

  public RejectedRecordEditor(CheckpointStore store, NodeEnvironment environment) {
    this(store, environment, Map::of);
  }

  /** {@code sinkUris} are the job's present bindings, which a resubmission of output follows. */
  public RejectedRecordEditor(
      CheckpointStore store, NodeEnvironment environment, Supplier<Map<String, String>> sinkUris) {
    this.sinkUris = sinkUris;
    this.store = store;
    this.objects = new ControlObjects(store, environment.getRandom());
    this.clock = environment.getClock();
  }

  /**
   * Writes the objects of a deletion or a resubmission. {@code progress} receives the bytes read.
   */
  public Removal prepareRemoval(
      ClusterMetadata metadata,
      RecordSelection selection,
      boolean isResubmission,
      LongConsumer progress)
      throws IOException {
    return prepareRemoval(
        metadata,
        file -> file.mayMatch(selection),
        selection::matches,
        isResubmission,
        RecordSelection.AMBIGUOUS.equals(selection.kind()),
        progress);
  }

  Removal prepareRemoval(
      ClusterMetadata metadata,
      Predicate<RejectedFile> mayMatch,
      Predicate<JsonNode> selection,
      boolean isResubmission,
      boolean resubmitsAmbiguous,
      LongConsumer progress)
      throws IOException {
    long baseVersion = metadata.getOutput().getCatalogVersion();
    long version = Math.max(baseVersion + 1, metadata.getInput().getResubmission().getSequence());
    String clusterId = metadata.getClusterId();
    RemainingFiles remaining = RemainingFiles.readFiles(store, objects, metadata);
    RejectedCatalog.Builder catalog = remaining.catalog().toBuilder().clearFiles();
    try (ResubmissionWriter resubmission =
        isResubmission
            ? new ResubmissionWriter(
                store, objects.createResubmissionName(clusterId, version), version)
            : null) {
      var scan = new Scan(selection, metadata.getInput(), resubmission, resubmitsAmbiguous);
      for (RejectedFile file : remaining.files()) {
        catalog.putCoveredCheckpointIds(
            file.sink(), RejectedFile.getLastCheckpointId(metadata, file.sink()));
        if (mayMatch.test(file)) {
          scan.removeRecords(file, remaining.copyRemovedIndexes(file))
              .ifPresent(lines -> catalog.putFiles(file.name(), lines));
          progress.accept(file.sizeBytes());
        } else {
          catalog.putFiles(file.name(), remaining.getRemovedLines(file));
        }
      }
      if (scan.recordCount == 0) {
        return new Removal(Optional.empty(), 0, scan.skippedCount);
      }
      RemoveRecords.Builder command =
          RemoveRecords.newBuilder().setBaseVersion(baseVersion).setCatalogVersion(version);
      if (resubmission != null) {
        command.setResubmission(resubmission.commitResubmission(clock.getWallMillis()));
      }
      command.setCatalogName(objects.writeCatalog(metadata, command.build(), catalog.build()));
      return new Removal(Optional.of(command.build()), scan.recordCount, scan.skippedCount);
    }
  }

  /**
   * Returns the command with which a cluster's first checkpoint, {@code checkpointId}, starts its
   * catalog, or empty if it needs none. The catalog releases the files that a failed restore of
   * release 0.3.0 has copied.
   */
  public Optional<RemoveRecords> prepareFirstCatalog(
      ClusterMetadata metadata, long checkpointId, Optional<Resubmission> inherited)
      throws IOException {
    RejectedCatalog.Builder catalog = RejectedCatalog.newBuilder();
    for (RejectedFile file : RejectedFile.listAllFiles(store, metadata.getClusterId())) {
      catalog.putCoveredCheckpointIds(file.sink(), checkpointId - 1);
    }
    if (catalog.getCoveredCheckpointIdsCount() == 0 && inherited.isEmpty()) {
      return Optional.empty();
    }
    RemoveRecords.Builder command =
        RemoveRecords.newBuilder().setCatalogVersion(InheritedResubmission.SEQUENCE);
    inherited.ifPresent(command::setResubmission);
    return Optional.of(
        command
            .setCatalogName(objects.writeCatalog(metadata, command.build(), catalog.build()))
            .build());
  }

  /** Frees the space of removed records. It is safe with outdated metadata, and may be repeated. */
  public void sweepStore(ClusterMetadata metadata) throws IOException {
    OwnerCheck.checkOwner(store, metadata);
    RemainingFiles remaining = RemainingFiles.readFiles(store, objects, metadata);
    for (RejectedFile file : remaining.removedFiles()) {
      store.deleteObject(file.name());
    }
    for (RejectedFile file : remaining.files()) {
      if (!remaining.isCompacted(file)) {
        compactFile(file, remaining.copyRemovedIndexes(file));
      }
    }
    objects.markCatalogCommitted(metadata);
    objects.deleteUnreferencedObjects(metadata);
  }

  /** Blank lines keep the IDs of the other records. */
  private void compactFile(RejectedFile file, BitSet removed) throws IOException {
    try (var lines = new LineReader(store, file, 0, 0);
        var writer = new LineWriter(store, file.name())) {
      while (lines.readLine()) {
        writer.writeLine(
            lines.getLine().getArray(),
            removed.get(lines.getLineIndex()) ? 0 : lines.getLine().getPosition());
      }
      writer.commitFile();
    }
  }

  private final class Scan {
    private final Predicate<JsonNode> selection;
    private final ResubmissionPosition position;
    private final Map<String, Long> positionCountsBySplitName;
    private final @Nullable ResubmissionWriter resubmission;
    private final boolean resubmitsAmbiguous;
    private long recordCount;
    private long skippedCount;
    private final LegacyRepetitions repetitions = new LegacyRepetitions();

    Scan(
        Predicate<JsonNode> selection,
        InputPosition input,
        @Nullable ResubmissionWriter resubmission,
        boolean resubmitsAmbiguous) {
      this.selection = selection;
      this.position = input.getResubmission();
      this.positionCountsBySplitName =
          input.getSplitsList().stream()
              .collect(
                  Collectors.groupingBy(split -> split.getId().getSplit(), Collectors.counting()));
      this.resubmission = resubmission;
      this.resubmitsAmbiguous = resubmitsAmbiguous;
    }

    /** Returns the file's new catalog entry, or empty if none of its records remains. */
    Optional<RemovedLines> removeRecords(RejectedFile file, BitSet removed) throws IOException {
      long remainingBytes = 0;
      try (var lines = new LineReader(store, file, 0, 0)) {
        while (lines.readLine()) {
          if (lines.isBlank() || removed.get(lines.getLineIndex())) {
            continue;
          }
          if (takeRecord(RecordJson.describeRecord(file, lines, position), file)) {
            removed.set(lines.getLineIndex());
          } else {
            remainingBytes += lines.getLine().getPosition();
          }
        }
        return remainingBytes == 0
            ? Optional.empty()
            : Optional.of(
                RemovedLines.newBuilder()
                    .setLineIndexes(ByteString.copyFrom(removed.toByteArray()))
                    .setCompactedSizeBytes(remainingBytes + lines.getLineIndex() + 1)
                    .build());
      }
    }

    private boolean takeRecord(JsonNode record, RejectedFile file) throws IOException {
      if (!selection.test(record)) {
        return false;
      }
      if (resubmission != null) {
        if (!record.path("replayable").asBoolean() && !resubmitsAmbiguous) {
          skippedCount++;
          return false;
        }
        ResubmittedRecord resubmitted =
            RecordJson.createResubmittedRecord(record, file.checkpointId());
        boolean isShared =
            positionCountsBySplitName.getOrDefault(resubmitted.getPartition(), 0L) > 1;
        if (!repetitions.isRepetition(record, resubmitted)) {
          resubmission.writeRecord(
              resubmitted.toBuilder()
                  .setPartitionShared(isShared)
                  .setSink(Resubmissions.findPresentSink(resubmitted, sinkUris.get()))
                  .build());
        }
      }
      recordCount++;
      return true;
    }
  }
}
