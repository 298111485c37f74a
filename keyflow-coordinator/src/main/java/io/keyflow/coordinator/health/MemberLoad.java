package io.keyflow.coordinator.health;

import static java.util.stream.Collectors.toMap;

import io.keyflow.coordinator.membership.WorkerRates;
import io.keyflow.coordinator.membership.WorkerSession;
import io.keyflow.runtime.CpuContention;
import java.util.List;
import java.util.Map;

/**
 * What {@link StragglerDetector} needs of a member's latest statistics.
 *
 * @param nanosPerRecord elapsed time in the keyed tasks; 0 if they processed no record
 * @param cpuNanosPerRecord the process's CPU time per record that it read or processed
 * @param taskUtilization the fraction of the time in which the keyed tasks were processing records
 * @param machineUtilization the fraction of the member's processors that the members on its machine
 *     used
 */
record MemberLoad(
    long incarnation,
    double recordsPerSecond,
    double nanosPerRecord,
    double cpuNanosPerRecord,
    double taskUtilization,
    double machineUtilization,
    double lateHeartbeatsPerSecond,
    boolean hasHotKey,
    String machine,
    double queryStallFraction,
    CpuContention contention) {
  /** A key with this fraction of the records may explain the cost, which would move with it. */
  private static final double HOT_KEY_FRACTION = 0.3;

  static List<MemberLoad> measureMembers(List<WorkerSession> members) {
    Map<String, Double> busyCoresByMachine = sumBusyCores(members);
    return members.stream()
        .map(
            member ->
                measureMember(member, busyCoresByMachine.getOrDefault(member.getMachine(), 0.0)))
        .toList();
  }

  static Map<String, Double> sumBusyCores(List<WorkerSession> workers) {
    return workers.stream()
        .collect(
            toMap(
                WorkerSession::getMachine,
                worker -> worker.getRates().busyCoreCount(),
                Double::sum));
  }

  private static MemberLoad measureMember(WorkerSession member, double machineBusyCoreCount) {
    WorkerRates rates = member.getRates();
    double handledPerSecond = rates.recordsPerSecond() + rates.sourceRecordsPerSecond();
    return new MemberLoad(
        member.getIncarnation(),
        rates.recordsPerSecond(),
        rates.nanosPerRecord(),
        handledPerSecond > 0 ? 1e9 * rates.busyCoreCount() / handledPerSecond : 0,
        rates.busyTaskCount() / Math.max(1, member.getDescriptor().getKeyedTaskCount()),
        machineBusyCoreCount / Math.max(1, member.getStatistics().getProcessorCount()),
        rates.lateHeartbeatsPerSecond(),
        member.getStatistics().getHotKeysList().stream()
            .anyMatch(key -> key.getRecordFraction() >= HOT_KEY_FRACTION),
        member.getMachine(),
        rates.queryStallFraction(),
        new CpuContention(
            member.getStatistics().getStealFraction(),
            member.getStatistics().getCoreWaitFraction(),
            member.getStatistics().getQueryWaitFraction()));
  }
}
