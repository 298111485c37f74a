package io.keyflow.operators.record;

/**
 * The timestamps and the source position that a record passes on to the records derived from it.
 *
 * <p>Thread ownership: one task, which reuses the instance for every record.
 */
public final class RecordMetadata {
  private long timestamp;
  private long sourceTimestamp;
  private int split = RecordLayout.NO_SPLIT;
  private long sourceOffset;
  private int inputIndex;

  /**
   * Replaces all fields but the input index.
   *
   * @param timestamp the event time in epoch milliseconds
   * @param sourceTimestamp the job time at which the source record was read, on which TTL runs
   * @param split a number that the sender chooses to identify the source split in error messages
   * @param sourceOffset the offset of the source record in {@code split}
   */
  public void set(long timestamp, long sourceTimestamp, int split, long sourceOffset) {
    this.timestamp = timestamp;
    this.sourceTimestamp = sourceTimestamp;
    this.split = split;
    this.sourceOffset = sourceOffset;
  }

  /** Returns the input of the keyed stage on which the record arrived. */
  public int getInputIndex() {
    return inputIndex;
  }

  public void setInputIndex(int inputIndex) {
    this.inputIndex = inputIndex;
  }

  public void advanceSourceTimestamp(long minTimestamp) {
    sourceTimestamp = Math.max(sourceTimestamp, minTimestamp);
  }

  public long getTimestamp() {
    return timestamp;
  }

  public long getSourceTimestamp() {
    return sourceTimestamp;
  }

  public int getSplit() {
    return split;
  }

  public long getSourceOffset() {
    return sourceOffset;
  }
}
