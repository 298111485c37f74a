package io.keyflow.state.cold;

import io.keyflow.api.codec.ByteReader;
import io.keyflow.api.codec.ByteWriter;
import io.keyflow.api.codec.DecodeException;
import java.util.ArrayList;
import java.util.List;
import net.jpountz.lz4.LZ4Exception;
import net.jpountz.lz4.LZ4Factory;
import net.jpountz.lz4.LZ4SafeDecompressor;

/**
 * The verified and decompressed record of one cold key.
 *
 * <p>Thread ownership: immutable. Callers must not modify the arrays that it returns.
 */
public final class ColdRecord {
  /** With the longest key, a record of this size stays within the format's limit. */
  public static final int MAX_CONTENT_BYTES = SegmentFormat.MAX_RECORD_BYTES + 1 - (128 << 10);

  static final int NOT_COMPRESSED = 0;

  private static final int MAX_KEY_BYTES = 0xFFFF;
  private static final LZ4SafeDecompressor DECOMPRESSOR =
      LZ4Factory.fastestInstance().safeDecompressor();

  /**
   * The elements of one state, as a range of {@link #getContents}.
   *
   * @param elementCount in a map, the number of keys plus the number of values
   */
  public record State(int slot, int elementCount, int offset, int length) {}

  private final ColdAddress address;
  private final byte[] key;
  private final long version;
  private final byte[] contents;
  private final List<State> states;

  private ColdRecord(ColdAddress address, ByteReader input) {
    this.address = address;
    key = input.readBytes(input.readVarInt());
    if (key.length > MAX_KEY_BYTES) {
      throw new DecodeException(
          "the key has %d bytes; the limit is %d".formatted(key.length, MAX_KEY_BYTES));
    }
    version = input.readVarLong();
    contents = readContents(input);
    states = readStates(new ByteReader(contents));
  }

  /**
   * Parses the bytes that a ranged read of {@code address} has returned. They are not retained.
   *
   * @throws CorruptSegmentException if they are not the record at that address
   */
  public static ColdRecord parse(ColdAddress address, byte[] bytes) {
    return new StoredRecord(address, bytes).decompress();
  }

  /** Like {@link #parse}, for a record at {@code offset} whose checksum has been verified. */
  public static ColdRecord parseVerified(ColdAddress address, byte[] array, int offset) {
    try {
      return new ColdRecord(address, wrapBody(array, offset, address.length()));
    } catch (DecodeException | LZ4Exception e) {
      throw createFailure(address, e);
    }
  }

  /** Like {@link #parseVerified}, but returns only the key, and decompresses nothing. */
  public static byte[] parseKey(ColdAddress address, byte[] array, int offset) {
    try {
      ByteReader input = wrapBody(array, offset, address.length());
      return input.readBytes(input.readVarInt());
    } catch (DecodeException e) {
      throw createFailure(address, e);
    }
  }

  /** Starts a state in a record's contents. Its elements must follow, and slots must ascend. */
  public static void beginState(ByteWriter contents, int slot, int elementCount) {
    contents.writeVarInt(slot);
    contents.writeVarInt(elementCount);
  }

  public ColdAddress getAddress() {
    return address;
  }

  public byte[] getKey() {
    return key;
  }

  public long getVersion() {
    return version;
  }

  public byte[] getContents() {
    return contents;
  }

  /** Returns the states that have elements, in slot order. */
  public List<State> getStates() {
    return states;
  }

  private static ByteReader wrapBody(byte[] array, int offset, int length) {
    return new ByteReader()
        .wrap(array, offset + SegmentFormat.FRAME_BYTES, length - SegmentFormat.FRAME_BYTES);
  }

  private static byte[] readContents(ByteReader input) {
    int plainBytes = input.readVarInt();
    if (plainBytes == NOT_COMPRESSED) {
      return input.readBytes(input.getRemaining());
    }
    if (plainBytes < 0 || plainBytes > MAX_CONTENT_BYTES) {
      throw new DecodeException(
          "the contents have %d bytes; the limit is %d".formatted(plainBytes, MAX_CONTENT_BYTES));
    }
    var contents = new byte[plainBytes];
    int length =
        DECOMPRESSOR.decompress(
            input.getArray(), input.getPosition(), input.getRemaining(), contents, 0, plainBytes);
    if (length != plainBytes) {
      throw new DecodeException(
          "the contents have %d bytes, expected %d".formatted(length, plainBytes));
    }
    return contents;
  }

  private static List<State> readStates(ByteReader input) {
    var states = new ArrayList<State>();
    for (int previousSlot = -1; input.hasRemaining(); previousSlot = states.getLast().slot()) {
      int slot = input.readVarInt();
      int elementCount = input.readVarInt();
      if (slot <= previousSlot || elementCount <= 0) {
        throw new DecodeException(
            "state %d with %d elements follows state %d"
                .formatted(slot, elementCount, previousSlot));
      }
      int offset = input.getPosition();
      for (int index = 0; index < elementCount; index++) {
        input.skipBytes(input.readVarInt());
      }
      states.add(new State(slot, elementCount, offset, input.getPosition() - offset));
    }
    return states;
  }

  private static CorruptSegmentException createFailure(ColdAddress address, Exception cause) {
    return new CorruptSegmentException(
        address.segment(), address.offset(), String.valueOf(cause.getMessage()));
  }
}
