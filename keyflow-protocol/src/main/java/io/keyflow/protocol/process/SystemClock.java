package io.keyflow.protocol.process;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;

import io.keyflow.protocol.runtime.Clock;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;

/**
 * The operating system's clocks. Elapsed time does not come from {@link System#nanoTime}, which
 * stops while the machine is suspended and would extend a lease (invariant L5).
 */
public final class SystemClock implements Clock {
  private static final int LINUX_CLOCK_BOOTTIME = 7;
  private static final int MACOS_CLOCK_MONOTONIC = 6;
  private static final int CLOCK_ID =
      "Mac OS X".equals(System.getProperty("os.name"))
          ? MACOS_CLOCK_MONOTONIC
          : LINUX_CLOCK_BOOTTIME;

  @SuppressWarnings("restricted")
  private static final MethodHandle CLOCK_GETTIME =
      Linker.nativeLinker()
          .downcallHandle(
              Linker.nativeLinker().defaultLookup().findOrThrow("clock_gettime"),
              FunctionDescriptor.of(JAVA_INT, JAVA_INT, ADDRESS),
              Linker.Option.critical(true));

  @Override
  public long getElapsedNanos() {
    long[] timespec = new long[2];
    int result;
    try {
      result = (int) CLOCK_GETTIME.invokeExact(CLOCK_ID, MemorySegment.ofArray(timespec));
    } catch (Throwable e) {
      throw new IllegalStateException("Cannot call clock_gettime", e);
    }
    if (result != 0) {
      throw new IllegalStateException("clock_gettime failed for clock " + CLOCK_ID);
    }
    return timespec[0] * 1_000_000_000L + timespec[1];
  }

  @Override
  public long getWallMillis() {
    return System.currentTimeMillis();
  }
}
