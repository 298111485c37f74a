package io.keyflow.bench.chaos;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;

/**
 * Faults that are injected one after the other and then undone together.
 *
 * @param seed selects the targets and variants
 */
public record ChaosStep(List<TimedFault> faults, long seed) {
  private static final List<ChaosFault> SECOND_FAULTS =
      List.of(ChaosFault.KILL_WORKER, ChaosFault.PAUSE_WORKER, ChaosFault.KILL_LEADER);

  /** A fault, and the time until the next one or until the step is undone. */
  public record TimedFault(ChaosFault fault, Duration duration) {
    @Override
    public String toString() {
      return fault + " " + duration.toMillis() + "ms";
    }
  }

  /**
   * Returns {@code faultCount} faults that cycle through {@code kinds} in random order. Two steps
   * in five add a second fault within 2.5 s, which is during the recovery from the first. Durations
   * lie on both sides of the suspicion, eviction, lease and health timeouts.
   */
  public static List<ChaosStep> createSchedule(long seed, List<ChaosFault> kinds, int faultCount) {
    var random = new Random(seed);
    List<ChaosStep> steps = new ArrayList<>();
    List<ChaosFault> remainingKinds = new ArrayList<>();
    for (int remainingCount = faultCount;
        remainingCount > 0;
        remainingCount -= steps.getLast().faults().size()) {
      if (remainingKinds.isEmpty()) {
        remainingKinds.addAll(kinds);
        Collections.shuffle(remainingKinds, random);
      }
      ChaosFault fault = remainingKinds.removeLast();
      Duration duration = Duration.ofMillis(random.nextInt(200, 5000));
      List<TimedFault> faults =
          remainingCount > 1 && random.nextInt(5) < 2
              ? List.of(
                  new TimedFault(fault, Duration.ofMillis(random.nextInt(2500))),
                  new TimedFault(SECOND_FAULTS.get(random.nextInt(SECOND_FAULTS.size())), duration))
              : List.of(new TimedFault(fault, duration));
      steps.add(new ChaosStep(faults, random.nextLong()));
    }
    return steps;
  }
}
