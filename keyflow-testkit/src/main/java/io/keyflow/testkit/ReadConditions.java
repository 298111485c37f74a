package io.keyflow.testkit;

import io.keyflow.api.graph.JobGraph;
import io.keyflow.routing.InputPosition;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** Applies a query's {@code after} and {@code isolation} to a harness, in which nothing waits. */
record ReadConditions(
    JobGraph graph, List<StageRunner<?>> stages, Map<String, Long> lastOffsetsBySource) {
  /** Returns the view's own parameters. See {@link JobHarness#queryJson(String, String, Map)}. */
  Map<String, String> checkAndRemove(int stageIndex, Map<String, String> options) {
    Map<String, String> parameters = new TreeMap<>(options);
    parameters.remove("timeout_ms");
    String isolation = parameters.remove("isolation");
    if (isolation != null && !List.of("saved", "live").contains(isolation)) {
      throw new IllegalArgumentException(
          "isolation is \"%s\"; expected saved or live.".formatted(isolation));
    }
    String after = parameters.remove("after");
    if (after != null) {
      checkPosition(stageIndex, after);
    }
    return parameters;
  }

  private void checkPosition(int stageIndex, String after) {
    List<String> sourceNames = graph.listSourceNames(stageIndex);
    InputPosition position =
        InputPosition.parse(after)
            .filter(parsed -> sourceNames.contains(parsed.source()))
            .orElseThrow(
                () ->
                    new IllegalArgumentException(
                        "after is \"%s\"; expected SOURCE:PARTITION:OFFSET with one of the sources %s."
                            .formatted(after, sourceNames)));
    if (!position.partition().equals("0")
        || position.offset() > lastOffsetsBySource.getOrDefault(position.source(), -1L)) {
      throw new IllegalStateException("The record %s has not been sent.".formatted(position));
    }
    for (int index = 0; index < stages.size(); index++) {
      if (graph.isUpstream(index, stageIndex)) {
        checkNotHeld(stages.get(index), position);
      }
    }
  }

  private static void checkNotHeld(StageRunner<?> stage, InputPosition position) {
    stage
        .getHeldEvents()
        .visitEventOrigins(
            (origin, offset) -> {
              if (position.equals(new InputPosition(origin.source(), origin.partition(), offset))) {
                throw new IllegalStateException(
                    "The record %s is held in stage '%s'.".formatted(position, stage.getName()));
              }
            },
            (origin, offset) -> {
              if (origin.source().equals(position.source()) && offset <= position.offset()) {
                throw new IllegalStateException(
                    "The record %s, or an earlier one, awaits its call in stage '%s'."
                        .formatted(position, stage.getName()));
              }
            });
  }
}
