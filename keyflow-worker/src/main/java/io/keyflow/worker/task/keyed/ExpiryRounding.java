package io.keyflow.worker.task.keyed;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.keyflow.worker.shuffle.Barrier;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import org.jspecify.annotations.Nullable;

/**
 * Makes all keys that were last written between two unsaved barriers expire at the same barrier. A
 * fallback knows only the barriers around a write, and must repeat each expiry (R2). This concerns
 * only a TTL that is shorter than the time since the durable checkpoint.
 *
 * <p>Thread ownership: the keyed task's thread.
 */
final class ExpiryRounding {
  /** Tasks that take their snapshots within this time of a barrier's job time round alike. */
  private static final long SNAPSHOT_DELAY_MILLIS = 50;

  private static final long MAX_EXPIRY_DELAY_MILLIS = 1000;
  private static final int MAX_SNAPSHOT_COUNT = 1024;

  private record Snapshot(long checkpointId, long jobMillis) {}

  private final Deque<Snapshot> snapshots = new ArrayDeque<>();
  private final @Nullable Duration timeToLive;
  private boolean wasLastBarrierUploaded;

  ExpiryRounding(@Nullable Duration timeToLive) {
    this.timeToLive = timeToLive;
  }

  /** Records the task's snapshot at {@code jobMillis}, and returns a job time that is no less. */
  long addSnapshot(Barrier barrier, long jobMillis) {
    long roundedMillis =
        barrier.jobTimeMillis() == Barrier.NO_INPUT
            ? jobMillis
            : Math.max(jobMillis, barrier.jobTimeMillis() + SNAPSHOT_DELAY_MILLIS);
    if (barrier.isUploaded()) {
      // Without replicated checkpoints, a recovery loses none.
      long minId = wasLastBarrierUploaded ? Long.MAX_VALUE : barrier.baseCheckpointId().value();
      snapshots.removeIf(snapshot -> snapshot.checkpointId() < minId);
    }
    wasLastBarrierUploaded = barrier.isUploaded();
    if (snapshots.size() == MAX_SNAPSHOT_COUNT) {
      snapshots.removeFirst();
    }
    snapshots.add(new Snapshot(barrier.checkpointId().value(), roundedMillis));
    return roundedMillis;
  }

  /** Returns the job time of a write at {@code jobMillis}, which follows the latest snapshot's. */
  long selectWriteMillis(long jobMillis) {
    return timeToLive == null || snapshots.isEmpty()
        ? jobMillis
        : Math.max(jobMillis, snapshots.getLast().jobMillis() + 1);
  }

  /** Returns the source time to apply instead of {@code sourceMillis}, which is no greater. */
  long roundSourceTime(long sourceMillis) {
    if (timeToLive == null || sourceMillis < MILLISECONDS.convert(timeToLive)) {
      return sourceMillis;
    }
    long expiredMillis = sourceMillis - MILLISECONDS.convert(timeToLive);
    long roundedMillis = expiredMillis;
    for (Snapshot snapshot : snapshots) {
      if (snapshot.jobMillis() <= expiredMillis
          && snapshot.jobMillis() >= expiredMillis - MAX_EXPIRY_DELAY_MILLIS) {
        roundedMillis = snapshot.jobMillis();
      }
    }
    return sourceMillis - (expiredMillis - roundedMillis);
  }
}
