package io.keyflow.coordinator.source;

import io.keyflow.api.graph.JobGraph;
import io.keyflow.api.graph.SourceNode;
import io.keyflow.protocol.manifest.InputPosition;
import io.keyflow.protocol.manifest.SplitPosition;
import io.keyflow.protocol.manifest.StageWatermark;
import java.util.List;
import java.util.Optional;

/** What a checkpoint's positions tell about a job's bounded sources. All functions are pure. */
public final class InputBounds {
  private InputBounds() {}

  /**
   * Returns whether all input has ended at {@code input}, and all its events and event-time timers
   * have been applied.
   */
  public static boolean isFinished(JobGraph graph, InputPosition input) {
    return graph.sources().stream().allMatch(source -> hasEnded(source, input))
        && input.getWatermarksCount() >= graph.stages().size()
        && input.getWatermarksList().stream()
            .map(StageWatermark::getSnapshotTimes)
            .noneMatch(times -> times.getAwaitsInputEnd() || times.getHasDelayedCalls());
  }

  /** Returns why the job of {@code graph} must not continue from {@code input} (K15, R5). */
  public static Optional<String> findRefusal(JobGraph graph, InputPosition input) {
    for (SourceNode<?> source : graph.sources()) {
      List<SplitPosition> positions = selectPositions(source.name(), input);
      if (source.isBounded()
          && !positions.isEmpty()
          && positions.stream().noneMatch(SplitPosition::hasEndOffset)) {
        return Optional.of(
            "Source %s is bounded in the new job, but its stored positions have no ends. Only `keyflow restore` with the new job as the nodes' configured one sets them."
                .formatted(source.name()));
      }
    }
    List<String> endedStages =
        input.getWatermarksList().stream()
            .filter(StageWatermark::hasInputEndMillis)
            .map(StageWatermark::getStage)
            .toList();
    for (int index = 0; index < graph.stages().size(); index++) {
      String stageName = graph.stages().get(index).name();
      for (SourceNode<?> source : graph.listEventTimeSources(index)) {
        if (endedStages.contains(stageName) && !hasEnded(source, input)) {
          return Optional.of(
              "The bounded input of stage %s has ended and its watermark is final, so every further event of source %s would be late. Restore a checkpoint from before the end, or start the stage with empty state."
                  .formatted(stageName, source.name()));
        }
      }
    }
    return Optional.empty();
  }

  public static List<SplitPosition> selectPositions(String sourceName, InputPosition input) {
    return input.getSplitsList().stream()
        .filter(split -> split.getId().getSource().equals(sourceName))
        .toList();
  }

  private static boolean hasEnded(SourceNode<?> source, InputPosition input) {
    return source.isBounded()
        && selectPositions(source.name(), input).stream()
            .allMatch(
                split ->
                    split.getNextOffset() >= split.getEndOffset()
                        && split.getHeldRecordsCount() == 0);
  }
}
