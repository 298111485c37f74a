package io.keyflow.api.graph;

import io.keyflow.api.function.ViewFunction;
import io.keyflow.api.state.StateDescriptor;
import io.keyflow.api.state.StateReader;

/**
 * Marks a {@link View} whose values are the pages of a list or a map. The engine renders them from
 * the stored bytes, and does not call the function.
 */
public record PagedState<V>(StateDescriptor state, int pageSize) implements ViewFunction<V> {
  /** The highest {@code limit} of a query, unless the view's own page size is higher. */
  public static final int MAX_LIMIT = 10_000;

  private static final int MAX_PAGE_SIZE = 100_000;

  public PagedState {
    checkPageSize(state, pageSize);
  }

  static void checkPageSize(StateDescriptor state, int pageSize) {
    if (pageSize < 1 || pageSize > MAX_PAGE_SIZE) {
      throw new IllegalArgumentException(
          "pageSize of state '%s' is %d, expected 1 to %d"
              .formatted(state.name(), pageSize, MAX_PAGE_SIZE));
    }
  }

  @Override
  public V computeValue(StateReader reader) {
    throw new UnsupportedOperationException("A paged view is read with a cursor");
  }
}
