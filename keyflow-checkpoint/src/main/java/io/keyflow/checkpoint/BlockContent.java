package io.keyflow.checkpoint;

/** Random access to the uncompressed bytes of a block that is being written. */
@FunctionalInterface
public interface BlockContent {
  /** Copies {@code length} bytes, starting {@code blockOffset} bytes into the block. */
  void copyTo(int blockOffset, byte[] destination, int destinationOffset, int length);

  /** Returns content that starts at index 0 of {@code array}, without copying it. */
  static BlockContent wrapArray(byte[] array) {
    return (blockOffset, destination, destinationOffset, length) ->
        System.arraycopy(array, blockOffset, destination, destinationOffset, length);
  }
}
