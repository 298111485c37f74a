package io.keyflow.runtime.process;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;

import io.keyflow.runtime.SynchronizedClock;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;

/**
 * The operating system's clocks. Elapsed time does not come from {@link System#nanoTime}, which
 * stops while the machine is suspended and would extend a lease (invariant L5).
 */
public final class SystemClock extends SynchronizedClock {
  private static final int LINUX_CLOCK_BOOTTIME = 7;
  private static final int MACOS_CLOCK_MONOTONIC = 6;
  private static final int LINUX_CLOCK_THREAD_CPUTIME = 3;
  private static final int MACOS_CLOCK_THREAD_CPUTIME = 16;
  private static final int LINUX_CLOCK_PROCESS_CPUTIME = 2;
  private static final int MACOS_CLOCK_PROCESS_CPUTIME = 12;
  private static final boolean IS_MACOS = "Mac OS X".equals(System.getProperty("os.name"));

  @SuppressWarnings("restricted")
  private static final MethodHandle CLOCK_GETTIME =
      Linker.nativeLinker()
          .downcallHandle(
              Linker.nativeLinker().defaultLookup().findOrThrow("clock_gettime"),
              FunctionDescriptor.of(JAVA_INT, JAVA_INT, ADDRESS),
              Linker.Option.critical(true));

  @Override
  public long getElapsedNanos() {
    return readClock(IS_MACOS ? MACOS_CLOCK_MONOTONIC : LINUX_CLOCK_BOOTTIME);
  }

  @Override
  public long getThreadCpuNanos() {
    return readClock(IS_MACOS ? MACOS_CLOCK_THREAD_CPUTIME : LINUX_CLOCK_THREAD_CPUTIME);
  }

  @Override
  public long getProcessCpuNanos() {
    return readClock(IS_MACOS ? MACOS_CLOCK_PROCESS_CPUTIME : LINUX_CLOCK_PROCESS_CPUTIME);
  }

  private static long readClock(int clockId) {
    long[] timespec = new long[2];
    int result;
    try {
      result = (int) CLOCK_GETTIME.invokeExact(clockId, MemorySegment.ofArray(timespec));
    } catch (Throwable e) {
      throw new IllegalStateException("Cannot call clock_gettime", e);
    }
    if (result != 0) {
      throw new IllegalStateException("clock_gettime failed for clock " + clockId);
    }
    return timespec[0] * 1_000_000_000L + timespec[1];
  }

  @Override
  public long getWallMillis() {
    return System.currentTimeMillis();
  }
}
