package io.keyflow.api.graph;

import io.keyflow.api.FailurePolicy;
import io.keyflow.api.connector.Source;
import io.keyflow.api.connector.StartingOffsets;
import io.keyflow.api.format.SourceFormat;
import io.keyflow.api.time.EventTime;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A source of events of type {@code T}.
 *
 * @param eventTime null if events carry the source record's timestamp; such a source does not hold
 *     back any watermark
 * @param connector null if the configuration binds {@code name} to a connector
 */
public record SourceNode<T>(
    String name,
    SourceFormat<T> format,
    @Nullable EventTime<T> eventTime,
    @Nullable Source connector,
    FailurePolicy failurePolicy,
    List<Edge<T, ?>> outputs,
    StartingOffsets startingOffsets,
    boolean isBounded) {
  public SourceNode {
    outputs = List.copyOf(outputs);
  }

  /** Creates an unbounded source that starts at the earliest offsets. */
  public SourceNode(
      String name,
      SourceFormat<T> format,
      @Nullable EventTime<T> eventTime,
      @Nullable Source connector,
      FailurePolicy failurePolicy,
      List<Edge<T, ?>> outputs) {
    this(
        name,
        format,
        eventTime,
        connector,
        failurePolicy,
        outputs,
        StartingOffsets.earliest(),
        false);
  }
}
