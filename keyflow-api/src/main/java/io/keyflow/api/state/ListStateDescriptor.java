package io.keyflow.api.state;

import io.keyflow.api.codec.Codec;

/** Declares a list per key that keeps its last {@code maxLength} elements. */
public record ListStateDescriptor<T>(String name, Codec<T> elementCodec, int maxLength)
    implements StateDescriptor {
  public ListStateDescriptor {
    if (maxLength < 1) {
      throw new IllegalArgumentException(
          "maxLength of list state '%s' is %d, expected at least 1".formatted(name, maxLength));
    }
  }
}
