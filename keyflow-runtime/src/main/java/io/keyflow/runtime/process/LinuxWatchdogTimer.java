package io.keyflow.runtime.process;

import static io.keyflow.runtime.process.NativeFunctions.executeCall;
import static io.keyflow.runtime.process.NativeFunctions.executeOrThrow;
import static io.keyflow.runtime.process.NativeFunctions.linkFunction;
import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;

/** A timer in the kernel. See timerfd_create(2). */
final class LinuxWatchdogTimer implements WatchdogTimer {
  private static final int CLOCK_MONOTONIC = 1;
  private static final int TFD_CLOEXEC = 0x80000;
  private static final long NANOS_PER_SECOND = 1_000_000_000;

  // The layout of struct itimerspec.
  private static final long SETTING_SIZE_BYTES = 32;
  private static final long SECONDS_OFFSET = 16;
  private static final long NANOS_OFFSET = 24;

  private static final MethodHandle CREATE =
      linkFunction("timerfd_create", JAVA_INT, JAVA_INT, JAVA_INT);
  private static final MethodHandle SET_TIME =
      linkFunction("timerfd_settime", JAVA_INT, JAVA_INT, JAVA_INT, ADDRESS, ADDRESS);
  private static final MethodHandle READ =
      linkFunction("read", JAVA_LONG, JAVA_INT, ADDRESS, JAVA_LONG);
  private static final MethodHandle CLOSE = linkFunction("close", JAVA_INT, JAVA_INT);

  private final MemorySegment setting = Arena.ofAuto().allocate(SETTING_SIZE_BYTES, Long.BYTES);
  private final MemorySegment expiryCount = Arena.ofAuto().allocate(JAVA_LONG);
  private final int descriptor =
      (int)
          executeOrThrow(
              "timerfd_create", () -> (int) CREATE.invokeExact(CLOCK_MONOTONIC, TFD_CLOEXEC));

  @Override
  public synchronized void setDelay(long delayNanos) {
    setting.set(JAVA_LONG, SECONDS_OFFSET, delayNanos / NANOS_PER_SECOND);
    setting.set(JAVA_LONG, NANOS_OFFSET, delayNanos % NANOS_PER_SECOND);
    var _ =
        executeOrThrow(
            "timerfd_settime",
            () -> (int) SET_TIME.invokeExact(descriptor, 0, setting, MemorySegment.NULL));
  }

  @Override
  public void awaitExpiry() {
    // The only possible error is EINTR, for which an early return is harmless.
    var _ =
        executeCall(() -> (long) READ.invokeExact(descriptor, expiryCount, expiryCount.byteSize()));
  }

  @Override
  public void close() {
    var _ = executeCall(() -> (int) CLOSE.invokeExact(descriptor));
  }
}
