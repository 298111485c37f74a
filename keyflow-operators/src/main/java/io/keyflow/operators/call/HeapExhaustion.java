package io.keyflow.operators.call;

import java.util.function.BooleanSupplier;

/**
 * Tells a call of the job's code that allocated too much from a heap that stays full. The first is
 * a failure of that call, because its input would otherwise stop every worker in turn. Only a
 * restart repairs the second.
 */
public final class HeapExhaustion {
  /** As for {@code -XX:+ExitOnOutOfMemoryError}. */
  private static final int EXIT_CODE = 3;

  private static final double MAX_LIVE_FRACTION = 0.8;

  private HeapExhaustion() {}

  /** Stops the process if the heap is still full after the call that threw {@code error}. */
  public static void haltIfPermanent(OutOfMemoryError error) {
    if (exceedsLiveBytes((long) (MAX_LIVE_FRACTION * Runtime.getRuntime().maxMemory()))) {
      haltProcess(error);
    }
  }

  /** Returns a check of whether the live objects have taken over half of the heap that is free. */
  public static BooleanSupplier createGrowthCheck() {
    long maxBytes = Runtime.getRuntime().maxMemory();
    // The used bytes include garbage, which must not move the limit to a full heap.
    long limitBytes = Math.min((getUsedBytes() + maxBytes) / 2, maxBytes * 3 / 4);
    return () -> exceedsLiveBytes(limitBytes);
  }

  /** Stops the process. Printing the cause may fail for lack of memory. */
  public static void haltProcess(OutOfMemoryError error) {
    try {
      System.err.println("Stopping the process, because its heap is exhausted: " + error);
      System.err.close(); // A node writes this stream in the background.

    } finally {
      Runtime.getRuntime().halt(EXIT_CODE);
    }
  }

  private static boolean exceedsLiveBytes(long limitBytes) {
    if (getUsedBytes() <= limitBytes) {
      return false;
    }
    System.gc(); // Garbage counts as used until a collection.
    return getUsedBytes() > limitBytes;
  }

  private static long getUsedBytes() {
    Runtime runtime = Runtime.getRuntime();
    return runtime.totalMemory() - runtime.freeMemory();
  }
}
