package io.keyflow.api.graph;

import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * What leads to one input of a stage.
 *
 * @param nodeNames the sources and stages that are directly before it. A side output is named
 *     {@code STAGE/TAG}
 * @param sourceNames all sources upstream
 * @param eventTimeSourceNames those of {@code sourceNames} that declare event time
 */
public record InputOrigins(
    Set<String> nodeNames, Set<String> sourceNames, Set<String> eventTimeSourceNames) {
  public InputOrigins {
    nodeNames = Set.copyOf(nodeNames);
    sourceNames = Set.copyOf(sourceNames);
    eventTimeSourceNames = Set.copyOf(eventTimeSourceNames);
  }

  /**
   * Returns whether watermarks wait for the events of a source, so that these can be late.
   *
   * @param sourceName null for the output of a timer
   */
  public boolean hasEventTime(@Nullable String sourceName) {
    return sourceName == null
        ? !eventTimeSourceNames.isEmpty()
        : eventTimeSourceNames.contains(sourceName);
  }
}
