package io.keyflow.checkpoint;

import io.keyflow.api.codec.ByteReader;
import io.keyflow.api.codec.ByteWriter;
import io.keyflow.api.connector.RecordAttributes;
import io.keyflow.protocol.manifest.HeldRecord;
import org.jspecify.annotations.Nullable;

/**
 * Copies the attributes of records into a buffer, and presents them again when it is read. It
 * allocates nothing per record.
 *
 * <p>Thread ownership: one thread at a time.
 */
public final class AttributeBuffer implements RecordAttributes, RecordAttributes.Visitor {
  private static final byte KEY = 0;
  private static final byte HEADER = 1;
  private static final byte NULL_HEADER = 2;

  private final ByteWriter output;
  private final ByteReader input = new ByteReader();
  private int start;
  private int length;

  public AttributeBuffer(ByteWriter output) {
    this.output = output;
  }

  /** Returns a view of the key and the headers of a held record. */
  public static RecordAttributes getAttributes(HeldRecord record) {
    return visitor -> {
      var buffer = new ByteWriter();
      buffer.writeBytes(record.getAttributes().toByteArray());
      new AttributeBuffer(buffer)
          .readAttributes(new ByteReader(buffer.getArray()))
          .visitAttributes(visitor);
    };
  }

  public void writeAttributes(RecordAttributes attributes) {
    int lengthOffset = output.reserve(Integer.BYTES);
    attributes.visitAttributes(this);
    output.setInt(lengthOffset, output.getPosition() - lengthOffset - Integer.BYTES);
  }

  /** Skips the result of one {@link #writeAttributes}, and returns a view of it. */
  public RecordAttributes readAttributes(ByteReader records) {
    length = records.readInt();
    start = records.skipBytes(length);
    return this;
  }

  @Override
  public void onKey(byte[] array, int offset, int keyLength) {
    output.writeByte(KEY);
    writeRange(array, offset, keyLength);
  }

  @Override
  public void onHeader(
      byte[] nameArray,
      int nameOffset,
      int nameLength,
      byte @Nullable [] valueArray,
      int valueOffset,
      int valueLength) {
    output.writeByte(valueArray == null ? NULL_HEADER : HEADER);
    writeRange(nameArray, nameOffset, nameLength);
    if (valueArray != null) {
      writeRange(valueArray, valueOffset, valueLength);
    }
  }

  @Override
  public void visitAttributes(Visitor visitor) {
    byte[] array = output.getArray();
    input.wrap(array, start, length);
    while (input.hasRemaining()) {
      byte tag = input.readByte();
      int firstLength = input.readVarInt();
      int firstOffset = input.skipBytes(firstLength);
      if (tag == KEY) {
        visitor.onKey(array, firstOffset, firstLength);
      } else {
        int valueLength = tag == HEADER ? input.readVarInt() : 0;
        visitor.onHeader(
            array,
            firstOffset,
            firstLength,
            tag == HEADER ? array : null,
            input.skipBytes(valueLength),
            valueLength);
      }
    }
  }

  private void writeRange(byte[] array, int offset, int rangeLength) {
    output.writeVarInt(rangeLength);
    output.writeBytes(array, offset, rangeLength);
  }
}
