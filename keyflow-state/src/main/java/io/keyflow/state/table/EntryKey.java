package io.keyflow.state.table;

import static java.nio.ByteOrder.LITTLE_ENDIAN;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.keyflow.state.memory.Memory;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import org.jspecify.annotations.Nullable;

/**
 * A reusable, hashed key of an entry. The key of a child entry (a map entry or a timer) is its root
 * key, a suffix (the map key or the int64 timestamp), a uint16 namespace (the slot or the time
 * domain) and the uint16 length of the root key, all little-endian.
 */
public final class EntryKey {
  public static final int MAX_ROOT_KEY_BYTES = 0xFFFF;
  public static final int MAX_SUFFIX_BYTES = 1 << 24;
  public static final int TIME_DOMAIN_COUNT = 2;

  /** The first bytes of the keys of list parts. No UTF-8 text has them. */
  public static final byte DIRECTORY_MARKER = (byte) 0xFF;

  public static final byte CHUNK_MARKER = (byte) 0xFE;

  static final int CHILD_TRAILER_BYTES = 4;
  public static final int MAX_BYTES = MAX_ROOT_KEY_BYTES + MAX_SUFFIX_BYTES + CHILD_TRAILER_BYTES;

  private static final long HASH_MULTIPLIER = 0x9E3779B97F4A7C15L;
  private static final VarHandle NATIVE_INT64 =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.nativeOrder());
  private static final VarHandle INT64 =
      MethodHandles.byteArrayViewVarHandle(long[].class, LITTLE_ENDIAN);
  private static final VarHandle UINT16 =
      MethodHandles.byteArrayViewVarHandle(char[].class, LITTLE_ENDIAN);

  private final TableSchema schema;
  private byte[] ownArray = new byte[0];
  private byte[] array = ownArray;
  private int offset;
  private int length;
  private int kind;
  private int hash;
  private long probeHint;
  private @Nullable EntryKey rootKey;

  public EntryKey(TableSchema schema) {
    this.schema = schema;
  }

  /** Refers to an encoded key without copying it. */
  public void wrapBytes(int kind, byte[] array, int offset, int length) {
    wrapHashedBytes(kind, array, offset, length, computeHash(schema, array, offset, length));
  }

  /** Like {@link #wrapBytes}, with the result of an earlier {@link #computeHash}. */
  public void wrapHashedBytes(int kind, byte[] array, int offset, int length, int hash) {
    this.kind = kind;
    this.array = array;
    this.offset = offset;
    this.length = length;
    this.hash = hash;
    probeHint = 0;
  }

  /** Sets the bucket and the entry that a lookup tries first. An outdated hint is harmless. */
  public void setProbeHint(long probeHint) {
    this.probeHint = probeHint;
  }

  /** Copies the key of a stored entry. */
  public void loadFromEntry(long entry) {
    int entryKind = Entry.getKind(entry);
    int keyLength = Entry.getKeyLength(entry);
    ensureOwnCapacity(keyLength);
    Memory.getBytes(schema.getShape(entryKind).getKeyAddress(entry), ownArray, 0, keyLength);
    wrapBytes(entryKind, ownArray, 0, keyLength);
  }

  public void setMapEntry(EntryKey root, int slot, byte[] mapKey) {
    setMapEntry(root, slot, mapKey, 0, mapKey.length);
  }

  public void setMapEntry(
      EntryKey root, int slot, byte[] mapKey, int mapKeyOffset, int mapKeyLength) {
    int childLength = frameChildKey(root, slot, mapKeyLength);
    System.arraycopy(mapKey, mapKeyOffset, ownArray, root.length, mapKeyLength);
    wrapBytes(Entry.MAP_ENTRY, ownArray, 0, childLength);
  }

  public void setTimer(EntryKey root, int domain, long timestamp) {
    int childLength = frameChildKey(root, domain, Long.BYTES);
    INT64.set(ownArray, root.length, timestamp);
    wrapBytes(Entry.TIMER, ownArray, 0, childLength);
  }

  /** Selects an entry of a held key. It is framed like a timer; see {@link HeldIndex}. */
  public void setHeldEntry(EntryKey root, int namespace, long id) {
    setTimer(root, namespace, id);
    kind = Entry.HELD;
  }

  /** Returns the root key of this child key, valid until this key changes. */
  public EntryKey getRootKey() {
    if (rootKey == null) {
      rootKey = new EntryKey(schema);
    }
    rootKey.wrapBytes(Entry.ROOT, array, offset, getRootKeyLength());
    return rootKey;
  }

  /** Returns true if the bytes, which came from a block, are a key of their kind in this schema. */
  public boolean isWellFormed() {
    if (kind == Entry.ROOT) {
      return length <= MAX_ROOT_KEY_BYTES && !schema.getLayout().slots().isEmpty();
    }
    if (length < CHILD_TRAILER_BYTES) {
      return false;
    }
    int suffixLength = length - CHILD_TRAILER_BYTES - getRootKeyLength();
    if (kind == Entry.TIMER) {
      return suffixLength == Long.BYTES && getNamespace() < TIME_DOMAIN_COUNT;
    }
    if (kind == Entry.HELD) {
      return suffixLength == Long.BYTES && getNamespace() <= HeldIndex.HEADER_NAMESPACE;
    }
    return suffixLength >= 0
        && suffixLength <= MAX_SUFFIX_BYTES
        && schema.getLayout().isMapSlot(getNamespace());
  }

  /** Returns whether {@code entry} belongs to the map in {@code slot} of this root key. */
  public boolean ownsMapEntry(long entry, int slot) {
    if (Entry.getKind(entry) != Entry.MAP_ENTRY) {
      return false;
    }
    long keyAddress = schema.getShape(Entry.MAP_ENTRY).getKeyAddress(entry);
    long trailerAddress = keyAddress + Entry.getKeyLength(entry) - CHILD_TRAILER_BYTES;
    return readUint16(trailerAddress) == slot
        && readUint16(trailerAddress + Character.BYTES) == length
        && equalsBytesAt(keyAddress);
  }

  /** Returns whether the timer {@code entry} belongs to this root key. */
  boolean ownsTimer(long entry) {
    return Entry.getKeyLength(entry) == length + Long.BYTES + CHILD_TRAILER_BYTES
        && equalsBytesAt(schema.getShape(Entry.TIMER).getKeyAddress(entry));
  }

  /** Returns whether this is the key of a root entry that belongs to the prefix of a list. */
  public boolean isListPart() {
    return kind == Entry.ROOT && length > 0 && isListPartMarker(array[offset]);
  }

  static boolean isListPartMarker(byte firstByte) {
    return (firstByte & CHUNK_MARKER) == CHUNK_MARKER;
  }

  /** Returns a root key as a string. */
  public String decodeText() {
    return new String(array, offset, length, UTF_8);
  }

  public int getKind() {
    return kind;
  }

  public byte[] getArray() {
    return array;
  }

  public int getOffset() {
    return offset;
  }

  public int getLength() {
    return length;
  }

  public int getHash() {
    return hash;
  }

  /** Returns the slot of a map entry or the time domain of a timer. */
  public int getNamespace() {
    return (char) UINT16.get(array, offset + length - CHILD_TRAILER_BYTES);
  }

  public long getTimerTimestamp() {
    return (long) INT64.get(array, offset + getRootKeyLength());
  }

  /** Hashes with one folded 128-bit multiplication for each 8 bytes. */
  public static int computeHash(TableSchema schema, byte[] array, int offset, int length) {
    long state = foldProduct(schema.getHashSeed() + length);
    long lastWord = 0;
    if (length >= Long.BYTES) {
      int lastOffset = offset + length - Long.BYTES;
      for (int index = offset; index < lastOffset; index += Long.BYTES) {
        state = foldProduct(state ^ (long) INT64.get(array, index));
      }
      lastWord = (long) INT64.get(array, lastOffset);
    } else {
      for (int index = 0; index < length; index++) {
        lastWord = (lastWord << Byte.SIZE) | (array[offset + index] & 0xFF);
      }
    }
    return (int) ((foldProduct(state ^ lastWord) * HASH_MULTIPLIER) >>> (64 - Entry.HASH_BITS));
  }

  long getProbeHint() {
    return probeHint;
  }

  EntryShape getShape() {
    return schema.getShape(kind);
  }

  boolean equalsBytesAt(long address) {
    long difference = 0;
    if (length < Long.BYTES) {
      for (int index = 0; index < length; index++) {
        difference |= Memory.getByte(address + index) ^ array[offset + index];
      }
      return difference == 0;
    }
    int lastIndex = length - Long.BYTES;
    for (int index = 0; ; index = Math.min(index + Long.BYTES, lastIndex)) {
      difference = Memory.getLong(address + index) ^ (long) NATIVE_INT64.get(array, offset + index);
      if (difference != 0 || index == lastIndex) {
        return difference == 0;
      }
    }
  }

  private int getRootKeyLength() {
    return (char) UINT16.get(array, offset + length - Character.BYTES);
  }

  /** Writes all of a child key except its suffix into {@code ownArray}, and returns its length. */
  private int frameChildKey(EntryKey root, int namespace, int suffixLength) {
    int childLength = root.length + suffixLength + CHILD_TRAILER_BYTES;
    ensureOwnCapacity(childLength);
    System.arraycopy(root.array, root.offset, ownArray, 0, root.length);
    UINT16.set(ownArray, childLength - CHILD_TRAILER_BYTES, (char) namespace);
    UINT16.set(ownArray, childLength - Character.BYTES, (char) root.length);
    return childLength;
  }

  private void ensureOwnCapacity(int capacity) {
    if (ownArray.length < capacity) {
      ownArray = new byte[2 * capacity];
    }
  }

  private static int readUint16(long address) {
    return (Memory.getByte(address) & 0xFF) | ((Memory.getByte(address + 1) & 0xFF) << Byte.SIZE);
  }

  private static long foldProduct(long value) {
    return (value * HASH_MULTIPLIER) ^ Math.unsignedMultiplyHigh(value, HASH_MULTIPLIER);
  }
}
