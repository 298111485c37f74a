package io.keyflow.checkpoint;

import io.keyflow.api.codec.ByteWriter;
import io.keyflow.api.connector.CheckpointStore;
import io.keyflow.api.connector.ObjectUpload;
import io.keyflow.checkpoint.BlockEntry.Kind;
import io.keyflow.protocol.assignment.KeyGroupSets;
import io.keyflow.protocol.manifest.CheckpointObject;
import io.keyflow.protocol.manifest.SinkOutput;
import io.keyflow.protocol.manifest.StageBlocks;
import java.io.Closeable;
import java.io.IOException;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.zip.CRC32C;

/**
 * Streams one checkpoint object to the store. Apart from the index, its memory is independent of
 * the size of the blocks.
 *
 * <p>Thread ownership: one thread at a time.
 */
public final class CheckpointObjectWriter implements Closeable {
  /**
   * A restore coalesces its reads if the blocks of each aligned range of this size are adjacent.
   */
  public static final int KEY_GROUPS_PER_RANGE = 128;

  private record StageKeyGroups(BitSet written, BitSet selfContained) {}

  private final String objectName;
  private final long checkpointId;
  private final ObjectUpload upload;
  private final List<BlockEntry> entries = new ArrayList<>();
  private final Map<String, StageKeyGroups> stages = new LinkedHashMap<>();
  private final Map<String, Long> recordCountsBySink = new LinkedHashMap<>();
  private final Map<String, Long> lastBarriersBySink = new HashMap<>();
  private final ByteWriter rawChunk = new ByteWriter();
  private final ByteWriter pendingBytes = new ByteWriter();
  private final ChunkCompressor compressor;
  private final CRC32C checksum = new CRC32C();
  private long sizeBytes;

  public CheckpointObjectWriter(CheckpointStore store, String objectName, long checkpointId)
      throws IOException {
    this.objectName = objectName;
    this.checkpointId = checkpointId;
    this.upload = store.createObject(objectName);
    this.compressor = new ChunkCompressor();
  }

  /** Appends the only block of {@code keyGroup} of {@code stage}. */
  public void writeStateBlock(
      String stage, int keyGroup, boolean selfContained, BlockContent content, int rawSizeBytes)
      throws IOException {
    StageKeyGroups keyGroups =
        stages.computeIfAbsent(stage, _ -> new StageKeyGroups(new BitSet(), new BitSet()));
    if (keyGroups.written.get(keyGroup)) {
      throw new IllegalArgumentException(
          "Object %s already has a block of stage '%s', key group %d"
              .formatted(objectName, stage, keyGroup));
    }
    keyGroups.written.set(keyGroup);
    keyGroups.selfContained.set(keyGroup, selfContained);
    writeBlock(
        selfContained ? Kind.BASE : Kind.DELTA,
        stage,
        keyGroup,
        checkpointId,
        content,
        rawSizeBytes);
  }

  /**
   * Appends {@code recordCount} whole records, in the format of {@link OutputRecords}, to the
   * output of {@code sink}.
   *
   * @param barrierCheckpointId the barrier that ended the block (M3), which is neither below that
   *     of the sink's previous block nor above the object's checkpoint
   */
  public void writeOutputBlock(
      String sink,
      long barrierCheckpointId,
      int recordCount,
      BlockContent content,
      int rawSizeBytes)
      throws IOException {
    long previousBarrier = lastBarriersBySink.getOrDefault(sink, 0L);
    if (barrierCheckpointId < previousBarrier || barrierCheckpointId > checkpointId) {
      throw new IllegalArgumentException(
          "barrierCheckpointId of a block of sink '%s' in object %s is %d, expected %d to %d"
              .formatted(sink, objectName, barrierCheckpointId, previousBarrier, checkpointId));
    }
    lastBarriersBySink.put(sink, barrierCheckpointId);
    recordCountsBySink.merge(sink, (long) recordCount, Long::sum);
    writeBlock(Kind.OUTPUT, sink, 0, barrierCheckpointId, content, rawSizeBytes);
  }

  /** Makes the object durable and returns its manifest entry. */
  public CheckpointObject commitObject() throws IOException {
    byte[] index = ObjectIndex.encodeIndex(checkpointId, entries, sizeBytes);
    pendingBytes.writeBytes(index);
    flushPendingBytes();
    upload.commit();
    CheckpointObject.Builder object =
        CheckpointObject.newBuilder()
            .setName(objectName)
            .setCheckpointId(checkpointId)
            .setIndexOffset(sizeBytes)
            .setSizeBytes(sizeBytes + index.length);
    stages.forEach(
        (stage, keyGroups) ->
            object.addStages(
                StageBlocks.newBuilder()
                    .setStage(stage)
                    .setKeyGroups(KeyGroupSets.encode(keyGroups.written))
                    .setSelfContained(KeyGroupSets.encode(keyGroups.selfContained))));
    recordCountsBySink.forEach(
        (sink, recordCount) ->
            object.addOutputs(SinkOutput.newBuilder().setSink(sink).setRecordCount(recordCount)));
    return object.build();
  }

  /** Discards the object unless it was committed. */
  @Override
  public void close() throws IOException {
    compressor.close();
    upload.close();
  }

  private void writeBlock(
      Kind kind,
      String name,
      int keyGroup,
      long barrierCheckpointId,
      BlockContent content,
      int rawSizeBytes)
      throws IOException {
    long blockOffset = sizeBytes;
    checksum.reset();
    for (int rawOffset = 0; rawOffset < rawSizeBytes; ) {
      int length = Math.min(BlockCodec.CHUNK_SIZE_BYTES, rawSizeBytes - rawOffset);
      byte[] chunk = rawChunk.ensureWritable(length);
      content.copyTo(rawOffset, chunk, 0, length);
      rawOffset += length;
      int chunkOffset = pendingBytes.getPosition();
      compressor.compressChunk(chunk, length, pendingBytes);
      int storedLength = pendingBytes.getPosition() - chunkOffset;
      checksum.update(pendingBytes.getArray(), chunkOffset, storedLength);
      sizeBytes += storedLength;
      if (pendingBytes.getPosition() >= BlockCodec.CHUNK_SIZE_BYTES) {
        flushPendingBytes();
      }
    }
    int storedSizeBytes = Math.toIntExact(sizeBytes - blockOffset);
    entries.add(
        new BlockEntry(
            kind,
            name,
            keyGroup,
            barrierCheckpointId,
            blockOffset,
            storedSizeBytes,
            rawSizeBytes,
            (int) checksum.getValue()));
  }

  private void flushPendingBytes() throws IOException {
    upload.write(pendingBytes.getArray(), 0, pendingBytes.getPosition());
    pendingBytes.reset();
  }
}
