package io.keyflow.client.router;

/** Runs delayed tasks on the router's thread. */
@FunctionalInterface
public interface Timers {
  Cancellable schedule(long delayNanos, Runnable task);
}
