package io.keyflow.query.execution;

import io.keyflow.routing.LocationTable;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Caches one encoding of the latest location table, computed on first use. Thread-safe. */
public final class TableEncoding<T> {
  private record Entry<T>(LocationTable table, T encoded) {}

  private final Function<LocationTable, T> encoder;
  private volatile @Nullable Entry<T> latest;

  public TableEncoding(Function<LocationTable, T> encoder) {
    this.encoder = encoder;
  }

  @SuppressWarnings("ReferenceEquality") // Comparing by value would cost as much as encoding.
  public T encode(LocationTable table) {
    Entry<T> entry = latest;
    if (entry == null || entry.table() != table) {
      entry = new Entry<>(table, encoder.apply(table));
      latest = entry;
    }
    return entry.encoded();
  }
}
