package io.keyflow.worker.cache;

import io.keyflow.api.connector.ObjectUpload;
import java.io.IOException;

/**
 * Writes one copy in the background. It never blocks or fails: if the disk is too slow, full or
 * broken, the copy is discarded.
 *
 * <p>Thread ownership: one thread at a time.
 */
final class CopyUpload implements ObjectUpload {
  private final CacheDirectory directory;
  private final WriteQueue queue;
  private final String name;
  private final long limitBytes;
  private final long maxQueuedBytes;
  private boolean isStarted;
  private boolean isFinished;

  /** Confined to the queue's tasks. */
  private boolean hasFailed;

  CopyUpload(
      CacheDirectory directory,
      WriteQueue queue,
      String name,
      long limitBytes,
      long maxQueuedBytes) {
    this.directory = directory;
    this.queue = queue;
    this.name = name;
    this.limitBytes = limitBytes;
    this.maxQueuedBytes = maxQueuedBytes;
  }

  @Override
  public void write(byte[] array, int offset, int length) {
    for (int end = offset + length, start = offset; start < end && !isFinished; ) {
      int byteCount = Math.min(end - start, WriteQueue.MAX_BUFFER_BYTES);
      byte[] buffer = queue.borrowBuffer(byteCount, maxQueuedBytes);
      if (buffer == null) {
        close();
        return;
      }
      System.arraycopy(array, start, buffer, 0, byteCount);
      start += byteCount;
      boolean isFirst = !isStarted;
      isStarted = true;
      queue.submitTask(() -> writeBuffer(buffer, byteCount, isFirst));
    }
  }

  /** A reader recognizes a complete copy by its trailer, so nothing remains to do. */
  @Override
  public void commit() {
    isFinished = true;
  }

  @Override
  public void close() {
    if (isStarted && !isFinished) {
      queue.submitTask(() -> directory.deleteCopy(name));
    }
    isFinished = true;
  }

  private void writeBuffer(byte[] buffer, int length, boolean isFirst) throws IOException {
    try {
      if (isFirst) {
        directory.startCopy(name, limitBytes);
      }
      if (!hasFailed) {
        directory.appendBytes(name, buffer, length);
      }
    } catch (IOException e) {
      hasFailed = true;
      queue.submitTask(() -> directory.deleteCopy(name));
      throw e;
    } finally {
      queue.returnBuffer(buffer);
    }
  }
}
