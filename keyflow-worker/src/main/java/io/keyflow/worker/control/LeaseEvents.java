package io.keyflow.worker.control;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.keyflow.runtime.NodeEnvironment;
import java.util.Map;

/**
 * Records the first lease of each attempt and every lapse, at the moment when the lease is held.
 *
 * <p>Thread ownership: the liveness thread, except for {@link #publishProgress}.
 */
final class LeaseEvents {
  private record Ownership(long attempt, long checkpointId, int keyGroupCount) {}

  private final NodeEnvironment environment;
  private final Runnable acquisitionListener;
  private volatile Ownership ownership = new Ownership(0, 0, 0);
  private long leasedAttempt;
  private long heldUntilNanos;

  /** {@code acquisitionListener} runs when the worker has a lease after a time without one. */
  LeaseEvents(NodeEnvironment environment, Runnable acquisitionListener) {
    this.acquisitionListener = acquisitionListener;
    this.environment = environment;
  }

  /** Call it on the control thread. */
  void publishProgress(AttemptProgress progress) {
    ownership =
        new Ownership(
            progress.attempt.value(),
            progress.restoreCheckpointId.value(),
            progress.ownedKeyGroups.cardinality());
  }

  /** Records that the lease of {@code attempt} is held from now until {@code deadlineNanos}. */
  void recordLease(long attempt, long deadlineNanos) {
    Ownership current = ownership;
    long lapseNanos = environment.getClock().getElapsedNanos() - heldUntilNanos;
    heldUntilNanos = deadlineNanos;
    if (attempt != current.attempt()) {
      return;
    }
    if (attempt != leasedAttempt || lapseNanos >= 0) {
      acquisitionListener.run();
    }
    if (attempt != leasedAttempt) {
      leasedAttempt = attempt;
      environment
          .getEventLog()
          .recordEvent(
              "lease_acquired",
              Map.of(
                  "attempt",
                  attempt,
                  "checkpoint_id",
                  current.checkpointId(),
                  "key_group_count",
                  current.keyGroupCount()));
    } else if (lapseNanos >= 0 && current.keyGroupCount() > 0) {
      environment
          .getEventLog()
          .recordEvent(
              "lease_lapsed",
              Map.of("attempt", attempt, "duration_ms", NANOSECONDS.toMillis(lapseNanos)));
    }
  }
}
