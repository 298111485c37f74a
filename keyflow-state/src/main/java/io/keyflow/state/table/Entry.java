package io.keyflow.state.table;

import io.keyflow.state.memory.Memory;

/**
 * The header of an off-heap entry. Each method takes the entry's address.
 *
 * <pre>
 *  0 int32  allocated size, negated once the entry is freed
 *  4 int32  key length and kind; in a root entry also the size of its fields
 *  8 int32  key hash and flags
 * 12 int64  root: version     map entry: next entry     timer: index in its heap
 * 20 int64  root: timestamp   map entry: address of the pointer to this entry
 * 28        the fields of each state, the key, then the data of each cell (see EntryShape)
 * </pre>
 *
 * <p>A later job only appends fields. A root entry that lacks some is <em>narrow</em>: their states
 * are empty, and a write first widens it (J3). A root entry without any field is the <em>stub</em>
 * of a cold key; see {@link StubTable}.
 */
public final class Entry {
  public static final int ROOT = 0;
  public static final int MAP_ENTRY = 1;
  public static final int TIMER = 2;

  /** The header, an event or a timer of a held key. Its shape is that of a map entry, unlinked. */
  public static final int HELD = 3;

  static final int ALIGNMENT_BITS = 3;
  static final int HASH_BITS = 26;
  static final int FIRST_WORD_OFFSET = 12;
  static final int SECOND_WORD_OFFSET = 20;
  static final int HEADER_BYTES = 28;

  private static final int KEY_DESCRIPTOR_OFFSET = 4;
  private static final int HASH_OFFSET = 8;
  private static final int KIND_BITS = 2;

  /** A root key's length has 16 bits. The size of the fields follows, in units of 4 bytes. */
  private static final int FIELD_WORDS_SHIFT = KIND_BITS + Character.SIZE;

  private static final int ROOT_KEY_MASK = (1 << FIELD_WORDS_SHIFT) - 1;
  private static final int CREATED_FLAG = 1 << HASH_BITS;

  /** The dirty mark of even intervals between barriers. Odd intervals use the next higher bit. */
  private static final int DIRTY_FLAG = 2 << HASH_BITS;

  private Entry() {}

  public static int getKind(long entry) {
    return Memory.getInt(entry, KEY_DESCRIPTOR_OFFSET) & ((1 << KIND_BITS) - 1);
  }

  public static int getKeyLength(long entry) {
    return getKeyDescriptor(entry, getKind(entry)) >>> KIND_BITS;
  }

  /** Returns whether {@code entry}, which may be the null address, is the stub of a cold key. */
  public static boolean isStub(long entry) {
    int descriptor = Memory.getInt(entry, KEY_DESCRIPTOR_OFFSET);
    return (descriptor & ~(EntryKey.MAX_ROOT_KEY_BYTES << KIND_BITS)) == ROOT
        && entry != Memory.NULL;
  }

  /** Returns whether the entry is the root entry of a key, and not a part of a list's prefix. */
  public static boolean isKey(long entry) {
    return getKind(entry) == ROOT
        && (getKeyLength(entry) == 0
            || !EntryKey.isListPartMarker(Memory.getByte(entry + getFieldsEnd(entry))));
  }

  /** Returns the offset of the key, which follows the last field that the entry has. */
  static int getFieldsEnd(long rootEntry) {
    int fieldWords = Memory.getInt(rootEntry, KEY_DESCRIPTOR_OFFSET) >>> FIELD_WORDS_SHIFT;
    return HEADER_BYTES + fieldWords * Integer.BYTES;
  }

  static void setFieldsEnd(long rootEntry, int offset) {
    int fieldWords = (offset - HEADER_BYTES) / Integer.BYTES;
    Memory.putInt(
        rootEntry,
        KEY_DESCRIPTOR_OFFSET,
        getKeyDescriptor(rootEntry, ROOT) | (fieldWords << FIELD_WORDS_SHIFT));
  }

  public static long getVersion(long rootEntry) {
    return Memory.getLong(rootEntry, FIRST_WORD_OFFSET);
  }

  /** Returns the source time of the key's last change. */
  public static long getTimestamp(long rootEntry) {
    return Memory.getLong(rootEntry, SECOND_WORD_OFFSET);
  }

  /** Returns true if the entry has a change that no block holds yet. */
  public static boolean hasAnyDirtyMark(long entry) {
    return (Memory.getInt(entry, HASH_OFFSET) & (DIRTY_FLAG | (DIRTY_FLAG << 1))) != 0;
  }

  public static boolean isCreatedSinceBarrier(long entry) {
    return (Memory.getInt(entry, HASH_OFFSET) & CREATED_FLAG) != 0;
  }

  static void markClean(long entry) {
    Memory.putInt(entry, HASH_OFFSET, getHash(entry));
  }

  static boolean isDirty(long entry, int intervalParity) {
    return (Memory.getInt(entry, HASH_OFFSET) & (DIRTY_FLAG << intervalParity)) != 0;
  }

  static void markDirty(long entry, int intervalParity, boolean isCreated) {
    int flags = (DIRTY_FLAG << intervalParity) | (isCreated ? CREATED_FLAG : 0);
    Memory.putInt(entry, HASH_OFFSET, getHash(entry) | flags);
  }

  public static int getSize(long entry) {
    return Memory.getInt(entry);
  }

  static void setSize(long entry, int size) {
    Memory.putInt(entry, size);
  }

  static int getHash(long entry) {
    return Memory.getInt(entry, HASH_OFFSET) & ((1 << HASH_BITS) - 1);
  }

  static void setVersionAndTimestamp(long rootEntry, long version, long timestamp) {
    Memory.putLong(rootEntry, FIRST_WORD_OFFSET, version);
    Memory.putLong(rootEntry, SECOND_WORD_OFFSET, timestamp);
  }

  static void writeKey(long entry, EntryKey key) {
    Memory.putInt(entry, KEY_DESCRIPTOR_OFFSET, getKeyDescriptor(key));
    if (key.getKind() == ROOT) {
      setFieldsEnd(entry, key.getShape().getKeyOffset());
    }
    Memory.putInt(entry, HASH_OFFSET, key.getHash());
    Memory.putBytes(
        key.getShape().getKeyAddress(entry), key.getArray(), key.getOffset(), key.getLength());
  }

  static void writeStubKey(long entry, EntryKey key) {
    Memory.putInt(entry, KEY_DESCRIPTOR_OFFSET, getKeyDescriptor(key));
    Memory.putInt(entry, HASH_OFFSET, key.getHash());
    Memory.putBytes(entry + HEADER_BYTES, key.getArray(), key.getOffset(), key.getLength());
  }

  /** Gives {@code target} the dirty marks of {@code source}, which has the same key. */
  static void copyMarks(long source, long target) {
    Memory.putInt(target, HASH_OFFSET, Memory.getInt(source, HASH_OFFSET));
  }

  static boolean hasKey(long entry, EntryKey key) {
    return getKeyDescriptor(entry, key.getKind()) == getKeyDescriptor(key)
        && key.equalsBytesAt(key.getShape().getKeyAddress(entry));
  }

  private static int getKeyDescriptor(long entry, int kind) {
    return Memory.getInt(entry, KEY_DESCRIPTOR_OFFSET) & (kind == ROOT ? ROOT_KEY_MASK : -1);
  }

  private static int getKeyDescriptor(EntryKey key) {
    return (key.getLength() << KIND_BITS) | key.getKind();
  }
}
