package io.keyflow.runtime.process;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongSupplier;

/**
 * Counts how often the calling thread has blocked: its voluntary context switches in getrusage(2).
 * Preemption and stolen time do not count. Confined to one thread.
 */
public final class ThreadWaitCounter implements LongSupplier {
  private static final int RUSAGE_THREAD = 1;

  // The layout of struct rusage.
  private static final long USAGE_SIZE_BYTES = 144;
  private static final long VOLUNTARY_SWITCH_COUNT_OFFSET = 128;

  /** A class of its own, so that only Linux links the function. */
  private static final class Library {
    static final MethodHandle GET_USAGE =
        NativeFunctions.linkFunction("getrusage", JAVA_INT, JAVA_INT, ADDRESS);
  }

  private final MemorySegment usage = Arena.ofAuto().allocate(USAGE_SIZE_BYTES, Long.BYTES);

  private ThreadWaitCounter() {}

  /** On another system than Linux, each call returns a higher count than the previous one. */
  public static LongSupplier create() {
    return NativeFunctions.isLinux() ? new ThreadWaitCounter() : new AtomicLong()::incrementAndGet;
  }

  @Override
  public long getAsLong() {
    var _ =
        NativeFunctions.executeOrThrow(
            "getrusage", () -> (int) Library.GET_USAGE.invokeExact(RUSAGE_THREAD, usage));
    return usage.get(JAVA_LONG, VOLUNTARY_SWITCH_COUNT_OFFSET);
  }
}
