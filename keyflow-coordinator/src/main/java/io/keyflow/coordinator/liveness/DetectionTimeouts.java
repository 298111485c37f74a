package io.keyflow.coordinator.liveness;

import io.keyflow.runtime.GapHistory;
import io.keyflow.runtime.config.RecoveryConfig;
import java.time.Duration;

/**
 * The timeouts of one machine: the configured ones, lengthened after gaps of that machine that came
 * near them (L12). See journal/failure-detection.md. Confined to the control thread.
 */
final class DetectionTimeouts {
  /** Two heartbeats must be missing, by half an interval, before a probe is sent. */
  private static final double PROBE_DELAY_RENEWAL_INTERVALS = 2.5;

  /** By default a probe is sent every 25 ms, which is also the resolution of a machine's gaps. */
  private static final double PROBES_PER_TIMEOUT = 8.6;

  /** A timeout is at least this multiple of the gaps that it should outlast. */
  private static final double GAP_MARGIN = 1.5;

  /** One long gap is an accident, but this many show an unreliable network or an overload. */
  private static final int REPEATED_INCIDENT_COUNT = 3;

  /** Bounds the effect of a single gap of a machine, and of all pauses. */
  private static final int MAX_GROWTH_FACTOR = 2;

  private final RecoveryConfig config;
  private final long probeDelayNanos;
  private final GapHistory machineGaps = new GapHistory(Duration.ofMinutes(10));
  private final GapHistory processGaps = new GapHistory(Duration.ofMinutes(1));

  private long probeTimeoutNanos;
  private long evictionTimeoutNanos;

  DetectionTimeouts(RecoveryConfig config, Duration renewalInterval) {
    this.config = config;
    this.probeDelayNanos = (long) (renewalInterval.toNanos() * PROBE_DELAY_RENEWAL_INTERVALS);
    this.probeTimeoutNanos = config.probeTimeout().toNanos();
    this.evictionTimeoutNanos = config.evictionTimeout().toNanos();
  }

  /** Returns the silence after which the worker's machine is probed. */
  long getProbeDelayNanos() {
    return probeDelayNanos;
  }

  long getProbeIntervalNanos() {
    return Math.round((double) probeTimeoutNanos / PROBES_PER_TIMEOUT);
  }

  long getProbeTimeoutNanos() {
    return probeTimeoutNanos;
  }

  long getMachineLossTimeoutNanos() {
    return probeDelayNanos + probeTimeoutNanos;
  }

  long getSuspicionTimeoutNanos() {
    return config.suspicionTimeout().toNanos();
  }

  /** Returns the shortest silence above {@code silenceNanos} that has an effect, or else 0. */
  long findNextTimeoutNanos(long silenceNanos) {
    long suspicionNanos = getSuspicionTimeoutNanos();
    long nextNanos = silenceNanos < suspicionNanos ? suspicionNanos : evictionTimeoutNanos;
    nextNanos = silenceNanos < probeDelayNanos ? Math.min(nextNanos, probeDelayNanos) : nextNanos;
    return silenceNanos < nextNanos ? nextNanos : 0;
  }

  long getControlStallTimeoutMillis() {
    return config.unhealthyTimeout().toMillis();
  }

  long getEvictionTimeoutNanos() {
    return evictionTimeoutNanos;
  }

  /**
   * Records that a machine left probes unanswered for {@code unansweredNanos}, and then returned. A
   * longer gap than the eviction timeout is an outage, which no timeout should outlast.
   */
  void recordMachineGap(long nowNanos, long unansweredNanos) {
    long gapNanos = probeDelayNanos + unansweredNanos;
    if (unansweredNanos > 0 && gapNanos < config.evictionTimeout().toNanos()) {
      machineGaps.recordGap(nowNanos, gapNanos);
    }
  }

  /** Records that a worker whose machine answered was silent for {@code gapNanos}. */
  void recordProcessGap(long nowNanos, long gapNanos) {
    if (gapNanos * GAP_MARGIN > config.evictionTimeout().toNanos()
        && gapNanos < getMaxEvictionTimeoutNanos()) {
      processGaps.recordGap(nowNanos, gapNanos);
    }
  }

  void updateTimeouts(long nowNanos) {
    double baseNanos = (double) (probeDelayNanos + config.probeTimeout().toNanos());
    double lossTimeoutNanos =
        Math.max(
            Math.clamp(
                machineGaps.findGapNanos(nowNanos, 1) * GAP_MARGIN,
                baseNanos,
                MAX_GROWTH_FACTOR * baseNanos),
            machineGaps.findGapNanos(nowNanos, REPEATED_INCIDENT_COUNT) * GAP_MARGIN);
    probeTimeoutNanos = (long) lossTimeoutNanos - probeDelayNanos;
    evictionTimeoutNanos =
        Math.clamp(
            (long) (processGaps.findGapNanos(nowNanos, REPEATED_INCIDENT_COUNT) * GAP_MARGIN),
            config.evictionTimeout().toNanos(),
            getMaxEvictionTimeoutNanos());
  }

  private long getMaxEvictionTimeoutNanos() {
    return MAX_GROWTH_FACTOR * config.evictionTimeout().toNanos();
  }
}
