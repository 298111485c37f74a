package io.keyflow.runtime.process;

import java.util.concurrent.TimeUnit;

/** Waits on a monitor, so the waiting thread wakes up at each change of the expiry. */
final class PortableWatchdogTimer implements WatchdogTimer {
  private boolean isSet;
  private long expiryNanos;

  @Override
  public synchronized void setDelay(long delayNanos) {
    isSet = true;
    expiryNanos = System.nanoTime() + delayNanos;
    notifyAll();
  }

  @Override
  public synchronized void awaitExpiry() {
    try {
      while (!isSet || System.nanoTime() - expiryNanos < 0) {
        TimeUnit.NANOSECONDS.timedWait(
            this, isSet ? expiryNanos - System.nanoTime() : Long.MAX_VALUE);
      }
      isSet = false;
    } catch (InterruptedException e) {
      throw new IllegalStateException("A watchdog thread must not be interrupted", e);
    }
  }

  @Override
  public void close() {}
}
