package io.keyflow.coordinator.health;

import io.keyflow.runtime.config.RecoveryConfig;
import java.time.Duration;
import java.util.List;

/**
 * Decides how long the leader waits before it evicts a member (L6, L7, S3, S4). Every method is a
 * pure function. docs/failure-detection.md has the same rows, with their default values.
 */
public record EvictionTable(RecoveryConfig config) {
  /** What the leader knows about a silent member. */
  public enum Evidence {
    ENDED,
    /** Its machine accepts probes. */
    PAUSED,
    /** It is paused, and a shortage of CPU time explains that, so it usually returns. */
    STARVED,
    UNANSWERED
  }

  /** From where an attempt without the suspects would restore their key groups. */
  public enum Replacement {
    BACKUPS,
    STORE,
    /** From the store, but the store or a source has failed, so that all keys would be refused. */
    NONE
  }

  /**
   * A silent member.
   *
   * @param isConfirmed a majority of the coordinators finds it silent
   * @param hasTimedOut its machine's probe timeout or eviction timeout has passed (L12)
   */
  public record Suspect(
      Evidence evidence, boolean isConfirmed, boolean hasTimedOut, Duration silence) {
    boolean isPaused() {
      return evidence == Evidence.PAUSED || evidence == Evidence.STARVED;
    }
  }

  /**
   * The state of the cluster.
   *
   * @param hasLostMajority most members of the last minute have left, and were not replaced
   * @param sinceMajoritySilence zero while most members are silent
   * @param sinceWideFault zero while many members are paused, or most are unreachable
   */
  public record Situation(
      boolean isJobStarting,
      boolean hasBackups,
      Replacement replacement,
      boolean hasLostMajority,
      Duration sinceMajoritySilence,
      Duration sinceWideFault) {}

  /**
   * Returns the time until an attempt starts without all {@code suspects}, if nothing changes. It
   * starts when the first one is due and no veto remains, so a lost machine costs one attempt.
   */
  public Duration computeEvictionDelay(List<Suspect> suspects, Situation situation) {
    boolean wouldDiscardCopies =
        situation.hasBackups() && situation.replacement() != Replacement.BACKUPS;
    boolean areCopiesPaused =
        wouldDiscardCopies && suspects.size() > 1 && suspects.stream().allMatch(Suspect::isPaused);
    Duration longestSilence =
        suspects.stream().map(Suspect::silence).reduce(Duration.ZERO, EvictionTable::max);
    Duration dueDelay = config.majorityEvictionTimeout();
    Duration vetoDelay = Duration.ZERO;
    for (Suspect suspect : suspects) {
      Duration delay = computeDueDelay(suspect, situation, areCopiesPaused);
      dueDelay = min(dueDelay, delay);
      if (!suspect.isConfirmed() || situation.sinceMajoritySilence().isZero()) {
        // The fault may be the leader's or the network's.
        vetoDelay = max(vetoDelay, delay);
      } else if (wouldDiscardCopies
          && suspect.evidence() != Evidence.ENDED
          && !suspect.hasTimedOut()) {
        // A short silence must not turn another member's loss into a fallback.
        vetoDelay = max(vetoDelay, getPauseTimeout(Replacement.STORE).minus(longestSilence));
      }
    }
    return max(dueDelay, vetoDelay);
  }

  /** The first row that matches decides. */
  private Duration computeDueDelay(Suspect suspect, Situation situation, boolean areCopiesPaused) {
    Duration silence = suspect.silence();
    Duration sinceMajoritySilence = situation.sinceMajoritySilence();
    boolean isMajoritySilent = sinceMajoritySilence.isZero();
    Duration longestDelay = config.majorityEvictionTimeout().minus(silence);
    if (suspect.evidence() == Evidence.ENDED) {
      return Duration.ZERO;
    }
    if (!suspect.isConfirmed() || !suspect.hasTimedOut()) {
      return longestDelay;
    }
    if (situation.isJobStarting() && !isMajoritySilent) {
      // Cold JVMs stall each other, and evicting some only adds to the others' load.
      return config.majorityEvictionTimeout().minus(min(silence, sinceMajoritySilence));
    }
    if (suspect.evidence() == Evidence.STARVED
        || (suspect.isPaused() && (areCopiesPaused || isMajoritySilent))) {
      Duration timeout =
          getPauseTimeout(situation.hasLostMajority() ? Replacement.NONE : situation.replacement());
      return min(longestDelay, timeout.minus(min(silence, situation.sinceWideFault())));
    }
    // After a network fault, the members return one by one.
    return isMajoritySilent ? longestDelay : config.evictionTimeout().minus(sinceMajoritySilence);
  }

  /** Leaves the time for the recovery, so that keys are refused for one unhealthy timeout. */
  public Duration getPauseTimeout(Replacement replacement) {
    return switch (replacement) {
      case BACKUPS -> config.unhealthyTimeout().multipliedBy(90).dividedBy(100);
      case STORE -> config.unhealthyTimeout().multipliedBy(64).dividedBy(100);
      case NONE -> config.majorityEvictionTimeout();
    };
  }

  /**
   * Returns how long a member that heartbeats may have a fault. For a slow one, that is the time
   * for its handoff, which counts only if the job lags.
   *
   * @param isStarved its machine also misses pings and grants, and should be drained instead
   */
  public Duration getFaultTimeout(WorkerFault.Kind kind, boolean isStarved, boolean needsStore) {
    Duration timeout = config.unhealthyTimeout();
    Duration extension = isStarved ? config.majorityEvictionTimeout() : Duration.ZERO;
    return switch (kind) {
      case HUNG -> timeout;
      // These two refuse queries meanwhile.
      case BLOCKED_IN_WRITE -> timeout.dividedBy(2);
      case NO_LEASE -> timeout.multipliedBy(2).dividedBy(5).plus(extension);
      case UNREACHABLE, STORE_ACCESS -> timeout.plus(extension);
      case SLOW -> timeout.multipliedBy(needsStore ? 15 : 3);
      case DEGRADED_MACHINE -> timeout.multipliedBy(needsStore ? 60 : 12);
    };
  }

  private static Duration min(Duration first, Duration second) {
    return first.compareTo(second) <= 0 ? first : second;
  }

  private static Duration max(Duration first, Duration second) {
    return first.compareTo(second) >= 0 ? first : second;
  }
}
