package io.keyflow.api.graph;

import io.keyflow.api.format.SinkFormat;

/** An edge that writes events to sink {@code sinkIndex}. */
public record SinkEdge<I, T>(Transform<I, T> transform, SinkFormat<T> format, int sinkIndex)
    implements Edge<I, T> {}
