package io.keyflow.coordinator.health;

import java.util.Collections;
import java.util.Comparator;
import java.util.List;

/**
 * The measure by which a machine's workers are most delayed in one sample.
 *
 * @param value a fraction between 0 and 1
 */
record MachineDelay(Measure measure, double value) {
  /** See journal/degraded-machines.md for the limits. */
  enum Measure {
    QUERY_STALL(0.01, "its queries wait over 100 ms for %d%% of the time"),
    LATE_WAKE_UPS(0.25, "%d%% of its wake-ups wait over 20 ms for a core"),
    QUERY_WAIT(0.4, "its query threads wait for a core for %d%% of the time"),
    STEAL(0.44, "its hypervisor withholds %d%% of its CPU time"),
    CORE_WAIT(0.3, "the job lags, and its threads wait for a core for %d%% of their time"),
    SLOW_WORKERS(0.51, "%d%% of its workers are slow");

    private final double limit;
    private final String descriptionFormat;

    Measure(double limit, String descriptionFormat) {
      this.limit = limit;
      this.descriptionFormat = descriptionFormat;
    }
  }

  private static final double HEARTBEAT_SAMPLES_PER_SECOND = 5;
  private static final double MIN_BOTTLENECK_UTILIZATION = 0.7;

  /** Workers that use more of their processors wait for each other, not for a neighbor. */
  static final double MAX_DENIED_MACHINE_UTILIZATION = 0.65;

  static MachineDelay measureDelay(
      MemberLoad machine, double slowWorkerFraction, boolean isCaughtUp) {
    boolean isDeniedCores =
        !isCaughtUp
            && machine.taskUtilization() >= MIN_BOTTLENECK_UTILIZATION
            && machine.machineUtilization() <= MAX_DENIED_MACHINE_UTILIZATION;
    return Collections.max(
        List.of(
            new MachineDelay(Measure.QUERY_STALL, machine.queryStallFraction()),
            new MachineDelay(
                Measure.LATE_WAKE_UPS,
                machine.lateHeartbeatsPerSecond() / HEARTBEAT_SAMPLES_PER_SECOND),
            new MachineDelay(Measure.QUERY_WAIT, machine.contention().queryWaitFraction()),
            new MachineDelay(Measure.STEAL, machine.contention().stealFraction()),
            new MachineDelay(
                Measure.CORE_WAIT, isDeniedCores ? machine.contention().coreWaitFraction() : 0),
            new MachineDelay(Measure.SLOW_WORKERS, slowWorkerFraction)),
        Comparator.comparingDouble(MachineDelay::getSeverity));
  }

  static boolean exceedsStealLimit(MemberLoad machine) {
    return machine.contention().stealFraction() > Measure.STEAL.limit;
  }

  /** Returns the value as a multiple of its limit. */
  double getSeverity() {
    return value / measure.limit;
  }

  String formatEvidence() {
    return measure.descriptionFormat.formatted(Math.round(100 * Math.min(1, value)));
  }
}
