package io.keyflow.api.codec;

import java.nio.ByteBuffer;
import java.util.Collection;
import java.util.HashSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Finds duplicates among the elements of one set, or the keys of one map, in JSON input. {@code
 * equals} does not suffice: it compares arrays by identity, and a {@link JsonFallback} makes
 * different names equal.
 */
final class DuplicateDetector<T> {
  private final Collection<T> previousValues;
  private final Codec<T> codec;
  private final boolean comparesEncodings;

  /** Null while each value so far is its own identity. */
  private @Nullable Set<Object> identities;

  /** The caller adds each value to {@code previousValues} after {@link #isDuplicate}. */
  DuplicateDetector(Collection<T> previousValues, Codec<T> codec, boolean comparesEncodings) {
    this.previousValues = previousValues;
    this.codec = codec;
    this.comparesEncodings = comparesEncodings;
  }

  static boolean containsBytes(Schema schema) {
    return schema.kind() == Schema.Kind.BYTES
        || schema.children().stream().anyMatch(DuplicateDetector::containsBytes);
  }

  /** Checks {@code value}, which {@code input} has just read from {@code startOffset}. */
  boolean isDuplicate(T value, JsonReader input, int startOffset) {
    if (input.hasFallbackAfter(startOffset)) {
      input.rewindTo(startOffset);
      return !addIdentity(Codecs.of(Object.class).readJson(input));
    }
    if (comparesEncodings) {
      var encoding = new ByteWriter(0);
      codec.encode(value, encoding);
      if (!addIdentity(ByteBuffer.wrap(encoding.toByteArray()))) {
        return true;
      }
    }
    return identities == null ? previousValues.contains(value) : !identities.add(value);
  }

  private boolean addIdentity(Object identity) {
    if (identities == null) {
      identities = new HashSet<>(previousValues);
    }
    return identities.add(identity);
  }
}
