package io.keyflow.coordinator.balance;

import static java.util.stream.Collectors.toSet;

import io.keyflow.coordinator.membership.WorkerRates;
import io.keyflow.coordinator.membership.WorkerSession;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;

/**
 * The workers for which an imbalance would soon mean lag, late queries or paused input. Only they
 * justify a rebalancing (S3).
 *
 * @param cpu the incarnations that are short of CPU time
 * @param memory the incarnations that are short of memory
 */
record Shortages(Set<Long> cpu, Set<Long> memory) {
  /** Above this utilization of a resource, a worker could not take twice its load or state. */
  private static final double MAX_UTILIZATION = 0.5;

  private static final double MAX_BACKLOG_SECONDS = 1;

  static Shortages findShortages(List<WorkerSession> members) {
    return new Shortages(
        selectIncarnations(members, Shortages::isShortOfCpu),
        selectIncarnations(members, Shortages::isShortOfMemory));
  }

  private static boolean isShortOfCpu(WorkerSession member) {
    WorkerRates rates = member.getRates();
    return rates.busyTaskCount() > MAX_UTILIZATION * member.getDescriptor().getKeyedTaskCount()
        || rates.busyCoreCount() > MAX_UTILIZATION * member.getStatistics().getProcessorCount()
        || member.getStatistics().getSourceLagRecords()
            > MAX_BACKLOG_SECONDS * rates.sourceRecordsPerSecond();
  }

  private static boolean isShortOfMemory(WorkerSession member) {
    long capacityBytes = member.getStateCapacityBytes();
    return capacityBytes > 0
        && member.getStatistics().getStateBytes() > MAX_UTILIZATION * capacityBytes;
  }

  private static Set<Long> selectIncarnations(
      List<WorkerSession> members, Predicate<WorkerSession> condition) {
    return members.stream().filter(condition).map(WorkerSession::getIncarnation).collect(toSet());
  }
}
