package io.keyflow.state;

/**
 * The uncompressed bytes of one key group in one checkpoint.
 *
 * <p>Thread ownership: immutable. Any thread may read it until its {@link StateSnapshot} is closed.
 */
public interface SnapshotBlock {
  int getKeyGroup();

  /**
   * Returns true if the block holds the whole key group, and false if it is a delta on the base
   * checkpoint. A restore applies the latest self-contained block, then every later delta.
   */
  boolean isSelfContained();

  int getSizeBytes();

  /** Copies {@code length} bytes, starting {@code blockOffset} bytes into the block. */
  void copyTo(int blockOffset, byte[] destination, int destinationOffset, int length);

  /** Returns a copy of the whole block. */
  default byte[] toByteArray() {
    var bytes = new byte[getSizeBytes()];
    copyTo(0, bytes, 0, bytes.length);
    return bytes;
  }
}
