package io.keyflow.operators.record;

import static java.nio.ByteOrder.LITTLE_ENDIAN;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;

/**
 * The encoding of a record on its way to a keyed stage. A batch is a concatenation of records.
 *
 * <pre>
 *  0 int32   size of the record, this header included
 *  4 uint16  key group in the low 15 bits; input index (0 or 1) in the top bit
 *  6 uint16  key length
 *  8 int64   event timestamp, epoch milliseconds
 * 16 int64   source timestamp: the job time at which the source record was read (K6)
 * 24 int64   offset of the source record
 * 32 int32   split of the source record, or NO_SPLIT
 * 36         UTF-8 key, then the payload in the encoding of the input's codec
 * </pre>
 *
 * <p>A sender writes the key and the payload at {@link #HEADER_BYTES} and then calls {@link
 * #writeHeader}. In every method, {@code start} is the index of the record's first byte.
 */
public final class RecordLayout {
  public static final int HEADER_BYTES = 36;
  public static final int MAX_KEY_BYTES = 0xFFFF;

  /** The split of a record that a timer emitted. */
  public static final int NO_SPLIT = -1;

  /** With {@link #NO_SPLIT}, the offset of what derives from a step of a join. */
  public static final long STEP_OFFSET = -2;

  private static final int DESTINATION_OFFSET = 4;
  private static final int KEY_LENGTH_OFFSET = 6;
  private static final int TIMESTAMP_OFFSET = 8;
  private static final int SOURCE_TIMESTAMP_OFFSET = 16;
  private static final int SOURCE_OFFSET_OFFSET = 24;
  private static final int SPLIT_OFFSET = 32;
  private static final int INPUT_SHIFT = 15;

  private static final VarHandle UINT16 =
      MethodHandles.byteArrayViewVarHandle(char[].class, LITTLE_ENDIAN);
  private static final VarHandle INT32 =
      MethodHandles.byteArrayViewVarHandle(int[].class, LITTLE_ENDIAN);
  private static final VarHandle INT64 =
      MethodHandles.byteArrayViewVarHandle(long[].class, LITTLE_ENDIAN);

  private RecordLayout() {}

  /** Writes the header of the record at {@code start}. */
  public static void writeHeader(
      byte[] batch,
      int start,
      int keyGroup,
      int inputIndex,
      int keyLength,
      int payloadLength,
      RecordMetadata metadata) {
    if (keyLength > MAX_KEY_BYTES) {
      throw new IllegalArgumentException(
          "The key has %d bytes in UTF-8; the limit is %d".formatted(keyLength, MAX_KEY_BYTES));
    }
    INT32.set(batch, start, HEADER_BYTES + keyLength + payloadLength);
    UINT16.set(batch, start + DESTINATION_OFFSET, (char) (keyGroup | (inputIndex << INPUT_SHIFT)));
    UINT16.set(batch, start + KEY_LENGTH_OFFSET, (char) keyLength);
    INT64.set(batch, start + TIMESTAMP_OFFSET, metadata.getTimestamp());
    INT64.set(batch, start + SOURCE_TIMESTAMP_OFFSET, metadata.getSourceTimestamp());
    INT64.set(batch, start + SOURCE_OFFSET_OFFSET, metadata.getSourceOffset());
    INT32.set(batch, start + SPLIT_OFFSET, metadata.getSplit());
  }

  /**
   * Copies the timestamps, input index and source position of the record into {@code destination}.
   */
  public static void readMetadata(byte[] batch, int start, RecordMetadata destination) {
    destination.set(
        (long) INT64.get(batch, start + TIMESTAMP_OFFSET),
        (long) INT64.get(batch, start + SOURCE_TIMESTAMP_OFFSET),
        (int) INT32.get(batch, start + SPLIT_OFFSET),
        (long) INT64.get(batch, start + SOURCE_OFFSET_OFFSET));
    destination.setInputIndex(getInputIndex(batch, start));
  }

  /** Returns the size of the record with its header: the distance to the next record. */
  public static int getRecordSize(byte[] batch, int start) {
    return (int) INT32.get(batch, start);
  }

  public static int getKeyGroup(byte[] batch, int start) {
    return (char) UINT16.get(batch, start + DESTINATION_OFFSET) & ((1 << INPUT_SHIFT) - 1);
  }

  public static int getSplit(byte[] batch, int start) {
    return (int) INT32.get(batch, start + SPLIT_OFFSET);
  }

  public static int getInputIndex(byte[] batch, int start) {
    return (char) UINT16.get(batch, start + DESTINATION_OFFSET) >>> INPUT_SHIFT;
  }

  public static int getKeyLength(byte[] batch, int start) {
    return (char) UINT16.get(batch, start + KEY_LENGTH_OFFSET);
  }
}
