package io.keyflow.api.graph;

/** Carries a node's events of type {@code I}, transformed to {@code T}, to a stage or a sink. */
public sealed interface Edge<I, T> permits KeyedEdge, SinkEdge {
  Transform<I, T> transform();

  /** Returns an edge to the same stage or sink, with another transform. */
  default <J> Edge<J, T> withTransform(Transform<J, T> transform) {
    return switch (this) {
      case KeyedEdge<I, T> keyed ->
          new KeyedEdge<>(
              transform,
              keyed.keySelector(),
              keyed.payloadEncoder(),
              keyed.stageIndex(),
              keyed.inputIndex());
      case SinkEdge<I, T> sink -> new SinkEdge<>(transform, sink.format(), sink.sinkIndex());
    };
  }
}
