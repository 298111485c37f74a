package io.keyflow.api.graph;

import io.keyflow.api.codec.Codec;
import io.keyflow.api.function.KeySelector;

/** An edge that shuffles events by key to input {@code inputIndex} of stage {@code stageIndex}. */
public record KeyedEdge<I, T>(
    Transform<I, T> transform,
    KeySelector<T> keySelector,
    Codec<T> codec,
    int stageIndex,
    int inputIndex)
    implements Edge<I, T> {}
