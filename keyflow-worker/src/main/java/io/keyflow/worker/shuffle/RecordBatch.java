package io.keyflow.worker.shuffle;

/** Whole records in the encoding of {@code RecordLayout}, from index 0 of an array. */
public final class RecordBatch implements StreamElement {
  private final byte[] array;
  private final int sizeBytes;

  RecordBatch(byte[] array, int sizeBytes) {
    this.array = array;
    this.sizeBytes = sizeBytes;
  }

  /** Returns the array, which is reused once the batch has been consumed. */
  public byte[] getArray() {
    return array;
  }

  @Override
  public int getSizeBytes() {
    return sizeBytes;
  }
}
