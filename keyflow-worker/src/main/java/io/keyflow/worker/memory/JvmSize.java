package io.keyflow.worker.memory;

import java.util.ArrayDeque;
import java.util.Collections;
import java.util.Queue;

/**
 * Separates the lasting size of the JVM from a temporary growth of its heap, and ends such a
 * growth. G1 shrinks the heap only in a marking cycle, which a mostly empty heap never starts.
 *
 * <p>Thread ownership: confined to one thread.
 */
final class JvmSize {
  static final int WINDOW_SAMPLE_COUNT = 60;

  private static final int SAMPLES_PER_COLLECTION = 10;
  private static final long MIN_GROWTH_BYTES = 192 << 20;

  private final Runnable garbageCollector;
  private final Queue<Long> recentSizes = new ArrayDeque<>();
  private int grownSampleCount;

  JvmSize(Runnable garbageCollector) {
    this.garbageCollector = garbageCollector;
  }

  /** Returns whether the latest sample was far above the lasting size. */
  boolean hasGrown() {
    return grownSampleCount > 0;
  }

  /** Returns the least size among the latest samples. */
  long recordSample(long jvmBytes) {
    recentSizes.add(Math.max(MemoryLimits.MIN_JVM_BYTES, jvmBytes));
    if (recentSizes.size() > WINDOW_SAMPLE_COUNT) {
      recentSizes.remove();
    }
    long lastingBytes = Collections.min(recentSizes);
    if (jvmBytes - lastingBytes < MIN_GROWTH_BYTES) {
      grownSampleCount = 0;
    } else if (grownSampleCount++ % SAMPLES_PER_COLLECTION == 0) {
      garbageCollector.run();
    }
    return lastingBytes;
  }
}
