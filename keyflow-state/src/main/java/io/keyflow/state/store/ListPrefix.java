package io.keyflow.state.store;

import io.keyflow.api.codec.ByteReader;
import io.keyflow.api.codec.ByteWriter;
import io.keyflow.state.cold.ColdAddress;
import io.keyflow.state.memory.Memory;
import io.keyflow.state.table.Entry;
import io.keyflow.state.table.EntryKey;
import io.keyflow.state.table.KeyGroup;
import io.keyflow.state.table.TableSchema;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Accesses the prefix of a long list: its oldest elements, which are in segments. The key's own
 * entry has only the rest, the <em>tail</em>, so an append reads no segment (K14).
 *
 * <p>A prefix consists of <em>list parts</em>: root entries whose keys are not UTF-8, and which are
 * logged, compacted and retained like any other. Each {@link ListChunk} is a stub. One hot entry,
 * the <em>directory</em>, has their descriptions as its list, and as its version the index of the
 * first element that the list has not dropped.
 *
 * <p>Invariants: a prefix has at least one element, and so has its tail unless the state is
 * dropped. Together they have at most the list's maximum length.
 *
 * <p>Thread ownership: one thread. A reader validates what it gets with the key group's lock.
 */
final class ListPrefix {
  /** List parts never expire by themselves. */
  static final long TIMESTAMP = Long.MAX_VALUE;

  private static final int DIRECTORY_HEADER_BYTES = 1 + Character.BYTES;
  private static final int CHUNK_HEADER_BYTES = DIRECTORY_HEADER_BYTES + Long.BYTES;

  /** The list of a longer key has no prefix. */
  static final int MAX_KEY_BYTES = EntryKey.MAX_ROOT_KEY_BYTES - CHUNK_HEADER_BYTES;

  private final TableSchema schema;
  private final EntryKey directoryKey;
  private final EntryKey chunkKey;
  private final ByteWriter directoryKeyBytes = new ByteWriter(0);
  private final ByteWriter chunkKeyBytes = new ByteWriter(0);
  private final byte[] description = new byte[ListChunk.ELEMENT_BYTES];
  private int slot;
  private long directoryEntry;

  ListPrefix(TableSchema schema) {
    this.schema = schema;
    directoryKey = new EntryKey(schema);
    chunkKey = new EntryKey(schema);
  }

  /** Returns the slot in the key of a list part. */
  static int getSlot(byte[] partKey) {
    return Byte.toUnsignedInt(partKey[1]) | (Byte.toUnsignedInt(partKey[2]) << Byte.SIZE);
  }

  static long getChunkId(byte[] chunkKey) {
    return new ByteReader().wrap(chunkKey, DIRECTORY_HEADER_BYTES, Long.BYTES).readLong();
  }

  /** Points {@code rootKey} at the key whose list has the part {@code partKey}. */
  static void selectOwner(byte[] partKey, EntryKey rootKey) {
    int offset = partKey[0] == EntryKey.CHUNK_MARKER ? CHUNK_HEADER_BYTES : DIRECTORY_HEADER_BYTES;
    rootKey.wrapBytes(Entry.ROOT, partKey, offset, partKey.length - offset);
  }

  /** Selects a list, and returns whether it has a prefix. It is valid until the group changes. */
  boolean locatePrefix(KeyGroup group, EntryKey rootKey, int listSlot) {
    slot = listSlot;
    beginKey(directoryKeyBytes, EntryKey.DIRECTORY_MARKER);
    directoryKeyBytes.writeBytes(rootKey.getArray(), rootKey.getOffset(), rootKey.getLength());
    directoryKey.wrapBytes(
        Entry.ROOT, directoryKeyBytes.getArray(), 0, directoryKeyBytes.getPosition());
    directoryEntry = group.findEntry(directoryKey);
    return directoryEntry != Memory.NULL;
  }

  EntryKey getDirectoryKey() {
    return directoryKey;
  }

  /** Returns the null address if the list has no prefix. */
  long getDirectoryEntry() {
    return directoryEntry;
  }

  long getFirstIndex() {
    return Entry.getVersion(directoryEntry);
  }

  long getEndIndex() {
    return getChunk(getChunkCount() - 1).getEndIndex();
  }

  int getElementCount() {
    return (int) (getEndIndex() - getFirstIndex());
  }

  int getChunkCount() {
    return schema.countElements(slot, directoryEntry);
  }

  ListChunk getChunk(int chunkIndex) {
    int position = chunkIndex * ListChunk.ELEMENT_BYTES;
    schema.getCell(slot).copyTo(directoryEntry, position, description.length, description, 0);
    return ListChunk.readFrom(new ByteReader(description));
  }

  /** Must not race with the writer. */
  List<ListChunk> listChunks() {
    var chunks = new ArrayList<ListChunk>();
    for (int index = 0; index < getChunkCount(); index++) {
      chunks.add(getChunk(index));
    }
    return chunks;
  }

  /** Returns the last chunk that starts at or before {@code elementIndex}, or else the first. */
  ListChunk findChunk(long elementIndex) {
    int low = 0;
    for (int high = getChunkCount() - 1; low < high; ) {
      int middle = (low + high + 1) >>> 1;
      if (getChunk(middle).startIndex() <= elementIndex) {
        low = middle;
      } else {
        high = middle - 1;
      }
    }
    return getChunk(low);
  }

  /** Returns the key of a chunk of the selected list, valid until the next call. */
  EntryKey selectChunk(long chunkId) {
    beginKey(chunkKeyBytes, EntryKey.CHUNK_MARKER);
    chunkKeyBytes.writeLong(chunkId);
    chunkKeyBytes.writeBytes(
        directoryKey.getArray(),
        DIRECTORY_HEADER_BYTES,
        directoryKey.getLength() - DIRECTORY_HEADER_BYTES);
    chunkKey.wrapBytes(Entry.ROOT, chunkKeyBytes.getArray(), 0, chunkKeyBytes.getPosition());
    return chunkKey;
  }

  /** Only a race with the writer, or a dropped state, can give null. */
  @Nullable ColdAddress findAddress(KeyGroup group, long chunkId) {
    return group.findColdAddress(group.findEntry(selectChunk(chunkId)));
  }

  private void beginKey(ByteWriter output, byte marker) {
    output.reset();
    output.writeByte(marker);
    output.writeByte(slot);
    output.writeByte(slot >>> Byte.SIZE);
  }
}
