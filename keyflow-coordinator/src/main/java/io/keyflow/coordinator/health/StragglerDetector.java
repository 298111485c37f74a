package io.keyflow.coordinator.health;

import io.keyflow.coordinator.membership.WorkerRates;
import io.keyflow.coordinator.membership.WorkerSession;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.DoubleStream;

/**
 * Finds the member that is much slower per record than the median, or whose process stalls much
 * more often. Overload of the whole cluster and uneven traffic change neither comparison. Confined
 * to the control thread.
 */
final class StragglerDetector {
  private static final double MIN_SLOWDOWN = 4;

  /** A mostly idle worker has high per-record overhead but delays nobody. */
  private static final double MIN_UTILIZATION = 0.3;

  /** A key with this fraction of the records may explain the cost, which would move with it. */
  private static final double HOT_KEY_FRACTION = 0.3;

  /** A single pause, however long, makes only one heartbeat of a sample late. */
  private static final double MIN_LATE_HEARTBEATS_PER_SECOND = 1.5;

  /** A measurement is noisy, so a single normal sample does not end a slow period. */
  private static final Duration MAX_GAP = Duration.ofMillis(1500);

  private record SlowPeriod(long startNanos, long endNanos) {}

  private final Map<WorkerSession, SlowPeriod> slowPeriods = new LinkedHashMap<>();

  /** Returns the currently slow member that has been slow for the longest time. */
  Optional<Symptom> findSymptom(List<WorkerSession> members, long nowNanos) {
    slowPeriods.values().removeIf(period -> nowNanos - period.endNanos() > MAX_GAP.toNanos());
    double medianCost =
        computeMedian(
            members.stream()
                .mapToDouble(member -> member.getRates().nanosPerRecord())
                .filter(cost -> cost > 0));
    double medianStallRate =
        computeMedian(
            members.stream().mapToDouble(member -> member.getRates().lateHeartbeatsPerSecond()));
    List<Symptom> symptoms = new ArrayList<>();
    for (WorkerSession member : members) {
      WorkerRates rates = member.getRates();
      if (isBusyWithoutHotKey(member) && rates.nanosPerRecord() >= MIN_SLOWDOWN * medianCost) {
        symptoms.add(
            extendSlowPeriod(
                member,
                nowNanos,
                "%d ns per record, against a median of %d ns"
                    .formatted(Math.round(rates.nanosPerRecord()), Math.round(medianCost))));
      } else if (rates.lateHeartbeatsPerSecond()
          >= Math.max(MIN_LATE_HEARTBEATS_PER_SECOND, MIN_SLOWDOWN * medianStallRate)) {
        symptoms.add(
            extendSlowPeriod(
                member,
                nowNanos,
                "its process stalls at least %d times a second"
                    .formatted(Math.round(rates.lateHeartbeatsPerSecond()))));
      }
    }
    return symptoms.stream().min(Comparator.comparingLong(Symptom::sinceNanos));
  }

  private Symptom extendSlowPeriod(WorkerSession member, long nowNanos, String evidence) {
    SlowPeriod previous = slowPeriods.get(member);
    long startNanos = previous == null ? nowNanos : previous.startNanos();
    slowPeriods.put(member, new SlowPeriod(startNanos, nowNanos));
    return new Symptom(member, Symptom.Kind.SLOW, "is slow: " + evidence, startNanos);
  }

  /** Returns the lower median, so that the slower of two workers is compared with the faster. */
  private static double computeMedian(DoubleStream values) {
    double[] sorted = values.sorted().toArray();
    return sorted.length == 0 ? 0 : sorted[(sorted.length - 1) / 2];
  }

  private static boolean isBusyWithoutHotKey(WorkerSession member) {
    return member.getRates().nanosPerRecord() > 0
        && member.getRates().busyTaskCount()
            >= MIN_UTILIZATION * member.getDescriptor().getKeyedTaskCount()
        && member.getStatistics().getHotKeysList().stream()
            .noneMatch(key -> key.getRecordFraction() >= HOT_KEY_FRACTION);
  }
}
