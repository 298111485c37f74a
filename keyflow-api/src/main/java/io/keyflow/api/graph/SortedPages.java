package io.keyflow.api.graph;

import io.keyflow.api.function.ViewFunction;
import io.keyflow.api.state.SortedMapStateDescriptor;
import io.keyflow.api.state.StateReader;
import java.util.function.BiFunction;
import org.jspecify.annotations.Nullable;

/**
 * Marks a {@link View} whose values are the ordered pages of a sorted map. The engine renders them,
 * and does not call the function.
 *
 * @param pageSize the number of items of a query without a {@code limit}
 * @param itemMapper null if each item is an object with the entry's key and value
 */
public record SortedPages<K, V, I>(
    SortedMapStateDescriptor<K, V> state, int pageSize, @Nullable BiFunction<K, V, I> itemMapper)
    implements ViewFunction<I> {
  public SortedPages {
    PagedState.checkPageSize(state, pageSize);
  }

  @Override
  public I computeValue(StateReader reader) {
    throw new UnsupportedOperationException("A paged view is read with a cursor");
  }
}
