package io.keyflow.worker.shuffle;

import io.keyflow.api.codec.ByteWriter;

/** Whole records in the encoding of {@code RecordLayout}, from index 0 of an array. */
public final class RecordBatch implements StreamElement {
  private final ByteWriter buffer;
  private final int sizeBytes;
  private long tableRequirementNumber;

  /** Takes ownership of {@code buffer}. */
  RecordBatch(ByteWriter buffer) {
    this.buffer = buffer;
    this.sizeBytes = buffer.getPosition();
  }

  /** In the input of a keyed task, returns the {@link TableSynchronizer#getRequirementNumber}. */
  public long getTableRequirementNumber() {
    return tableRequirementNumber;
  }

  void setTableRequirementNumber(long number) {
    tableRequirementNumber = number;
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
