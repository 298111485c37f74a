package io.keyflow.coordinator.health;

import io.keyflow.coordinator.membership.WorkerSession;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * Finds the member that is busy and much slower per record than the median. Overload of the whole
 * cluster and uneven traffic do not change that ratio. Confined to the control thread.
 */
final class StragglerDetector {
  private static final double MIN_SLOWDOWN = 4;

  /** A mostly idle worker has high per-record overhead but delays nobody. */
  private static final double MIN_UTILIZATION = 0.3;

  /** A key with this fraction of the records may explain the cost, which would move with it. */
  private static final double HOT_KEY_FRACTION = 0.3;

  /** A measurement is noisy, so a single normal sample does not end a slow period. */
  private static final Duration MAX_GAP = Duration.ofMillis(1500);

  private record SlowPeriod(long startNanos, long endNanos) {}

  private final Map<WorkerSession, SlowPeriod> slowPeriods = new LinkedHashMap<>();

  /** Returns the currently slow member that has been slow for the longest time. */
  Optional<Symptom> findSymptom(List<WorkerSession> members, long nowNanos) {
    slowPeriods.values().removeIf(period -> nowNanos - period.endNanos() > MAX_GAP.toNanos());
    List<WorkerSession> busyMembers =
        members.stream().filter(StragglerDetector::isBusyWithoutHotKey).toList();
    if (busyMembers.isEmpty()) {
      return Optional.empty();
    }
    double[] costs =
        members.stream()
            .mapToDouble(member -> member.getRates().nanosPerRecord())
            .filter(cost -> cost > 0)
            .sorted()
            .toArray();
    double medianCost = costs[(costs.length - 1) / 2];
    List<Symptom> symptoms = new ArrayList<>();
    for (WorkerSession member : busyMembers) {
      double cost = member.getRates().nanosPerRecord();
      if (cost >= MIN_SLOWDOWN * medianCost) {
        SlowPeriod previous = slowPeriods.get(member);
        long startNanos = previous == null ? nowNanos : previous.startNanos();
        slowPeriods.put(member, new SlowPeriod(startNanos, nowNanos));
        symptoms.add(
            new Symptom(
                member,
                Symptom.Kind.SLOW,
                "is slow: %d ns per record, against a median of %d ns"
                    .formatted(Math.round(cost), Math.round(medianCost)),
                startNanos));
      }
    }
    return symptoms.stream().min(Comparator.comparingLong(Symptom::sinceNanos));
  }

  private static boolean isBusyWithoutHotKey(WorkerSession member) {
    return member.getRates().nanosPerRecord() > 0
        && member.getRates().busyTaskCount()
            >= MIN_UTILIZATION * member.getDescriptor().getKeyedTaskCount()
        && member.getStatistics().getHotKeysList().stream()
            .noneMatch(key -> key.getRecordFraction() >= HOT_KEY_FRACTION);
  }
}
