package io.keyflow.worker.shuffle;

import io.keyflow.api.codec.ByteWriter;

/** Whole records in the encoding of {@code RecordLayout}, from index 0 of an array. */
public final class RecordBatch implements StreamElement {
  private final ByteWriter buffer;
  private final int sizeBytes;

  /** Takes ownership of {@code buffer}. */
  RecordBatch(ByteWriter buffer) {
    this.buffer = buffer;
    this.sizeBytes = buffer.getPosition();
  }

  ByteWriter getBuffer() {
    return buffer;
  }

  /** Returns the array, which is reused once the batch has been consumed. */
  public byte[] getArray() {
    return buffer.getArray();
  }

  @Override
  public int getSizeBytes() {
    return sizeBytes;
  }
}
