package io.keyflow.bench.cluster;

import io.keyflow.bench.load.LoadClock;
import java.time.Duration;
import java.util.List;

/** The CPU time (user and kernel) and resident memory of some processes, summed, at one instant. */
public record ResourceUsage(long timeMillis, long cpuMillis, long residentBytes) {
  public static ResourceUsage measureProcesses(List<ProcessHandle> processes) {
    return new ResourceUsage(
        LoadClock.getMillis(),
        processes.stream()
            .flatMap(process -> process.info().totalCpuDuration().stream())
            .mapToLong(Duration::toMillis)
            .sum(),
        processes.stream()
            .flatMap(process -> ProcessStatus.readField(process, "VmRSS").stream())
            .mapToLong(text -> 1024 * Long.parseLong(text.replace(" kB", "")))
            .sum());
  }

  /** Returns the mean number of busy cores since {@code earlier}. */
  public double getBusyCoresSince(ResourceUsage earlier) {
    return Math.round(1e3 * (cpuMillis - earlier.cpuMillis) / (timeMillis - earlier.timeMillis))
        / 1e3;
  }
}
