package io.keyflow.api.window;

import io.keyflow.api.codec.Codec;
import io.keyflow.api.codec.Codecs;

/**
 * The aggregate of one key's events with {@code windowStart <= timestamp < windowEnd}, in epoch
 * milliseconds.
 */
public record WindowResult<A>(String key, long windowStart, long windowEnd, A value) {
  public static <A> Codec<WindowResult<A>> createCodec(Codec<A> valueCodec) {
    return Codecs.<WindowResult<A>>ofGeneric(WindowResult.class, valueCodec);
  }
}
