package io.keyflow.checkpoint;

import io.keyflow.api.connector.CheckpointStore;
import io.keyflow.protocol.manifest.Manifest;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.concurrent.Semaphore;
import java.util.function.LongConsumer;

/**
 * Copies or verifies the segments of a checkpoint, several at a time and in bounded memory.
 *
 * <p>Thread ownership: thread-safe. Every method blocks.
 */
public final class SegmentCopier {
  /** An object store needs this many requests at once to fill a network link. */
  private static final int THREAD_COUNT = 32;

  /** An eighth of the heap. An imported segment has several megabytes. */
  private static final int MAX_BUFFERED_BYTES =
      Math.clamp(Runtime.getRuntime().maxMemory() / 8, 32 << 20, 256 << 20);

  @FunctionalInterface
  private interface SegmentConsumer {
    void acceptSegment(SegmentSets.Entry segment, byte[] bytes) throws IOException;
  }

  private final CheckpointStore source;
  private final SegmentDirectory sourceDirectory;
  private final List<SegmentSets.Entry> segments;
  private final Executor executor;
  private final LongConsumer progressListener;

  /** {@code progressListener} receives the size of each processed segment, on any thread. */
  public SegmentCopier(
      CheckpointStore source, Manifest manifest, Executor executor, LongConsumer progressListener) {
    this.source = source;
    this.sourceDirectory = SegmentDirectory.of(manifest);
    this.segments = SegmentSets.decode(manifest.getSegments());
    this.executor = executor;
    this.progressListener = progressListener;
  }

  public void verifySegments() throws IOException {
    readSegments((_, _) -> {});
  }

  /** Writes durable and verified copies under the same names. */
  public void copySegments(CheckpointStore target) throws IOException {
    writeCopies(target, sourceDirectory);
  }

  /**
   * Writes durable and verified copies into {@code directory}, which nothing else uses yet. After a
   * failure it deletes them, because the next checkpoint may need their space.
   */
  public void importSegments(CheckpointStore target, SegmentDirectory directory)
      throws IOException {
    try {
      writeCopies(target, directory);
    } catch (IOException failure) {
      try {
        List<CheckpointStore.ObjectInfo> copies = target.listAllObjects(directory.getPrefix());
        ParallelCalls.runCalls(
            executor,
            THREAD_COUNT,
            copies.size(),
            index -> target.deleteObject(copies.get(index).name()));
      } catch (IOException deletionFailure) {
        failure.addSuppressed(deletionFailure); // Retention deletes them later.
      }
      throw failure;
    }
  }

  private void writeCopies(CheckpointStore target, SegmentDirectory directory) throws IOException {
    readSegments(
        (segment, bytes) -> target.writeObject(directory.getObjectName(segment.id()), bytes));
  }

  private void readSegments(SegmentConsumer consumer) throws IOException {
    var freeBytes = new Semaphore(MAX_BUFFERED_BYTES, true);
    ParallelCalls.runCalls(
        executor,
        THREAD_COUNT,
        segments.size(),
        index -> {
          SegmentSets.Entry segment = segments.get(index);
          int reservedBytes = Math.clamp(segment.sizeBytes(), 0, MAX_BUFFERED_BYTES);
          freeBytes.acquireUninterruptibly(reservedBytes);
          try {
            consumer.acceptSegment(
                segment, sourceDirectory.readObject(source, segment.id(), segment.sizeBytes()));
          } finally {
            freeBytes.release(reservedBytes);
          }
          progressListener.accept(segment.sizeBytes());
        });
  }
}
