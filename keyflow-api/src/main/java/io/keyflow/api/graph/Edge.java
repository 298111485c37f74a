package io.keyflow.api.graph;

/** Carries a node's events of type {@code I}, transformed to {@code T}, to a stage or a sink. */
public sealed interface Edge<I, T> permits KeyedEdge, SinkEdge {
  Transform<I, T> transform();
}
