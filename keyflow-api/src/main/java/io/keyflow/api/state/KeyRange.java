package io.keyflow.api.state;

import static java.util.Objects.requireNonNull;

import org.jspecify.annotations.Nullable;

/**
 * An interval of a sorted map's keys, and the direction in which it is read. It is empty if {@code
 * lower} is above {@code upper}. Each method returns a new range.
 *
 * @param lower null for no lower bound
 * @param upper null for no upper bound
 */
public record KeyRange<K>(
    @Nullable K lower,
    boolean includesLower,
    @Nullable K upper,
    boolean includesUpper,
    boolean isDescending) {
  /** Returns the range of all keys, in ascending order. */
  public static <K> KeyRange<K> all() {
    return new KeyRange<>(null, true, null, true, false);
  }

  /** Returns the keys from {@code lower}, inclusive, to {@code upper}, exclusive, ascending. */
  public static <K> KeyRange<K> between(K lower, K upper) {
    return KeyRange.<K>all().atLeast(lower).lessThan(upper);
  }

  public KeyRange<K> atLeast(K bound) {
    return new KeyRange<>(checkBound(bound), true, upper, includesUpper, isDescending);
  }

  public KeyRange<K> greaterThan(K bound) {
    return new KeyRange<>(checkBound(bound), false, upper, includesUpper, isDescending);
  }

  public KeyRange<K> atMost(K bound) {
    return new KeyRange<>(lower, includesLower, checkBound(bound), true, isDescending);
  }

  public KeyRange<K> lessThan(K bound) {
    return new KeyRange<>(lower, includesLower, checkBound(bound), false, isDescending);
  }

  /** Returns the same keys, highest first. */
  public KeyRange<K> descending() {
    return new KeyRange<>(lower, includesLower, upper, includesUpper, true);
  }

  private K checkBound(K bound) {
    return requireNonNull(bound, "bound must not be null");
  }
}
