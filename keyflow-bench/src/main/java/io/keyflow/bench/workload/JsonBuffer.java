package io.keyflow.bench.workload;

import java.util.Arrays;
import tools.jackson.core.io.NumberOutput;

/** Reusable buffer in which one thread assembles a record from encoded fragments and integers. */
public final class JsonBuffer {
  private static final int MAX_NUMBER_LENGTH = 20;

  private byte[] bytes = new byte[512];
  private int length;

  public JsonBuffer appendBytes(byte[] fragment) {
    reserveBytes(fragment.length);
    System.arraycopy(fragment, 0, bytes, length, fragment.length);
    length += fragment.length;
    return this;
  }

  public JsonBuffer appendCharacter(char asciiCharacter) {
    reserveBytes(1);
    bytes[length++] = (byte) asciiCharacter;
    return this;
  }

  public JsonBuffer appendNumber(long value) {
    reserveBytes(MAX_NUMBER_LENGTH);
    length = NumberOutput.outputLong(value, bytes, length);
    return this;
  }

  /** Returns a copy of the content and empties the buffer. */
  public byte[] takeBytes() {
    byte[] content = Arrays.copyOf(bytes, length);
    length = 0;
    return content;
  }

  private void reserveBytes(int count) {
    if (length + count > bytes.length) {
      bytes = Arrays.copyOf(bytes, 2 * (length + count));
    }
  }
}
