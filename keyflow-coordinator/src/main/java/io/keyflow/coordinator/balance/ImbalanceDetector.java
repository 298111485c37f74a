package io.keyflow.coordinator.balance;

import static java.util.Objects.requireNonNull;

import io.keyflow.coordinator.assignment.AssignmentPlanner;
import io.keyflow.coordinator.assignment.WorkerUsage;
import io.keyflow.coordinator.status.BalanceStatus.State;
import io.keyflow.protocol.control.Assignment;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Gatherers;

/**
 * Decides, once per report interval, whether an imbalance is worth a handoff. It is if a worker is
 * short of CPU time or memory (S3), has been well above its share of that resource for some time,
 * and the planner can relieve it without putting another in its position. Each rebalancing doubles
 * the time that the next must wait, unless it left other such workers for a further step.
 * Deterministic.
 */
final class ImbalanceDetector {
  /** The average load usage above which a worker counts as overloaded. */
  private static final double MAX_USAGE = 1.25;

  /** At most 82.5% of the capacity, so that the move precedes the pause of the input at 90%. */
  private static final double MAX_SIZE_USAGE = 1.1;

  /** The latest interval must confirm the average, which stays high for a while after a burst. */
  private static final double MAX_LATEST_USAGE = 1.15;

  /**
   * A move must reduce the usage to this fraction or to {@link #MAX_BALANCED_USAGE}, or the load to
   * {@link #computeToleratedLoad}.
   */
  private static final double MAX_REMAINING_FRACTION = 0.85;

  private static final double MAX_BALANCED_USAGE = 1.05;

  /** One handoff relieves at most this many workers (S2). */
  private static final int MAX_DONOR_COUNT = 4;

  /**
   * The number of plans that one evaluation tries, since the most used workers may be indivisible.
   */
  private static final int MAX_PLAN_COUNT = 2;

  private static final int MIN_INTERVAL_COUNT = 6;
  private static final int MAX_DOUBLING_COUNT = 5;

  /** An interval without overload cancels this many with it. */
  private static final int RELIEF_WEIGHT = 2;

  /** A stable period of this many times the present delay halves that delay. */
  private static final int STABLE_DELAY_COUNT = 10;

  /** {@code incarnation} is the most used worker that {@code target} relieves. */
  record Move(Assignment target, long incarnation, WorkerUsage usage) {}

  record Evaluation(State state, Optional<Move> move) {}

  private final Map<Long, Integer> overloadCounts = new HashMap<>();
  private int doublingCount;
  private int stableIntervalCount;

  /** Selects the overloaded workers of the next plan, so that all are tried in turn. */
  private int failedPlanCount;

  private boolean hasFurtherStep;

  /**
   * Evaluates one interval.
   *
   * @param average plans with the moving averages
   * @param latest plans with the loads of this interval
   */
  Evaluation evaluateInterval(
      AssignmentPlanner average,
      AssignmentPlanner latest,
      Shortages shortages,
      Map<String, Set<Long>> excludedReaders) {
    if (doublingCount > 0 && ++stableIntervalCount >= STABLE_DELAY_COUNT * getRequiredCount()) {
      doublingCount--;
      stableIntervalCount = 0;
    }
    Map<Long, WorkerUsage> usages = average.measureUsage(average.current());
    Map<Long, WorkerUsage> latestUsages = latest.measureUsage(average.current());
    overloadCounts.keySet().retainAll(usages.keySet());
    usages.forEach(
        (incarnation, usage) -> {
          boolean isOverloaded =
              (shortages.memory().contains(incarnation) && usage.sizeUsage() > MAX_SIZE_USAGE)
                  || (shortages.cpu().contains(incarnation)
                      && average.profile().hasLoads()
                      && usage.loadUsage() > MAX_USAGE
                      && requireNonNull(latestUsages.get(incarnation)).loadUsage()
                          > MAX_LATEST_USAGE);
          int count =
              overloadCounts.getOrDefault(incarnation, 0) + (isOverloaded ? 1 : -RELIEF_WEIGHT);
          overloadCounts.put(incarnation, Math.clamp(count, 0, getRequiredCount()));
        });
    State even = average.profile().hasLoads() ? State.BALANCED : State.LOW_LOAD;
    if (!overloadCounts.containsValue(getRequiredCount())) {
      boolean isObserving = overloadCounts.values().stream().anyMatch(count -> count > 0);
      return new Evaluation(isObserving ? State.OBSERVING : even, Optional.empty());
    }
    List<List<Long>> donorGroups =
        usages.entrySet().stream()
            .filter(entry -> overloadCounts.getOrDefault(entry.getKey(), 0) == getRequiredCount())
            .sorted(Comparator.comparingDouble(entry -> -entry.getValue().getUsage()))
            .map(Map.Entry::getKey)
            .gather(Gatherers.windowFixed(MAX_DONOR_COUNT))
            .toList();
    for (int count = 0; count < Math.min(MAX_PLAN_COUNT, donorGroups.size()); count++) {
      int groupIndex = failedPlanCount % donorGroups.size();
      Optional<Move> move =
          average
              .planRebalancing(Set.copyOf(donorGroups.get(groupIndex)), excludedReaders)
              .flatMap(target -> findGain(target, usages, average.measureUsage(target)))
              // The average can still reflect an earlier distribution of the keys.
              .filter(
                  planned ->
                      !average.profile().hasLoads()
                          || findGain(
                                  planned.target(),
                                  latestUsages,
                                  latest.measureUsage(planned.target()))
                              .isPresent());
      if (move.isPresent()) {
        hasFurtherStep = groupIndex < donorGroups.size() - 1;
        return new Evaluation(State.REBALANCING, move);
      }
      failedPlanCount++;
    }
    // The even share excludes a hot key's owner, so its usage overstates the imbalance.
    double toleratedLoad = computeToleratedLoad(usages);
    boolean isTolerated =
        donorGroups.stream()
            .flatMap(List::stream)
            .map(incarnation -> requireNonNull(usages.get(incarnation)))
            .allMatch(
                usage -> usage.load() <= toleratedLoad && usage.sizeUsage() <= MAX_SIZE_USAGE);
    return new Evaluation(isTolerated ? even : State.INDIVISIBLE, Optional.empty());
  }

  /** Records that the handoff of a {@link Move} has started, whatever its outcome. */
  void recordRebalancing() {
    overloadCounts.clear();
    if (!hasFurtherStep) {
      doublingCount = Math.min(MAX_DOUBLING_COUNT, doublingCount + 1);
    }
    stableIntervalCount = 0;
  }

  /** Forgets the overloads of an earlier assignment. */
  void resetOverloads() {
    failedPlanCount = 0;
    overloadCounts.clear();
  }

  private int getRequiredCount() {
    return MIN_INTERVAL_COUNT << doublingCount;
  }

  private Optional<Move> findGain(
      Assignment target, Map<Long, WorkerUsage> usages, Map<Long, WorkerUsage> plannedUsages) {
    Optional<Move> move = Optional.empty();
    double relievedUsage = 0;
    double burdenedUsage = 0;
    double toleratedLoad = computeToleratedLoad(usages);
    for (Map.Entry<Long, WorkerUsage> entry : usages.entrySet()) {
      WorkerUsage usage = entry.getValue();
      WorkerUsage planned = requireNonNull(plannedUsages.get(entry.getKey()));
      // Both sides are relative to the present targets, which a move of a large split changes.
      double plannedUsage =
          Math.max(
              usage.load() > 0 ? usage.loadUsage() * planned.load() / usage.load() : 0,
              planned.sizeUsage());
      if (plannedUsage > usage.getUsage() * (1 + 1e-9)) {
        burdenedUsage = Math.max(burdenedUsage, plannedUsage);
      } else if (overloadCounts.getOrDefault(entry.getKey(), 0) == getRequiredCount()
          && (plannedUsage <= computeRelievedUsage(usage.getUsage())
              || (usage.load() > toleratedLoad && planned.load() <= toleratedLoad))
          && usage.getUsage() > relievedUsage) {
        relievedUsage = usage.getUsage();
        move = Optional.of(new Move(target, entry.getKey(), usage));
      }
    }
    // A full worker pauses all input, which is worse than a recipient with somewhat more load.
    boolean relievesMemory =
        move.filter(planned -> planned.usage().sizeUsage() > MAX_SIZE_USAGE).isPresent();
    double maxBurdenedUsage =
        Math.max(relievesMemory ? MAX_USAGE : 0, computeRelievedUsage(relievedUsage));
    return burdenedUsage <= maxBurdenedUsage ? move : Optional.empty();
  }

  /**
   * Returns the greatest load of a worker in a balanced cluster, whether or not it is divisible.
   */
  private static double computeToleratedLoad(Map<Long, WorkerUsage> usages) {
    return MAX_USAGE * usages.values().stream().mapToDouble(WorkerUsage::load).average().orElse(0);
  }

  private static double computeRelievedUsage(double usage) {
    return Math.max(MAX_BALANCED_USAGE, MAX_REMAINING_FRACTION * usage);
  }
}
