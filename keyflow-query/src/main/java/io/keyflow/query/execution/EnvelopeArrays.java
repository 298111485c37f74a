package io.keyflow.query.execution;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Iterator;
import java.util.concurrent.TimeUnit;

/**
 * Reuses the arrays of large replies while such reads continue. The collector reclaims arrays of
 * that size late, so allocating one per read would grow the heap to its maximum. Thread-safe.
 */
final class EnvelopeArrays {
  /** How long the buffers of large reads are kept without a use. */
  static final long RETENTION_NANOS = TimeUnit.SECONDS.toNanos(1);

  private static final int MIN_REUSED_BYTES = ReadLimits.MAX_MEDIUM_READ_BYTES;

  /** A new array is larger by this fraction, so that it also fits a value that has grown. */
  private static final int SLACK_DIVISOR = 16;

  private final long maxFreeBytes;
  private final Deque<byte[]> freeArrays = new ArrayDeque<>();
  private long lastReleaseNanos;

  /** The free arrays, other than the latest, have at most {@code maxFreeBytes}. */
  EnvelopeArrays(long maxFreeBytes) {
    this.maxFreeBytes = maxFreeBytes;
  }

  /** Returns an array of at least {@code length} bytes, and at most twice that. */
  byte[] acquireArray(int length) {
    if (length < MIN_REUSED_BYTES) {
      return new byte[length];
    }
    synchronized (this) {
      for (Iterator<byte[]> arrays = freeArrays.iterator(); arrays.hasNext(); ) {
        byte[] array = arrays.next();
        if (array.length >= length && array.length / 2 <= length) {
          arrays.remove();
          return array;
        }
      }
    }
    return new byte[length + length / SLACK_DIVISOR];
  }

  synchronized void releaseArray(byte[] array) {
    if (array.length >= MIN_REUSED_BYTES) {
      while (freeArrays.stream().mapToLong(free -> free.length).sum() > maxFreeBytes) {
        freeArrays.removeLast();
      }
      freeArrays.addFirst(array);
      lastReleaseNanos = System.nanoTime();
    }
  }

  synchronized boolean hasFreeArrays() {
    return !freeArrays.isEmpty();
  }

  synchronized void dropIdleArrays(long nowNanos) {
    if (nowNanos - lastReleaseNanos > RETENTION_NANOS) {
      freeArrays.clear();
    }
  }
}
