package io.keyflow.checkpoint;

import java.io.IOException;
import java.io.InputStream;

/**
 * Receives blocks of any size while they are decompressed. A large block is verified only at its
 * end, so the consumer's results must be discarded if the read fails.
 */
@FunctionalInterface
public interface BlockStreamConsumer {
  /**
   * Receives one block.
   *
   * @param checkpointId the checkpoint that wrote the block
   * @param content has {@code entry.rawSizeBytes()} bytes; valid only during the call
   */
  void acceptBlock(long checkpointId, BlockEntry entry, InputStream content) throws IOException;
}
