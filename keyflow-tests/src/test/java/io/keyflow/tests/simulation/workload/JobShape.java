package io.keyflow.tests.simulation.workload;

import io.keyflow.api.connector.StartingOffsets;
import java.util.List;

/** The features that the simulated job uses. */
public record JobShape(
    boolean hasSecondStage,
    boolean hasTimers,
    boolean hasSink,
    boolean hasTimeouts,
    boolean hasIndexes,
    StartingOffsets startingOffsets,
    boolean isBounded,
    boolean hasSideOutput,
    boolean hasWindows,
    boolean hasCalls,
    boolean hasLongLists) {
  public static final JobShape ALL_FEATURES = new JobShape(true, true, true);

  /** Creates a job without the {@link TimeoutStages}. */
  public JobShape(boolean hasSecondStage, boolean hasTimers, boolean hasSink) {
    this(hasSecondStage, hasTimers, hasSink, false);
  }

  /** Creates a job without the {@link IndexedStages}. */
  public JobShape(boolean hasSecondStage, boolean hasTimers, boolean hasSink, boolean hasTimeouts) {
    this(hasSecondStage, hasTimers, hasSink, hasTimeouts, false);
  }

  /** Creates a job that reads all input for ever, and has no side output and no calls. */
  public JobShape(
      boolean hasSecondStage,
      boolean hasTimers,
      boolean hasSink,
      boolean hasTimeouts,
      boolean hasIndexes) {
    this(
        hasSecondStage,
        hasTimers,
        hasSink,
        hasTimeouts,
        hasIndexes,
        StartingOffsets.earliest(),
        false,
        false,
        false,
        false,
        false);
  }

  /** Returns a job with both counting stages, whose sink and second stage read a side output. */
  public static JobShape ofInput(StartingOffsets startingOffsets, boolean isBounded) {
    return new JobShape(
        true, true, true, false, false, startingOffsets, isBounded, true, false, false, false);
  }

  /** Returns a job with event time and the {@link WindowStages}. */
  public static JobShape ofWindows() {
    return new JobShape(
        false,
        true,
        true,
        false,
        false,
        StartingOffsets.earliest(),
        false,
        false,
        true,
        false,
        false);
  }

  /** Returns this job with a second stage and a sink, both behind the {@link CallService}. */
  public JobShape withCalls() {
    return new JobShape(
        true,
        hasTimers,
        true,
        hasTimeouts,
        hasIndexes,
        startingOffsets,
        isBounded,
        hasSideOutput,
        hasWindows,
        true,
        hasLongLists);
  }

  /** Returns this job with the {@link LongLists} in its counting stages. */
  public JobShape withLongLists() {
    return new JobShape(
        hasSecondStage,
        hasTimers,
        hasSink,
        hasTimeouts,
        hasIndexes,
        startingOffsets,
        isBounded,
        hasSideOutput,
        hasWindows,
        hasCalls,
        true);
  }

  /** Returns the names of the counting stages, which are also the view names. */
  public List<String> getStageNames() {
    return hasSecondStage
        ? List.of(CountingJob.KEY_STAGE, CountingJob.GROUP_STAGE)
        : List.of(CountingJob.KEY_STAGE);
  }
}
