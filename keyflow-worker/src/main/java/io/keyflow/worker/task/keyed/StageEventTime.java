package io.keyflow.worker.task.keyed;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.stream.Collectors.toSet;

import io.keyflow.api.graph.JobGraph;
import io.keyflow.api.graph.KeyedEdge;
import io.keyflow.api.graph.SourceNode;
import io.keyflow.api.graph.StageNode;
import io.keyflow.api.time.EventTime;
import io.keyflow.runtime.Clock;
import io.keyflow.worker.shuffle.Progress;
import io.keyflow.worker.shuffle.Watermark;
import java.util.OptionalLong;
import java.util.Set;

/**
 * What the job's graph decides about one stage's event time.
 *
 * @param isDeclared whether any source upstream of the stage declares event time
 * @param idleDisorderMillis how far the watermark stays behind the wall clock while all input is
 *     idle. Empty unless a source with idle advance allows less disorder than another source
 * @param forwardsIdleness whether a later stage also has event time from other sources, which this
 *     stage must not hold back while its own are idle
 * @param isBounded whether it is declared, and only by bounded sources
 */
public record StageEventTime(
    boolean isDeclared,
    OptionalLong idleDisorderMillis,
    boolean forwardsIdleness,
    boolean isBounded) {
  public static StageEventTime of(JobGraph graph, StageNode<?> stage) {
    Set<String> sourceNames = listEventTimeSources(stage);
    boolean isBounded = !sourceNames.isEmpty();
    long maxDisorderMillis = 0;
    long minAdvancingDisorderMillis = Long.MAX_VALUE;
    for (SourceNode<?> source : graph.sources()) {
      EventTime<?> eventTime = source.eventTime();
      if (eventTime != null && sourceNames.contains(source.name())) {
        isBounded &= source.isBounded();
        long disorderMillis = MILLISECONDS.convert(eventTime.maxDisorder());
        maxDisorderMillis = Math.max(maxDisorderMillis, disorderMillis);
        if (eventTime.advancesWhileIdle()) {
          minAdvancingDisorderMillis = Math.min(minAdvancingDisorderMillis, disorderMillis);
        }
      }
    }
    return new StageEventTime(
        !sourceNames.isEmpty(),
        minAdvancingDisorderMillis < maxDisorderMillis
            ? OptionalLong.of(maxDisorderMillis)
            : OptionalLong.empty(),
        meetsOtherSources(graph, stage, sourceNames),
        isBounded);
  }

  /** Applies {@link #idleDisorderMillis} to the watermark of the stage's input. */
  Watermark limitIdleAdvance(Watermark watermark, Clock clock) {
    if (idleDisorderMillis.isEmpty() || !watermark.isIdle()) {
      return watermark;
    }
    long idleUntilMillis =
        clock.getClusterMillis()
            - Progress.computeLagMillis(watermark.idleReadUpToNanos(), clock.getElapsedNanos());
    return watermark.limitTime(Math.max(0, idleUntilMillis) - idleDisorderMillis.getAsLong() - 1);
  }

  private static boolean meetsOtherSources(
      JobGraph graph, StageNode<?> stage, Set<String> sourceNames) {
    return !sourceNames.containsAll(listEventTimeSources(stage))
        || stage.outputs().stream()
            .anyMatch(
                edge ->
                    edge instanceof KeyedEdge<?, ?> keyed
                        && meetsOtherSources(
                            graph, graph.stages().get(keyed.stageIndex()), sourceNames));
  }

  private static Set<String> listEventTimeSources(StageNode<?> stage) {
    return stage.inputs().stream()
        .flatMap(input -> input.origins().eventTimeSourceNames().stream())
        .collect(toSet());
  }
}
