package io.keyflow.checkpoint;

import io.keyflow.api.connector.CheckpointStore;
import io.keyflow.api.connector.ObjectUpload;
import io.keyflow.protocol.assignment.KeyGroupSets;
import io.keyflow.protocol.manifest.CheckpointObject;
import io.keyflow.protocol.manifest.Manifest;
import io.keyflow.protocol.manifest.StageBlocks;
import java.io.IOException;
import java.io.InputStream;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.function.IntFunction;
import java.util.function.LongConsumer;
import java.util.zip.CRC32C;

/**
 * Copies or verifies the state blocks of a checkpoint, without superseded blocks and output. Blocks
 * stay compressed and are checked while they stream, so memory does not depend on their size. A
 * {@link SegmentCopier} does the same for the segments to which they refer.
 *
 * <p>Thread ownership: thread-safe. Every method blocks.
 */
public final class CheckpointCopier {
  private static final int BUFFER_SIZE_BYTES = 256 * 1024;

  /** One stream of an object store carries under 100 MB/s, and each upload buffers up to 8 MiB. */
  private static final int THREAD_COUNT = 8;

  @FunctionalInterface
  private interface ChunkConsumer {
    void acceptChunk(byte[] array, int offset, int length) throws IOException;
  }

  private final CheckpointStore source;
  private final Manifest manifest;
  private final Executor executor;
  private final LongConsumer progressListener;

  /** {@code progressListener} receives the stored size of each processed block, on any thread. */
  public CheckpointCopier(
      CheckpointStore source, Manifest manifest, Executor executor, LongConsumer progressListener) {
    this.source = source;
    this.manifest = manifest;
    this.executor = executor;
    this.progressListener = progressListener;
  }

  /** Reads every state block, and a savepoint's rejected records, and verifies their checksums. */
  public void verifyObjects() throws IOException {
    ParallelCalls.runCalls(
        executor,
        THREAD_COUNT,
        manifest.getObjectsCount(),
        index -> streamBlocks(manifest.getObjects(index), (_, _, _) -> {}));
    Savepoints.openRejectedRecords(source, manifest)
        .readOutput(OutputRecords.REJECTED_SINK, (_, _) -> {});
  }

  /**
   * Writes durable copies of the objects and returns their manifest, which it does not write.
   *
   * @param objectNames the name of each copy, by its index in the manifest
   */
  public Manifest copyObjects(CheckpointStore target, IntFunction<String> objectNames)
      throws IOException {
    var copies = new CheckpointObject[manifest.getObjectsCount()];
    ParallelCalls.runCalls(
        executor,
        THREAD_COUNT,
        copies.length,
        index ->
            copies[index] =
                copyObject(manifest.getObjects(index), target, objectNames.apply(index)));
    return manifest.toBuilder()
        .clearObjects()
        .addAllObjects(List.of(copies))
        .clearUnpublishedManifestNames()
        .build();
  }

  private CheckpointObject copyObject(CheckpointObject object, CheckpointStore target, String name)
      throws IOException {
    try (ObjectUpload upload = target.createObject(name)) {
      List<BlockEntry> entries = streamBlocks(object, upload::write);
      long indexOffset = entries.stream().mapToLong(BlockEntry::storedSizeBytes).sum();
      byte[] index = ObjectIndex.encodeIndex(object.getCheckpointId(), entries, indexOffset);
      upload.write(index, 0, index.length);
      upload.commit();
      return object.toBuilder()
          .setName(name)
          .setIndexOffset(indexOffset)
          .setSizeBytes(indexOffset + index.length)
          .clearOutputs()
          .build();
    }
  }

  /** Streams the state blocks that the manifest lists for {@code object}, and returns them. */
  private List<BlockEntry> streamBlocks(CheckpointObject object, ChunkConsumer consumer)
      throws IOException {
    var reader = new CheckpointObjectReader(source, object);
    List<BlockEntry> entries = new ArrayList<>();
    for (StageBlocks stage : object.getStagesList()) {
      BitSet keyGroups = KeyGroupSets.decode(stage.getKeyGroups());
      entries.addAll(reader.findStateBlocks(stage.getStage(), keyGroups));
    }
    entries.sort(Comparator.comparingLong(BlockEntry::offset));
    var buffer = new byte[BUFFER_SIZE_BYTES];
    reader.streamStoredBlocks(
        entries, (entry, input) -> streamBlock(object, entry, input, buffer, consumer));
    return entries;
  }

  private void streamBlock(
      CheckpointObject object,
      BlockEntry entry,
      InputStream input,
      byte[] buffer,
      ChunkConsumer consumer)
      throws IOException {
    var checksum = new CRC32C();
    for (int remainingBytes = entry.storedSizeBytes(); remainingBytes > 0; ) {
      int length = input.readNBytes(buffer, 0, Math.min(remainingBytes, buffer.length));
      if (length == 0) {
        throw new CorruptCheckpointException(
            object.getName(), entry.describeBlock() + " is truncated");
      }
      checksum.update(buffer, 0, length);
      consumer.acceptChunk(buffer, 0, length);
      remainingBytes -= length;
    }
    if ((int) checksum.getValue() != entry.checksum()) {
      throw new CorruptCheckpointException(
          object.getName(), entry.describeBlock() + " fails its checksum");
    }
    progressListener.accept(entry.storedSizeBytes());
  }
}
