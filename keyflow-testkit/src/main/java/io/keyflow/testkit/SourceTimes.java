package io.keyflow.testkit;

import io.keyflow.api.graph.JobGraph;
import io.keyflow.api.graph.SourceNode;
import io.keyflow.api.time.EventTime;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;

/**
 * What the ends of bounded sources mean for the watermarks of a harness.
 *
 * @param watermarks by name, those of the sources that have event time
 */
record SourceTimes(JobGraph graph, Map<String, Long> watermarks, Set<String> endedSources) {
  /** Returns the greatest event time of a stage's sources, once all of them have ended. */
  OptionalLong findInputEnd(int stageIndex) {
    List<SourceNode<?>> sources = graph.listEventTimeSources(stageIndex);
    return sources.stream().allMatch(source -> endedSources.contains(source.name()))
        ? sources.stream().mapToLong(this::getGreatestEventMillis).max()
        : OptionalLong.empty();
  }

  /** Throws if a stage in {@code endedStages} would get further events, which would be late. */
  void checkEndedStages(Set<String> endedStages) {
    for (int index = 0; index < graph.stages().size(); index++) {
      String stageName = graph.stages().get(index).name();
      if (endedStages.contains(stageName)
          && !graph.listEventTimeSources(index).isEmpty()
          && findInputEnd(index).isEmpty()) {
        throw new IllegalArgumentException(
            "The bounded input of stage '%s' has ended in the checkpoint, so every further event would be late"
                .formatted(stageName));
      }
    }
  }

  private long getGreatestEventMillis(SourceNode<?> source) {
    EventTime<?> eventTime = source.eventTime();
    long watermark = watermarks.getOrDefault(source.name(), Long.MIN_VALUE);
    return eventTime == null || watermark == Long.MIN_VALUE
        ? Long.MIN_VALUE
        : Math.min(watermark, EventTime.FINAL_WATERMARK - eventTime.maxDisorder().toMillis() - 1)
            + eventTime.maxDisorder().toMillis()
            + 1;
  }
}
