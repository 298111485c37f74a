package io.keyflow.api.graph;

import io.keyflow.api.codec.Codec;
import io.keyflow.api.function.KeyedFunction;

/** One input of a keyed stage. {@code function} already applies the stage's late policy. */
public record StageInput<I, O>(Codec<I> codec, KeyedFunction<I, O> function) {}
