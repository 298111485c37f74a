package io.keyflow.checkpoint;

import static java.util.Objects.requireNonNull;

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
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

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

  /** The name of a part and a sink. */
  private final Set<List<String>> countedOutputs = new HashSet<>();

  private final ByteWriter rawChunk = new ByteWriter();
  private final ByteWriter pendingBytes = new ByteWriter();
  private final ChunkCompressor compressor;
  private final CRC32C checksum = new CRC32C();
  private long sizeBytes;
  private @Nullable ObjectUpload copy;
  private String copiedObjectName = "";

  public CheckpointObjectWriter(CheckpointStore store, String objectName, long checkpointId)
      throws IOException {
    this(store.createObject(objectName), objectName, checkpointId);
  }

  /** Takes ownership of {@code upload}. */
  public CheckpointObjectWriter(ObjectUpload upload, String objectName, long checkpointId) {
    this.objectName = objectName;
    this.checkpointId = checkpointId;
    this.upload = upload;
    this.compressor = new ChunkCompressor();
  }

  /**
   * Also writes all blocks until {@link #finishCopy} to {@code destination}, as an {@link
   * ObjectCopy}, and takes ownership of it. Call this method before the first block.
   *
   * @param storedObjectName the object in which the blocks reach the store
   */
  public void startCopy(ObjectUpload destination, String storedObjectName) {
    copy = destination;
    copiedObjectName = storedObjectName;
  }

  /** Commits the copy with the blocks so far. */
  public void finishCopy() throws IOException {
    try (ObjectUpload destination = requireNonNull(copy, "no copy is started")) {
      copy = null;
      destination.write(pendingBytes.getArray(), 0, pendingBytes.getPosition());
      var end = new ByteWriter();
      end.writeBytes(ObjectIndex.encodeIndex(checkpointId, entries, sizeBytes));
      end.writeBytes(ObjectCopy.encodeTrailer(copiedObjectName, sizeBytes));
      destination.write(end.getArray(), 0, end.getPosition());
      destination.commit();
    }
  }

  /** Appends the only block of {@code keyGroup} of {@code stage}. */
  public void writeStateBlock(
      String stage, int keyGroup, boolean selfContained, BlockContent content, int rawSizeBytes)
      throws IOException {
    addStateBlock(stage, keyGroup, selfContained);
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
    addOutputBlock(sink, barrierCheckpointId, recordCount);
    writeBlock(Kind.OUTPUT, sink, 0, barrierCheckpointId, content, rawSizeBytes);
  }

  /**
   * Appends a block of {@code part} without decompressing it, under the conditions of the two
   * methods above. The first block of a sink adds all records that the part has for it.
   */
  public void copyBlock(ObjectPart part, BlockEntry entry) throws IOException {
    if (entry.kind() == Kind.OUTPUT) {
      boolean isFirstBlock = countedOutputs.add(List.of(part.object().getName(), entry.name()));
      addOutputBlock(
          entry.name(),
          entry.barrierCheckpointId(),
          part.object().getOutputsList().stream()
              .filter(output -> isFirstBlock && output.getSink().equals(entry.name()))
              .mapToLong(SinkOutput::getRecordCount)
              .sum());
    } else {
      addStateBlock(entry.name(), entry.keyGroup(), entry.kind() == Kind.BASE);
    }
    byte[] stored = part.getStoredBytes(entry).toByteArray();
    CorruptCheckpointException.checkField(
        part.object().getName(),
        "the checksum of a block",
        Checksums.computeCrc32c(stored, stored.length),
        entry.checksum());
    pendingBytes.writeBytes(stored);
    entries.add(entry.withOffset(sizeBytes));
    sizeBytes += stored.length;
    if (pendingBytes.getPosition() >= BlockCodec.CHUNK_SIZE_BYTES) {
      flushPendingBytes();
    }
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
    try (upload;
        ObjectUpload _ = copy) {
      compressor.close();
    }
  }

  private void addStateBlock(String stage, int keyGroup, boolean selfContained) {
    StageKeyGroups keyGroups =
        stages.computeIfAbsent(stage, _ -> new StageKeyGroups(new BitSet(), new BitSet()));
    if (keyGroups.written.get(keyGroup)) {
      throw new IllegalArgumentException(
          "Object %s already has a block of stage '%s', key group %d"
              .formatted(objectName, stage, keyGroup));
    }
    keyGroups.written.set(keyGroup);
    keyGroups.selfContained.set(keyGroup, selfContained);
  }

  private void addOutputBlock(String sink, long barrierCheckpointId, long recordCount) {
    long previousBarrier = lastBarriersBySink.getOrDefault(sink, 0L);
    if (barrierCheckpointId < previousBarrier || barrierCheckpointId > checkpointId) {
      throw new IllegalArgumentException(
          "barrierCheckpointId of a block of sink '%s' in object %s is %d, expected %d to %d"
              .formatted(sink, objectName, barrierCheckpointId, previousBarrier, checkpointId));
    }
    lastBarriersBySink.put(sink, barrierCheckpointId);
    recordCountsBySink.merge(sink, recordCount, Long::sum);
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
    if (copy != null) {
      copy.write(pendingBytes.getArray(), 0, pendingBytes.getPosition());
    }
    upload.write(pendingBytes.getArray(), 0, pendingBytes.getPosition());
    pendingBytes.reset();
  }
}
