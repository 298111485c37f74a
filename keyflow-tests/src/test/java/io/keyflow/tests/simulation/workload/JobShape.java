package io.keyflow.tests.simulation.workload;

import java.util.List;

/** The features that the simulated job uses. */
public record JobShape(
    boolean hasSecondStage,
    boolean hasTimers,
    boolean hasSink,
    boolean hasTimeouts,
    boolean hasIndexes) {
  public static final JobShape ALL_FEATURES = new JobShape(true, true, true);

  /** Creates a job without the {@link TimeoutStages}. */
  public JobShape(boolean hasSecondStage, boolean hasTimers, boolean hasSink) {
    this(hasSecondStage, hasTimers, hasSink, false);
  }

  /** Creates a job without the {@link IndexedStages}. */
  public JobShape(boolean hasSecondStage, boolean hasTimers, boolean hasSink, boolean hasTimeouts) {
    this(hasSecondStage, hasTimers, hasSink, hasTimeouts, false);
  }

  /** Returns the names of the counting stages, which are also the view names. */
  public List<String> getStageNames() {
    return hasSecondStage
        ? List.of(CountingJob.KEY_STAGE, CountingJob.GROUP_STAGE)
        : List.of(CountingJob.KEY_STAGE);
  }
}
