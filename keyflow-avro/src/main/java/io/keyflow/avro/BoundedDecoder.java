package io.keyflow.avro;

import io.keyflow.api.codec.DecodeException;
import java.io.IOException;
import java.nio.ByteBuffer;
import org.apache.avro.io.Decoder;
import org.apache.avro.util.Utf8;

/**
 * Limits the elements of one record's arrays and maps. Elements without bytes, such as nulls, let a
 * short record stand for any amount of memory.
 */
final class BoundedDecoder extends Decoder {
  private static final int MAX_EMPTY_ELEMENT_COUNT = 1 << 20;

  private final Decoder input;
  private final int recordLength;
  private long remainingElementCount;

  BoundedDecoder(Decoder input, int recordLength) {
    this.input = input;
    this.recordLength = recordLength;
    remainingElementCount = getMaxElementCount();
  }

  private long getMaxElementCount() {
    return (long) recordLength + MAX_EMPTY_ELEMENT_COUNT;
  }

  private long checkElementCount(long count) {
    if (count > remainingElementCount) {
      throw new DecodeException(
          "An Avro record of %d bytes declares more than %d elements"
              .formatted(recordLength, getMaxElementCount()));
    }
    remainingElementCount -= count;
    return count;
  }

  @Override
  public int remainingBytes() {
    return input.remainingBytes();
  }

  @Override
  public long readArrayStart() throws IOException {
    return checkElementCount(input.readArrayStart());
  }

  @Override
  public long arrayNext() throws IOException {
    return checkElementCount(input.arrayNext());
  }

  @Override
  public long skipArray() throws IOException {
    return checkElementCount(input.skipArray());
  }

  @Override
  public long readMapStart() throws IOException {
    return checkElementCount(input.readMapStart());
  }

  @Override
  public long mapNext() throws IOException {
    return checkElementCount(input.mapNext());
  }

  @Override
  public long skipMap() throws IOException {
    return checkElementCount(input.skipMap());
  }

  @Override
  public void readNull() throws IOException {
    input.readNull();
  }

  @Override
  public boolean readBoolean() throws IOException {
    return input.readBoolean();
  }

  @Override
  public int readInt() throws IOException {
    return input.readInt();
  }

  @Override
  public long readLong() throws IOException {
    return input.readLong();
  }

  @Override
  public float readFloat() throws IOException {
    return input.readFloat();
  }

  @Override
  public double readDouble() throws IOException {
    return input.readDouble();
  }

  @Override
  public Utf8 readString(Utf8 old) throws IOException {
    return input.readString(old);
  }

  @Override
  public String readString() throws IOException {
    return input.readString();
  }

  @Override
  public void skipString() throws IOException {
    input.skipString();
  }

  @Override
  public ByteBuffer readBytes(ByteBuffer old) throws IOException {
    return input.readBytes(old);
  }

  @Override
  public void skipBytes() throws IOException {
    input.skipBytes();
  }

  @Override
  public void readFixed(byte[] bytes, int start, int length) throws IOException {
    input.readFixed(bytes, start, length);
  }

  @Override
  public void skipFixed(int length) throws IOException {
    input.skipFixed(length);
  }

  @Override
  public int readEnum() throws IOException {
    return input.readEnum();
  }

  @Override
  public int readIndex() throws IOException {
    return input.readIndex();
  }
}
