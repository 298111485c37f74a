package io.keyflow.state;

import io.keyflow.state.cold.SegmentUsage;
import java.io.ByteArrayInputStream;
import java.io.InputStream;
import java.util.List;

/**
 * A key group that is being restored and belongs to no store yet. It starts empty.
 *
 * <p>Thread ownership: one thread at a time. Different instances can be built in parallel. Each
 * instance must be either adopted or closed.
 */
public interface DetachedKeyGroup extends AutoCloseable {
  int getKeyGroup();

  /**
   * Applies the whole block that checkpoint {@code checkpointId} holds for this key group. A
   * self-contained block replaces the contents, and a delta advances them. It reads {@code
   * sizeBytes} bytes of {@code block}, in chunks of bounded size (B3).
   *
   * @throws CorruptBlockException if the block is malformed; the instance must then be closed
   * @throws java.io.UncheckedIOException if the stream fails; likewise
   */
  void applyBlock(long checkpointId, InputStream block, int sizeBytes);

  /** Like {@link #applyBlock(long, InputStream, int)}. The array is not retained. */
  default void applyBlock(long checkpointId, byte[] block, int offset, int length) {
    applyBlock(checkpointId, new ByteArrayInputStream(block, offset, length), length);
  }

  /** Returns the off-heap memory that the key group holds. */
  long getSizeBytes();

  /** Returns the segments that the key group's stubs refer to, oldest first. */
  default List<SegmentUsage> listSegments() {
    return List.of();
  }

  /** Frees the memory. Has no effect after adoption or an earlier call. */
  @Override
  void close();
}
