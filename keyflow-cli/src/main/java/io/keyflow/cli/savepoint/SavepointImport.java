package io.keyflow.cli.savepoint;

import com.google.protobuf.ByteString;
import io.keyflow.api.connector.CheckpointStore;
import io.keyflow.api.evolution.JobSchema;
import io.keyflow.api.graph.IndexNode;
import io.keyflow.api.graph.JobGraph;
import io.keyflow.api.graph.SourceNode;
import io.keyflow.api.graph.StageNode;
import io.keyflow.checkpoint.CheckpointObjectWriter;
import io.keyflow.checkpoint.ManifestStore;
import io.keyflow.checkpoint.ParallelCalls;
import io.keyflow.checkpoint.Savepoints;
import io.keyflow.checkpoint.SegmentDirectory;
import io.keyflow.checkpoint.SegmentSets;
import io.keyflow.coordinator.restore.DroppedSplits;
import io.keyflow.coordinator.restore.SplitOffset;
import io.keyflow.operators.KeyGroupBuilder;
import io.keyflow.operators.KeyedOperatorFactory;
import io.keyflow.protocol.level.FeatureLevels;
import io.keyflow.protocol.manifest.InputPosition;
import io.keyflow.protocol.manifest.JobDescriptor;
import io.keyflow.protocol.manifest.Manifest;
import io.keyflow.protocol.manifest.SnapshotTimes;
import io.keyflow.protocol.manifest.StageWatermark;
import io.keyflow.routing.KeyGroupRange;
import io.keyflow.routing.KeyGroups;
import io.keyflow.state.SnapshotBlock;
import io.keyflow.state.StateSnapshot;
import io.keyflow.state.cold.SegmentId;
import io.keyflow.state.cold.SegmentUsage;
import java.io.Closeable;
import java.io.IOException;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Executor;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * Writes a savepoint from state that no cluster has held. Any number of processes each write a
 * range of key groups, and one then commits all parts. A thread holds one key group at a time.
 *
 * <p>The job derives its indexes again after the restore.
 *
 * <p>Thread ownership: thread-safe. Every method blocks.
 */
public final class SavepointImport {
  private static final long CHECKPOINT_ID = 1;

  /** Supplies the state. Several threads call it at once, each for another key group. */
  @FunctionalInterface
  public interface KeyGroupSource {
    void writeKeyGroup(int keyGroup, KeyGroupWriter writer) throws IOException;
  }

  /**
   * The settings of one process.
   *
   * @param importId new for each savepoint, and equal in all its processes. It takes the role of a
   *     cluster ID
   * @param hotBytes the memory that the hot keys of the whole savepoint may take. Each key group of
   *     each stage has an equal share, beyond which its least recently changed keys are cold
   */
  public record Options(String importId, long hotBytes, int threadCount) {
    public Options {
      if (!importId.matches("[A-Za-z0-9-]+") || hotBytes < 0 || threadCount < 1) {
        throw new IllegalArgumentException(
            "importId is '%s', hotBytes %d and threadCount %d, expected letters, digits or hyphens, at least 0 and at least 1"
                .formatted(importId, hotBytes, threadCount));
      }
    }
  }

  private final JobGraph graph;
  private final CheckpointStore target;
  private final Options options;
  private final Manifest header;
  private final RandomGenerator random = new SecureRandom();
  private final Map<String, KeyedOperatorFactory<?>> factoriesByStage = new LinkedHashMap<>();

  public SavepointImport(JobGraph graph, CheckpointStore target, Options options) {
    this.graph = graph;
    this.target = target;
    this.options = options;
    header =
        Manifest.newBuilder()
            .setFormatVersion(FeatureLevels.getLowestLevel().manifestFormat())
            .setClusterId(options.importId())
            .setCheckpointId(CHECKPOINT_ID)
            .build();
    for (StageNode<?> stage : graph.stages()) {
      if (!IndexNode.isGeneratedName(stage.name())) {
        factoriesByStage.put(stage.name(), new KeyedOperatorFactory<>(stage, random.nextLong()));
      }
    }
  }

  /** Writes the objects and segments of {@code keyGroups}, and returns what lists them. */
  public Manifest writePart(KeyGroupRange keyGroups, KeyGroupSource source) throws IOException {
    int rangeSize = CheckpointObjectWriter.KEY_GROUPS_PER_RANGE;
    int firstRange = keyGroups.start() / rangeSize;
    var parts = new Manifest[Math.ceilDiv(keyGroups.end(), rangeSize) - firstRange];
    ParallelCalls.runCalls(
        createExecutor(),
        options.threadCount(),
        parts.length,
        index -> {
          int start = Math.max(keyGroups.start(), (firstRange + index) * rangeSize);
          int end = Math.min(keyGroups.end(), (firstRange + index + 1) * rangeSize);
          try (var range = new RangeWriter(Savepoints.getObjectName(header, start))) {
            for (int keyGroup = start; keyGroup < end; keyGroup++) {
              range.writeKeyGroup(keyGroup, source);
            }
            parts[index] = range.commitRange();
          }
        });
    return mergeParts(List.of(parts)).build();
  }

  /**
   * Completes the savepoint, and returns its manifest.
   *
   * @param parts of disjoint ranges. A key group that none covers is empty
   * @param positions the first record of each partition that the state does not reflect. A restore
   *     verifies them. A source without any starts where it would in a new job
   */
  public Manifest commit(List<Manifest> parts, List<SplitOffset> positions) throws IOException {
    return commit(
        parts,
        ImportedInput.fromOffsets(positions),
        Manifest.getDefaultInstance(),
        System.currentTimeMillis());
  }

  /**
   * Like the other form, for exported state.
   *
   * @param rejectedRecords has the fields of the rejected records that the state lacks. Without
   *     them, a restore keeps a cluster's own records replayable
   * @param jobTimeMillis the time from which the keys' TTL continues (K6)
   */
  Manifest commit(
      List<Manifest> parts, ImportedInput input, Manifest rejectedRecords, long jobTimeMillis)
      throws IOException {
    Manifest manifest =
        mergeParts(parts)
            .mergeFrom(header)
            .mergeFrom(rejectedRecords)
            .setTriggerTimeMillis(System.currentTimeMillis())
            .setJob(
                JobDescriptor.newBuilder()
                    .setName(
                        String.join(", ", graph.stages().stream().map(StageNode::name).toList()))
                    .setFingerprint("import")
                    .addAllSources(listReadSources(input))
                    .setSchema(ByteString.copyFrom(JobSchema.of(graph).toBytes())))
            .addAllImportedOffsets(input.offsets().stream().map(SplitOffset::toMessage).toList())
            .setInput(
                input.stored().toBuilder()
                    .clearWatermarks()
                    .addAllWatermarks(
                        graph.stages().stream()
                            .map(stage -> createClocks(stage.name(), input.stored(), jobTimeMillis))
                            .toList()))
            .build();
    new ManifestStore(target).writeManifest(Savepoints.MANIFEST_NAME, manifest);
    return manifest;
  }

  String getRejectedRecordsName() {
    return options.importId() + "-rejected.data";
  }

  /** Deletes what all processes of an uncommitted import have written. */
  public void deleteParts() throws IOException {
    for (String prefix :
        List.of(
            options.importId() + "-",
            DroppedSplits.SAVEPOINT_PREFIX,
            SegmentDirectory.of(header).getPrefix())) {
      List<CheckpointStore.ObjectInfo> objects = target.listAllObjects(prefix);
      ParallelCalls.runCalls(
          createExecutor(),
          options.threadCount(),
          objects.size(),
          index -> target.deleteObject(objects.get(index).name()));
    }
  }

  /** A restore gives its starting offsets to a source that the savepoint's job lacks. */
  private List<String> listReadSources(ImportedInput input) {
    return graph.sources().stream()
        .map(SourceNode::name)
        .filter(input::hasPositions)
        .sorted()
        .toList();
  }

  /** No task has fired the imported timers yet, so some can be due. */
  private static StageWatermark createClocks(
      String stageName, InputPosition stored, long jobTimeMillis) {
    return stored.getWatermarksList().stream()
        .filter(stage -> stage.getStage().equals(stageName))
        .findFirst()
        .map(StageWatermark::toBuilder)
        .orElse(StageWatermark.newBuilder().setStage(stageName).setEventTimeMillis(Long.MIN_VALUE))
        .setSourceTimeMillis(Long.MIN_VALUE)
        .setJobTimeMillis(jobTimeMillis)
        .setSnapshotTimes(SnapshotTimes.newBuilder().setHasDelayedCalls(true))
        .build();
  }

  /** Its threads inherit the caller's context class loader, which the job's codecs may need. */
  private static Executor createExecutor() {
    return Thread.ofPlatform().name("import-", 0).daemon()::start;
  }

  private static Manifest.Builder mergeParts(List<Manifest> parts) {
    return SegmentSets.setSegments(
            Manifest.newBuilder(),
            SegmentSets.mergeSets(parts.stream().map(Manifest::getSegments).toList()))
        .addAllObjects(parts.stream().flatMap(part -> part.getObjectsList().stream()).toList())
        .setStateBytes(parts.stream().mapToLong(Manifest::getStateBytes).sum());
  }

  /** Writes one object of neighboring key groups, unless all are empty, and their segments. */
  private final class RangeWriter implements KeyGroupBuilder.SegmentSink, Closeable {
    private final String objectName;
    private final List<SegmentUsage> segments = new ArrayList<>();
    private @Nullable CheckpointObjectWriter object;
    private long stateBytes;

    RangeWriter(String objectName) {
      this.objectName = objectName;
    }

    void writeKeyGroup(int keyGroup, KeyGroupSource source) throws IOException {
      try (var writer = new KeyGroupWriter(keyGroup, stage -> createBuilder(stage, keyGroup))) {
        source.writeKeyGroup(keyGroup, writer);
        for (var stage : writer.getBuildersByStage().entrySet()) {
          writeBlock(stage.getKey(), stage.getValue());
        }
      }
    }

    Manifest commitRange() throws IOException {
      return Manifest.newBuilder()
          .addAllObjects(object == null ? List.of() : List.of(object.commitObject()))
          .setSegments(SegmentSets.encodeReferenced(segments))
          .setStateBytes(stateBytes)
          .build();
    }

    @Override
    public SegmentId createSegmentId() {
      return new SegmentId(0, random.nextLong());
    }

    @Override
    public void writeSegment(SegmentId id, byte[] bytes) throws IOException {
      target.writeObject(SegmentDirectory.of(header).getObjectName(id), bytes);
    }

    @Override
    public void close() throws IOException {
      if (object != null) {
        object.close();
      }
    }

    private KeyGroupBuilder createBuilder(String stage, int keyGroup) {
      KeyedOperatorFactory<?> factory = factoriesByStage.get(stage);
      if (factory == null) {
        throw new IllegalArgumentException(
            "The job has no stage '%s', expected one of %s"
                .formatted(stage, factoriesByStage.keySet()));
      }
      long maxHotBytes = options.hotBytes() / KeyGroups.COUNT / factoriesByStage.size();
      return factory.createKeyGroupBuilder(keyGroup, maxHotBytes, this);
    }

    private void writeBlock(String stage, KeyGroupBuilder builder) throws IOException {
      try (StateSnapshot snapshot = builder.finishKeyGroup()) {
        for (SnapshotBlock block : snapshot.getBlocks()) {
          if (object == null) {
            object = new CheckpointObjectWriter(target, objectName, CHECKPOINT_ID);
          }
          object.writeStateBlock(
              stage, block.getKeyGroup(), true, block::copyTo, block.getSizeBytes());
        }
      }
      stateBytes += builder.getStateBytes();
      segments.addAll(builder.listSegments());
    }
  }
}
