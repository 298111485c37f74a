package io.keyflow.api.state;

import io.keyflow.api.codec.Codec;

/** Declares one value per key. */
public record ValueStateDescriptor<T>(String name, Codec<T> codec) implements StateDescriptor {}
