package io.keyflow.runtime.config;

import static io.keyflow.runtime.config.ConfigException.checkSetting;

import java.time.Duration;
import java.util.Optional;

/** The {@code lease} section. */
public record LeaseConfig(
    @Setting(
            defaultValue = "350ms",
            description =
                "How long a worker may answer queries after it requests a lease. Recovery from a silent failure waits for it. After repeated stalls, a worker's lease grows to at most 1 s.")
        Duration timeout,
    @Setting(defaultValue = "50ms", description = "Time between a worker's heartbeats.")
        Duration renewalInterval,
    @Setting(
            description =
                "The most by which two machines' clocks diverge during `lease.timeout`. By default, 5% of it.")
        Optional<Duration> maxClockDrift,
    // Saves the round trip of RESP and HTTP queries. It is off because a paused virtual machine
    // would answer after its replacement; turn it on for physical machines. See
    // journal/lease-witness.md.
    @Setting(
            defaultValue = "false",
            description =
                "Answers queries without a [witness](leases.md#witnesses), which saves RESP and HTTP clients a round trip between nodes. Safe only on a machine that no hypervisor pauses or migrates.")
        boolean trustLocalClock) {
  /** Below the timeout for a paused process, whose eviction then never waits for its lease. */
  public static final Duration MAX_LENGTHENED_DURATION = Duration.ofSeconds(1);

  private static final double GAP_MARGIN = 1.5;
  private static final double DEFAULT_DRIFT_RATIO = 0.05;
  private static final Duration MIN_CONTACT_TIMEOUT = Duration.ofSeconds(2);

  public LeaseConfig {
    checkSetting(
        renewalInterval.isPositive() && renewalInterval.multipliedBy(2).compareTo(timeout) <= 0,
        "lease.renewal-interval",
        renewalInterval,
        "a positive duration of at most half of lease.timeout, " + timeout);
    maxClockDrift.ifPresent(
        drift ->
            checkSetting(
                drift.isPositive(), "lease.max-clock-drift", drift, "a positive duration"));
  }

  /** Returns the duration of a lease that should outlast renewal gaps of {@code gapNanos}. */
  public long selectDurationNanos(long gapNanos) {
    return Math.max(
        timeout.toNanos(),
        Math.min((long) (gapNanos * GAP_MARGIN), MAX_LENGTHENED_DURATION.toNanos()));
  }

  /** Returns how long one clock can run until every other has advanced by {@code duration}. */
  public Duration addDriftMargin(Duration duration) {
    double driftRatio =
        maxClockDrift
            .map(drift -> (double) drift.toNanos() / timeout.toNanos())
            .orElse(DEFAULT_DRIFT_RATIO);
    return duration.plusNanos((long) Math.ceil(duration.toNanos() * driftRatio));
  }

  /**
   * Returns the silence after which a node considers a coordinator or the leader unreachable. It
   * outlasts a failover.
   */
  public Duration getContactTimeout() {
    return timeout.compareTo(MIN_CONTACT_TIMEOUT) > 0 ? timeout : MIN_CONTACT_TIMEOUT;
  }
}
