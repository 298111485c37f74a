package io.keyflow.worker.lease;

/** Proves that a worker on this machine can never answer a query again. Does not block. */
@FunctionalInterface
public interface DeathDetector {
  /** Never has proof, so every lease runs until it is released or expires. */
  DeathDetector DISABLED = _ -> false;

  /** Returns false if the worker is alive, paused or unknown (L3). */
  boolean isProvablyDead(long incarnation);
}
