package io.keyflow.api.state;

import io.keyflow.api.codec.Codec;

/** Declares a map per key. Two map keys are equal if their binary forms are equal. */
public record MapStateDescriptor<K, V>(String name, Codec<K> keyCodec, Codec<V> valueCodec)
    implements StateDescriptor {}
