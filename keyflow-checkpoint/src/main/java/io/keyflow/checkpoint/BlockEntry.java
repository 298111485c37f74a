package io.keyflow.checkpoint;

/**
 * The index entry of one block.
 *
 * @param name the stage of a state block, or the sink of an output block
 * @param keyGroup 0 for an output block
 * @param barrierCheckpointId the barrier that ended an output block; the object's checkpoint for a
 *     state block
 * @param checksum CRC-32C of the stored bytes
 */
public record BlockEntry(
    Kind kind,
    String name,
    int keyGroup,
    long barrierCheckpointId,
    long offset,
    int storedSizeBytes,
    int rawSizeBytes,
    int checksum) {
  /** What a block holds. */
  public enum Kind {
    /** A whole key group. */
    BASE('B'),
    /** The changes of a key group since the previous block of its chain. */
    DELTA('D'),
    /** Records for a sink; see {@link OutputRecords}. */
    OUTPUT('O');

    final byte code;

    Kind(char code) {
      this.code = (byte) code;
    }
  }

  BlockEntry withOffset(long newOffset) {
    return new BlockEntry(
        kind,
        name,
        keyGroup,
        barrierCheckpointId,
        newOffset,
        storedSizeBytes,
        rawSizeBytes,
        checksum);
  }

  long getEndOffset() {
    return offset + storedSizeBytes;
  }

  String describeBlock() {
    return kind == Kind.OUTPUT
        ? "the block of sink '%s' at offset %d".formatted(name, offset)
        : "the block of stage '%s', key group %d at offset %d".formatted(name, keyGroup, offset);
  }
}
