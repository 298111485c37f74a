package io.keyflow.state.table;

import java.util.Arrays;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The first {@code limit} entries of an interval of a sorted map's stored keys, in one direction.
 * Callers must not modify the arrays.
 *
 * @param lower inclusive; empty for no bound
 * @param upper exclusive; null for no bound
 */
@SuppressWarnings("ArrayRecordComponent") // equals and hashCode compare the contents.
public record StoredRange(byte[] lower, byte @Nullable [] upper, boolean isDescending, int limit) {
  /** Returns all keys. */
  public static StoredRange ofAllKeys(boolean isDescending, int limit) {
    return new StoredRange(new byte[0], null, isDescending, limit);
  }

  /** Returns the lowest bound above {@code storedKey}. */
  public static byte[] getSuccessor(byte[] storedKey) {
    return Arrays.copyOf(storedKey, storedKey.length + 1);
  }

  /** Returns this range without the keys below {@code bound}. */
  public StoredRange restrictLower(byte[] bound) {
    return Arrays.compareUnsigned(bound, lower) > 0
        ? new StoredRange(bound, upper, isDescending, limit)
        : this;
  }

  /** Returns this range without the keys from {@code bound} on. Null changes nothing. */
  public StoredRange restrictUpper(byte @Nullable [] bound) {
    return bound != null && (upper == null || Arrays.compareUnsigned(bound, upper) < 0)
        ? new StoredRange(lower, bound, isDescending, limit)
        : this;
  }

  /** Returns the keys that follow {@code storedKey} in the direction of this range. */
  public StoredRange skipThrough(byte[] storedKey) {
    return isDescending ? restrictUpper(storedKey) : restrictLower(getSuccessor(storedKey));
  }

  public StoredRange withLimit(int newLimit) {
    return new StoredRange(lower, upper, isDescending, newLimit);
  }

  public boolean isEmpty() {
    return limit <= 0 || (upper != null && Arrays.compareUnsigned(lower, upper) >= 0);
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof StoredRange range
        && Arrays.equals(lower, range.lower)
        && Arrays.equals(upper, range.upper)
        && isDescending == range.isDescending
        && limit == range.limit;
  }

  @Override
  public int hashCode() {
    return Objects.hash(Arrays.hashCode(lower), Arrays.hashCode(upper), isDescending, limit);
  }
}
