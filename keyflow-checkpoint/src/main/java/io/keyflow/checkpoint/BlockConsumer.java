package io.keyflow.checkpoint;

import java.io.IOException;

/** Receives verified, decompressed blocks. */
@FunctionalInterface
public interface BlockConsumer {
  /**
   * Receives one block.
   *
   * @param checkpointId the checkpoint that wrote the block
   * @param content the block in its first {@code entry.rawSizeBytes()} bytes; reused after the call
   */
  void acceptBlock(long checkpointId, BlockEntry entry, byte[] content) throws IOException;
}
