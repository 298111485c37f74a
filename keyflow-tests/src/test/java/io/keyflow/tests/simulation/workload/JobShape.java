package io.keyflow.tests.simulation.workload;

import java.util.List;

/** The features that the simulated job uses. */
public record JobShape(boolean hasSecondStage, boolean hasTimers, boolean hasSink) {
  public static final JobShape ALL_FEATURES = new JobShape(true, true, true);

  /** Returns the stage names, which are also the view names. */
  public List<String> getStageNames() {
    return hasSecondStage
        ? List.of(CountingJob.KEY_STAGE, CountingJob.GROUP_STAGE)
        : List.of(CountingJob.KEY_STAGE);
  }
}
