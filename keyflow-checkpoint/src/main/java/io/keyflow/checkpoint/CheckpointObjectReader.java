package io.keyflow.checkpoint;

import static io.keyflow.checkpoint.CorruptCheckpointException.checkField;
import static java.util.Objects.requireNonNull;

import io.keyflow.api.codec.ByteReader;
import io.keyflow.api.codec.ByteWriter;
import io.keyflow.api.connector.CheckpointStore;
import io.keyflow.protocol.manifest.CheckpointObject;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Reads blocks of one checkpoint object. Nearby blocks share one ranged read, and every block is
 * verified by its checksum.
 *
 * <p>Thread ownership: thread-safe. The first successful call reads and caches the index.
 */
public final class CheckpointObjectReader {
  /** Skipping this many bytes costs less than another request to an object store. */
  static final int MAX_GAP_BYTES = 1 << 20;

  private static final int MAX_INDEX_SIZE_BYTES = 256 << 20;

  /** Streams a range of the object, or less if the object ends first. */
  @FunctionalInterface
  public interface RangeSource {
    InputStream openRange(long offset, long length) throws IOException;
  }

  private final RangeSource source;
  private final CheckpointObject object;
  private @Nullable List<BlockEntry> entries;

  public CheckpointObjectReader(CheckpointStore store, CheckpointObject object) {
    this((offset, length) -> store.openRange(object.getName(), offset, length), object, null);
  }

  CheckpointObjectReader(
      RangeSource source, CheckpointObject object, @Nullable List<BlockEntry> entries) {
    this.source = source;
    this.entries = entries;
    this.object = object;
  }

  /**
   * Reads the index offset, which precedes the final checksum, of an object that no manifest
   * describes.
   */
  public static long readIndexOffset(CheckpointStore store, CheckpointStore.ObjectInfo object)
      throws IOException {
    long offset = Math.max(0, object.sizeBytes() - Long.BYTES - Integer.BYTES);
    try (InputStream input = store.openRange(object.name(), offset, Long.BYTES)) {
      byte[] bytes = input.readAllBytes();
      checkField(object.name(), "the size of the index offset", bytes.length, Long.BYTES);
      return new ByteReader(bytes).readLong();
    }
  }

  /** Returns the entries of all blocks in offset order. */
  public synchronized List<BlockEntry> readIndex() throws IOException {
    if (entries == null) {
      long indexOffset = object.getIndexOffset();
      long indexSizeBytes = object.getSizeBytes() - indexOffset;
      if (indexOffset < 0 || indexSizeBytes <= 0 || indexSizeBytes > MAX_INDEX_SIZE_BYTES) {
        throw new CorruptCheckpointException(
            object.getName(),
            "index_offset %d is invalid for size_bytes %d"
                .formatted(indexOffset, object.getSizeBytes()));
      }
      try (InputStream input = source.openRange(indexOffset, indexSizeBytes)) {
        byte[] index = input.readAllBytes();
        checkField(object.getName(), "the index size", index.length, indexSizeBytes);
        entries = ObjectIndex.decodeIndex(object, index);
      }
    }
    return entries;
  }

  /**
   * Reads the blocks of {@code keyGroups}, each of which must have exactly one in {@code stage}.
   */
  public void readStateBlocks(String stage, BitSet keyGroups, BlockStreamConsumer consumer)
      throws IOException {
    streamBlocks(findStateBlocks(stage, keyGroups), consumer);
  }

  /** Returns the index entries that {@link #readStateBlocks} reads. */
  public List<BlockEntry> findStateBlocks(String stage, BitSet keyGroups) throws IOException {
    List<BlockEntry> selected = new ArrayList<>();
    var found = new BitSet();
    for (BlockEntry entry : readIndex()) {
      if (keyGroups.get(entry.keyGroup())
          && entry.kind() != BlockEntry.Kind.OUTPUT
          && entry.name().equals(stage)) {
        selected.add(entry);
        found.set(entry.keyGroup());
      }
    }
    checkField(
        object.getName(),
        "the number of requested key groups in the index",
        found.cardinality(),
        keyGroups.cardinality());
    checkField(
        object.getName(), "the number of their blocks", selected.size(), keyGroups.cardinality());
    return selected;
  }

  List<BlockEntry> findOutputBlocks(String sink) throws IOException {
    return readIndex().stream()
        .filter(entry -> entry.kind() == BlockEntry.Kind.OUTPUT && entry.name().equals(sink))
        .toList();
  }

  /** Like {@link #streamBlocks}, for blocks that are small enough for the heap. */
  public void readBlocks(List<BlockEntry> selected, BlockConsumer consumer) throws IOException {
    var buffer = new ByteWriter();
    streamBlocks(
        selected,
        (checkpointId, entry, block) -> {
          byte[] content = buffer.ensureWritable(entry.rawSizeBytes());
          block.readNBytes(content, 0, entry.rawSizeBytes());
          consumer.acceptBlock(checkpointId, entry, content);
        });
  }

  /** Reads {@code selected}, a subsequence of {@link #readIndex}, in bounded memory. */
  public void streamBlocks(List<BlockEntry> selected, BlockStreamConsumer consumer)
      throws IOException {
    var buffers = new BlockInputStream.Buffers();
    streamStoredBlocks(
        selected,
        (entry, input) -> {
          var block = new BlockInputStream(object.getName(), entry, input, buffers);
          try {
            consumer.acceptBlock(object.getCheckpointId(), entry, block);
          } catch (UncheckedIOException e) {
            throw e.getCause();
          } catch (RuntimeException e) {
            block.skipRemainder(); // A checksum failure is the cause of the consumer's.
            throw e;
          }
          block.skipRemainder();
        });
  }

  /** Reads exactly the stored bytes of one block. */
  @FunctionalInterface
  interface StoredBlockReader {
    void readStoredBlock(BlockEntry entry, InputStream input) throws IOException;
  }

  /** Positions a stream at each of {@code selected}. {@code reader} must verify the checksum. */
  void streamStoredBlocks(List<BlockEntry> selected, StoredBlockReader reader) throws IOException {
    for (List<BlockEntry> run : splitIntoRuns(selected)) {
      long offset = run.getFirst().offset();
      try (InputStream input = source.openRange(offset, getRunLength(run))) {
        for (BlockEntry entry : run) {
          input.skipNBytes(entry.offset() - offset);
          reader.readStoredBlock(entry, input);
          offset = entry.getEndOffset();
        }
      }
    }
  }

  /** Reads the whole object, which must be small, in one request. Returns a reader of that copy. */
  public CheckpointObjectReader prefetchObject() throws IOException {
    return createMemoryReader(new TreeMap<>(Map.of(0L, readRange(0, object.getSizeBytes()))), null);
  }

  /**
   * Returns the bytes that reading {@code selected} transfers, with the gaps between nearby blocks.
   */
  public static long countTransferredBytes(List<BlockEntry> selected) {
    return splitIntoRuns(selected).stream().mapToLong(CheckpointObjectReader::getRunLength).sum();
  }

  /** Reads {@code selected} to the heap, and returns a reader that has only those blocks. */
  public CheckpointObjectReader prefetchBlocks(List<BlockEntry> selected) throws IOException {
    NavigableMap<Long, byte[]> rangesByOffset = new TreeMap<>();
    for (List<BlockEntry> run : splitIntoRuns(selected)) {
      rangesByOffset.put(
          run.getFirst().offset(), readRange(run.getFirst().offset(), getRunLength(run)));
    }
    return createMemoryReader(rangesByOffset, selected);
  }

  private CheckpointObjectReader createMemoryReader(
      NavigableMap<Long, byte[]> rangesByOffset, @Nullable List<BlockEntry> knownEntries) {
    return new CheckpointObjectReader(
        (offset, length) -> {
          Map.Entry<Long, byte[]> range = requireNonNull(rangesByOffset.floorEntry(offset));
          return new ByteArrayInputStream(
              range.getValue(), (int) (offset - range.getKey()), (int) length);
        },
        object,
        knownEntries);
  }

  private byte[] readRange(long offset, long length) throws IOException {
    var bytes = new byte[Math.toIntExact(length)];
    try (InputStream input = source.openRange(offset, length)) {
      checkField(
          object.getName(),
          "the size of the range at offset " + offset,
          input.readNBytes(bytes, 0, bytes.length),
          length);
    }
    return bytes;
  }

  /** Returns the blocks of each request. */
  private static List<List<BlockEntry>> splitIntoRuns(List<BlockEntry> selected) {
    List<List<BlockEntry>> runs = new ArrayList<>();
    for (int start = 0; start < selected.size(); start += runs.getLast().size()) {
      runs.add(selected.subList(start, findRunEnd(selected, start)));
    }
    return runs;
  }

  private static long getRunLength(List<BlockEntry> run) {
    return run.getLast().getEndOffset() - run.getFirst().offset();
  }

  private static int findRunEnd(List<BlockEntry> selected, int start) {
    int end = start + 1;
    while (end < selected.size()
        && selected.get(end).offset() - selected.get(end - 1).getEndOffset() <= MAX_GAP_BYTES) {
      end++;
    }
    return end;
  }
}
