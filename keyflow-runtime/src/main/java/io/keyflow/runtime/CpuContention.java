package io.keyflow.runtime;

/**
 * How much CPU time a process has been denied since the previous measurement.
 *
 * @param stealFraction the fraction of the machine's cores that its hypervisor withheld
 * @param coreWaitFraction the fraction of the time in which the process's runnable threads had no
 *     core, because of other threads or of a cgroup's quota
 * @param queryWaitFraction the greatest fraction of the elapsed time in which a query thread had
 *     work but no core
 */
public record CpuContention(
    double stealFraction, double coreWaitFraction, double queryWaitFraction) {
  public static final CpuContention NONE = new CpuContention(0, 0, 0);
}
