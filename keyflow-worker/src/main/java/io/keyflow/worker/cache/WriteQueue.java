package io.keyflow.worker.cache;

import java.io.IOException;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs disk operations in order and in the background, and lends their buffers. No method waits for
 * the disk. Thread-safe.
 */
final class WriteQueue {
  static final int MAX_BUFFER_BYTES = 256 << 10;

  private static final Logger LOG = LoggerFactory.getLogger(WriteQueue.class);

  /** A shorter write gets an array of its own length. */
  private static final int MIN_POOLED_BYTES = 32 << 10;

  /** Covers one step of an upload, so that the steady state allocates no buffers. */
  private static final int MAX_POOLED_BUFFER_COUNT = 32;

  /** Bounds the number of waiting tasks too. */
  private static final int TASK_OVERHEAD_BYTES = 1 << 10;

  @FunctionalInterface
  interface Task {
    void run() throws IOException;
  }

  private final Executor executor;
  private final String warning;
  private final Deque<Task> tasks = new ArrayDeque<>();
  private final Deque<byte[]> pool = new ArrayDeque<>();
  private long lentBytes;
  private boolean isRunning;
  private boolean hasWarned;

  /** {@code warning} is logged with the first failure. */
  WriteQueue(Executor executor, String warning) {
    this.warning = warning;
    this.executor = executor;
  }

  /** Returns an array of at least {@code length} bytes, or null if that exceeds the limit. */
  synchronized byte @Nullable [] borrowBuffer(int length, long maxLentBytes) {
    if (lentBytes >= maxLentBytes) {
      return null;
    }
    byte[] buffer =
        length < MIN_POOLED_BYTES
            ? new byte[length]
            : pool.isEmpty() ? new byte[MAX_BUFFER_BYTES] : pool.pop();
    lentBytes += buffer.length + TASK_OVERHEAD_BYTES;
    return buffer;
  }

  synchronized void returnBuffer(byte[] buffer) {
    lentBytes -= buffer.length + TASK_OVERHEAD_BYTES;
    if (buffer.length == MAX_BUFFER_BYTES && pool.size() < MAX_POOLED_BUFFER_COUNT) {
      pool.push(buffer);
    }
  }

  /** A failure of {@code task} affects no other. */
  synchronized void submitTask(Task task) {
    tasks.add(task);
    if (!isRunning) {
      isRunning = true;
      executor.execute(this::runTasks);
    }
  }

  synchronized int countTasks() {
    return tasks.size();
  }

  private void runTasks() {
    for (Task task = takeTask(); task != null; task = takeTask()) {
      try {
        task.run();
      } catch (IOException e) {
        if (!hasWarned) {
          hasWarned = true;
          LOG.warn("{}: {}", warning, e.toString());
        }
      }
    }
  }

  private synchronized @Nullable Task takeTask() {
    isRunning = !tasks.isEmpty();
    return tasks.poll();
  }
}
