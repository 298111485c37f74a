package io.keyflow.bench.chaos;

import java.time.Duration;
import java.util.List;
import java.util.Optional;

/**
 * Which keys a fault may make unavailable, and for how long. docs/guarantees.md states these
 * limits, and {@code keyflow chaos} and the simulation enforce them. A key is unavailable from the
 * first query that gets no answer until its next answer.
 */
public enum AvailabilityLimit {
  /** The second covers a retry, a redirect and the scheduling of processes. */
  NO_KEY("None; no key waits for over %d s", Duration.ofSeconds(1)),
  /** The duration applies to all other keys. */
  FAULTY_KEY(
      "That key, until the cause is removed; no other waits for over %d s", Duration.ofSeconds(1)),
  /** Like {@link #NO_KEY}, in an attempt that changes the job. */
  DEPLOYMENT("None; no key waits for over %d s", Duration.ofSeconds(1)),
  /** The detection of a lost machine or an ended process, a lease and a restore. */
  QUICK_RECOVERY("All, for %d s at a time", Duration.ofSeconds(2)),
  ONE_RECOVERY("All, for %d s at a time", Duration.ofSeconds(5)),
  /** A fallback waits for the input of the checkpoint that it has lost (R2). */
  UNTIL_INPUT_RETURNS("All, until %d s after the input has returned", Duration.ofSeconds(5)),
  /** The duration covers the start of every process, an election and a restore. */
  UNTIL_REPAIRED("All, until %d s after the fault has ended", Duration.ofSeconds(30));

  private final String descriptionFormat;
  private final Duration duration;

  AvailabilityLimit(String descriptionFormat, Duration duration) {
    this.descriptionFormat = descriptionFormat;
    this.duration = duration;
  }

  /** Returns the limit of faults that overlap, in the order of their injection. */
  static AvailabilityLimit combineLimits(List<ChaosFault> faults) {
    if (!faults.subList(0, faults.size() - 1).stream().allMatch(ChaosFault::permitsRecovery)) {
      return UNTIL_REPAIRED;
    }
    AvailabilityLimit limit =
        faults.stream().map(ChaosFault::getLimit).max(Enum::compareTo).orElseThrow();
    // The first fault can delay the replay, for which a recovery waits one second (R2).
    return (limit == QUICK_RECOVERY || limit == DEPLOYMENT) && faults.size() > 1
        ? ONE_RECOVERY
        : limit;
  }

  /**
   * Returns by how much a key that was unavailable from {@code startMillis} to {@code endMillis}
   * exceeded this limit. The result is not positive if it did not.
   */
  public long computeExcessMillis(long startMillis, long endMillis, long faultEndMillis) {
    long limitStartMillis =
        this == UNTIL_REPAIRED || this == UNTIL_INPUT_RETURNS
            ? Math.max(startMillis, faultEndMillis)
            : startMillis;
    return endMillis - limitStartMillis - duration.toMillis();
  }

  /** Returns the limit of {@code faults} if the job has returned to its durable checkpoint. */
  static AvailabilityLimit combineFallbackLimits(List<ChaosFault> faults, boolean hasBackups) {
    AvailabilityLimit limit = combineLimits(faults);
    boolean mayNeedFallback =
        !hasBackups || faults.stream().anyMatch(ChaosFault::canDestroyBothCopies);
    return limit == ONE_RECOVERY
            && mayNeedFallback
            && faults.stream().anyMatch(ChaosFault::blocksInput)
        ? UNTIL_INPUT_RETURNS
        : limit;
  }

  /** Describes the violation if a fault that needs no recovery has changed the attempt. */
  Optional<String> findNeedlessRollback(long initialAttempt, long finalAttempt) {
    return (this == NO_KEY || this == FAULTY_KEY) && finalAttempt != initialAttempt
        ? Optional.of(
            "The job rolled back needlessly, from attempt %d to %d."
                .formatted(initialAttempt, finalAttempt))
        : Optional.empty();
  }

  /** Returns the text of the column "Refused keys" in docs/guarantees.md. */
  public String getDescription() {
    return descriptionFormat.formatted(duration.toSeconds());
  }
}
