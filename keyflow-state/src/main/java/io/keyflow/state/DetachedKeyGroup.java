package io.keyflow.state;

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
   * self-contained block replaces the contents, and a delta advances them. The array is not
   * retained.
   *
   * @throws CorruptBlockException if the block is malformed; the instance must then be closed
   */
  void applyBlock(long checkpointId, byte[] block, int offset, int length);

  /** Returns the off-heap memory that the key group holds. */
  long getSizeBytes();

  /** Frees the memory. Has no effect after adoption or an earlier call. */
  @Override
  void close();
}
