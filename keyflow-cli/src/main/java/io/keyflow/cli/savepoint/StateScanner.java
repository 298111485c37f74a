package io.keyflow.cli.savepoint;

import io.keyflow.api.evolution.StageSchema;
import io.keyflow.checkpoint.CheckpointReader;
import io.keyflow.checkpoint.ParallelCalls;
import io.keyflow.checkpoint.SegmentCopier;
import io.keyflow.operators.StateExporter;
import io.keyflow.protocol.assignment.JobTime;
import io.keyflow.protocol.assignment.KeyGroupSets;
import io.keyflow.protocol.manifest.ExpiryLimit;
import io.keyflow.protocol.manifest.Manifest;
import io.keyflow.protocol.manifest.StageWatermark;
import io.keyflow.routing.KeyGroups;
import io.keyflow.state.DetachedKeyGroup;
import io.keyflow.state.cold.SegmentUsage;
import io.keyflow.worker.restore.KeyGroupBatches;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.security.SecureRandom;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Executor;
import java.util.function.IntToLongFunction;

/**
 * Rebuilds the key groups of a checkpoint as a worker would, which verifies them. Only one batch of
 * key groups is in memory at a time.
 */
final class StateScanner {
  private static final int MAX_EXPORT_THREAD_COUNT = 16;

  private final CheckpointReader reader;
  private final Executor executor = task -> Thread.ofPlatform().daemon().start(task);

  StateScanner(CheckpointReader reader) {
    this.reader = reader;
  }

  /** Verifies {@code stages} and all segments, and returns the stored size of the blocks. */
  long verifyStages(List<StageSchema> stages) throws IOException {
    long storedBytes = 0;
    for (StageSchema stage : stages) {
      storedBytes += scanStage(stage.name(), createExporter(stage), this::checkSegmentsListed);
    }
    new SegmentCopier(reader.getStore(), reader.getManifest(), executor, _ -> {}).verifySegments();
    return storedBytes;
  }

  /** Verifies and exports {@code stages}, and returns the stored size of their blocks. */
  long exportStages(List<StageSchema> stages, OutputStream output) throws IOException {
    long storedBytes = 0;
    for (StageSchema stage : stages) {
      StateExporter exporter = createExporter(stage);
      storedBytes +=
          scanStage(stage.name(), exporter, batch -> exportKeyGroups(exporter, batch, output));
    }
    return storedBytes;
  }

  private StateExporter createExporter(StageSchema stage) {
    Manifest manifest = reader.getManifest();
    var clocks =
        new StateExporter.Clocks(
            JobTime.selectStartMillis(manifest.getInput(), manifest.getTriggerTimeMillis()),
            computeExpiryBounds(manifest, stage.name()));
    return new StateExporter(stage, new SecureRandom().nextLong(), Optional.of(clocks));
  }

  /** A checkpoint still has expired keys that no sweep has removed. An import would revive them. */
  private static IntToLongFunction computeExpiryBounds(Manifest manifest, String stageName) {
    var bounds = new long[KeyGroups.COUNT];
    Arrays.fill(bounds, Long.MIN_VALUE);
    for (StageWatermark clocks : manifest.getInput().getWatermarksList()) {
      if (clocks.getStage().equals(stageName) && clocks.hasMaxExpiredTimeMillis()) {
        Arrays.fill(bounds, clocks.getMaxExpiredTimeMillis());
        for (ExpiryLimit limit : clocks.getExpiryLimitsList()) {
          KeyGroupSets.decode(limit.getKeyGroups()).stream()
              .forEach(
                  keyGroup ->
                      bounds[keyGroup] =
                          Math.min(bounds[keyGroup], limit.getMaxExpiredTimeMillis()));
        }
      }
    }
    return keyGroup -> bounds[keyGroup];
  }

  private long scanStage(String stage, StateExporter exporter, KeyGroupBatches.Visitor visitor)
      throws IOException {
    long storedBytes = 0;
    var batches = new KeyGroupBatches(reader, stage, exporter);
    for (BitSet batch : batches.listBatches()) {
      storedBytes += batches.scanBatch(batch, visitor);
    }
    return storedBytes;
  }

  private void checkSegmentsListed(List<DetachedKeyGroup> keyGroups) throws IOException {
    for (DetachedKeyGroup keyGroup : keyGroups) {
      for (SegmentUsage segment : keyGroup.listSegments()) {
        reader.checkSegmentListed(segment);
      }
    }
  }

  private void exportKeyGroups(
      StateExporter exporter, List<DetachedKeyGroup> keyGroups, OutputStream output)
      throws IOException {
    var parts = new OrderedOutput(output);
    ParallelCalls.runCalls(
        executor,
        Math.min(MAX_EXPORT_THREAD_COUNT, Runtime.getRuntime().availableProcessors()),
        keyGroups.size(),
        index -> {
          try (OutputStream part = parts.openPart(index)) {
            exporter.exportKeyGroup(
                keyGroups.get(index), reader::readSegment, line -> writeLine(part, line));
          }
        });
  }

  private static void writeLine(OutputStream output, byte[] line) {
    try {
      output.write(line);
      output.write('\n');
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
