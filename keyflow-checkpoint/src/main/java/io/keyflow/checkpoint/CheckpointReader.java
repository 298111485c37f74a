package io.keyflow.checkpoint;

import static io.keyflow.checkpoint.CorruptCheckpointException.checkField;

import io.keyflow.api.connector.CheckpointStore;
import io.keyflow.api.connector.SinkBatch;
import io.keyflow.protocol.assignment.KeyGroupSets;
import io.keyflow.protocol.manifest.CheckpointObject;
import io.keyflow.protocol.manifest.Manifest;
import io.keyflow.protocol.manifest.SinkOutput;
import io.keyflow.protocol.manifest.StageBlocks;
import io.keyflow.routing.KeyGroups;
import io.keyflow.state.cold.SegmentUsage;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/**
 * Reads the state and the output of one checkpoint across the objects of its manifest. Thread-safe.
 */
public final class CheckpointReader {
  /**
   * The key groups whose chains include a block of {@code object}. The caller may modify the set.
   */
  public record ChainLink(CheckpointObject object, BitSet keyGroups) {}

  /** Covers the objects of an entry of the checkpoint log. */
  private static final int MAX_PREFETCHED_OBJECT_COUNT = 16;

  private static final int MAX_PREFETCHED_BYTES_PER_OBJECT = 512 << 10;

  private final CheckpointStore store;
  private final Manifest manifest;
  private final BitSet omittedKeyGroups = new BitSet();
  private final Set<SegmentSets.Entry> listedSegments = new HashSet<>();
  private final Map<String, CheckpointObjectReader> objectReaders = new ConcurrentHashMap<>();

  /** By the names of the object and of the sink. */
  private final Map<List<String>, CheckpointObjectReader> prefetchedReaders =
      new ConcurrentHashMap<>();

  public CheckpointReader(CheckpointStore store, Manifest manifest) {
    this.store = store;
    this.manifest = manifest;
  }

  /**
   * Reads the manifest {@code manifestName} and verifies that it describes {@code checkpointId}
   * (R1).
   */
  public static CheckpointReader openCheckpoint(
      CheckpointStore store, String manifestName, long checkpointId) throws IOException {
    return openKeyGroups(store, manifestName, checkpointId, null);
  }

  /**
   * Like {@link #openCheckpoint}. Unless {@code keyGroups} is null, the result can read only their
   * state, and its manifest may lack all but the job, the checkpoint ID and the state's size.
   */
  public static CheckpointReader openKeyGroups(
      CheckpointStore store, String manifestName, long checkpointId, @Nullable BitSet keyGroups)
      throws IOException {
    Manifest manifest = new ManifestFile(store, manifestName).readResolvedManifest(keyGroups);
    checkField(manifestName, "checkpoint_id", manifest.getCheckpointId(), checkpointId);
    var reader = new CheckpointReader(store, manifest);
    if (keyGroups != null) {
      reader.omittedKeyGroups.set(0, KeyGroups.COUNT);
      reader.omittedKeyGroups.andNot(keyGroups);
    }
    return reader;
  }

  /** Returns whether this reader was opened for all of {@code keyGroups}. */
  public boolean coversKeyGroups(BitSet keyGroups) {
    return !omittedKeyGroups.intersects(keyGroups);
  }

  public CheckpointStore getStore() {
    return store;
  }

  public Manifest getManifest() {
    return manifest;
  }

  /** Returns the reader of one of the manifest's objects. */
  public CheckpointObjectReader getObjectReader(CheckpointObject object) {
    return objectReaders.computeIfAbsent(
        object.getName(), _ -> new CheckpointObjectReader(store, object));
  }

  /**
   * Returns, oldest first, the objects that hold the blocks of {@code keyGroups}. Performs no I/O.
   */
  public List<ChainLink> resolveChains(String stage, BitSet keyGroups) {
    if (!coversKeyGroups(keyGroups)) {
      throw new IllegalArgumentException(
          "Checkpoint %d was not opened for all of keyGroups %s"
              .formatted(manifest.getCheckpointId(), KeyGroupSets.formatRanges(keyGroups)));
    }
    List<ChainLink> links = new ArrayList<>();
    for (CheckpointObject object : manifest.getObjectsList()) {
      for (StageBlocks blocks : object.getStagesList()) {
        if (blocks.getStage().equals(stage)) {
          BitSet selected = KeyGroupSets.decode(blocks.getKeyGroups());
          selected.and(keyGroups);
          if (!selected.isEmpty()) {
            links.add(new ChainLink(object, selected));
          }
        }
      }
    }
    return links;
  }

  /**
   * Reads each key group's blocks in the order in which they apply. A key group without a block is
   * empty.
   */
  public void readState(String stage, BitSet keyGroups, BlockStreamConsumer consumer)
      throws IOException {
    for (ChainLink link : resolveChains(stage, keyGroups)) {
      getObjectReader(link.object).readStateBlocks(stage, link.keyGroups, consumer);
    }
  }

  /**
   * Reads and verifies a segment to which a key group of this checkpoint refers. The reader must
   * have been opened for all key groups.
   *
   * @throws UncheckedIOException if it is unreadable, or if the manifest does not list it
   */
  public byte[] readSegment(SegmentUsage segment) {
    try {
      checkSegmentListed(segment);
      return SegmentDirectory.of(manifest).readSegment(store, segment.id(), segment.sizeBytes());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Throws unless retention keeps {@code segment} for this checkpoint, and savepoints copy it. */
  public synchronized void checkSegmentListed(SegmentUsage segment)
      throws CorruptCheckpointException {
    if (listedSegments.isEmpty()) {
      listedSegments.addAll(SegmentSets.decode(manifest.getSegments()));
    }
    if (!listedSegments.contains(SegmentSets.Entry.of(segment))) {
      throw new CorruptCheckpointException(
          SegmentDirectory.of(manifest).getObjectName(segment.id()),
          "key group %d refers to it, but the manifest of checkpoint %d does not list it"
              .formatted(segment.keyGroup(), manifest.getCheckpointId()));
    }
  }

  /**
   * Reads a bounded part of the output of {@code sink} in concurrent requests, so that {@link
   * #readOutput} does not wait for each in turn. That call repeats any read that fails here.
   */
  public CompletableFuture<?> prefetchOutput(String sink, Executor executor) {
    return CompletableFuture.allOf(
        manifest.getObjectsList().stream()
            .filter(
                object ->
                    object.getOutputsList().stream()
                        .anyMatch(output -> output.getSink().equals(sink)))
            .limit(MAX_PREFETCHED_OBJECT_COUNT)
            .map(object -> CompletableFuture.runAsync(() -> prefetchOutput(sink, object), executor))
            .toArray(CompletableFuture<?>[]::new));
  }

  private void prefetchOutput(String sink, CheckpointObject object) {
    CheckpointObjectReader reader = getObjectReader(object);
    List<String> key = List.of(object.getName(), sink);
    try {
      if (object.getSizeBytes() <= MAX_PREFETCHED_BYTES_PER_OBJECT) {
        prefetchedReaders.put(key, reader.prefetchObject());
        return;
      }
      List<BlockEntry> blocks = reader.findOutputBlocks(sink);
      if (CheckpointObjectReader.countTransferredBytes(blocks) <= MAX_PREFETCHED_BYTES_PER_OBJECT) {
        prefetchedReaders.put(key, reader.prefetchBlocks(blocks));
      }
    } catch (IOException _) {
      // readOutput reports the failure if it persists.
    }
  }

  /**
   * Streams the records of {@code sink} in a repeatable order, which keeps the order of each key
   * group and split. One object holds all their records between two changes of ownership, so the
   * objects are read in turn, once for each such interval.
   */
  public void readOutput(String sink, SinkBatch.NullableRecordConsumer consumer)
      throws IOException {
    List<ObjectOutput> outputs = new ArrayList<>();
    for (CheckpointObject object : manifest.getObjectsList()) {
      for (SinkOutput output : object.getOutputsList()) {
        if (output.getSink().equals(sink)) {
          CheckpointObjectReader reader =
              prefetchedReaders.getOrDefault(
                  List.of(object.getName(), sink), getObjectReader(object));
          outputs.add(new ObjectOutput(reader, object.getName(), output));
        }
      }
    }
    for (long barrierCheckpointId : manifest.getOwnershipChangeCheckpointIdsList()) {
      for (ObjectOutput output : outputs) {
        output.readUpTo(barrierCheckpointId, consumer);
      }
    }
    for (ObjectOutput output : outputs) {
      output.readRemaining(consumer);
    }
  }

  /** Verifies the checksums of all output, and of a savepoint's rejected records. */
  public void verifyOutput() throws IOException {
    List<CheckpointObject> objects = new ArrayList<>(manifest.getObjectsList());
    objects.add(manifest.getRejectedRecords());
    for (CheckpointObject object : objects) {
      for (SinkOutput output : object.getOutputsList()) {
        new ObjectOutput(getObjectReader(object), object.getName(), output)
            .readRemaining((_, _) -> {});
      }
    }
  }
}
