package io.keyflow.runtime.process;

/** A one-shot timer that busy threads keep postponing while one thread waits. Thread-safe. */
public interface WatchdogTimer extends AutoCloseable {
  /** On Linux, returns a timer whose waiting thread does not wake up for a postponed expiry. */
  static WatchdogTimer create() {
    return NativeFunctions.isLinux() ? new LinuxWatchdogTimer() : new PortableWatchdogTimer();
  }

  /** Replaces the expiry, also one that has passed unobserved. {@code delayNanos} is positive. */
  void setDelay(long delayNanos);

  /** Blocks until the timer has been set and has expired. */
  void awaitExpiry();

  /** No other call may run concurrently or follow. */
  @Override
  void close();
}
