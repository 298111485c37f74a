package io.keyflow.api.graph;

import io.keyflow.api.codec.ByteWriter;
import io.keyflow.api.function.KeySelector;
import java.util.function.BiConsumer;

/**
 * An edge that shuffles events by key to input {@code inputIndex} of stage {@code stageIndex}.
 *
 * @param payloadEncoder appends what the codec of that input decodes
 */
public record KeyedEdge<I, T>(
    Transform<I, T> transform,
    KeySelector<T> keySelector,
    BiConsumer<T, ByteWriter> payloadEncoder,
    int stageIndex,
    int inputIndex)
    implements Edge<I, T> {}
