package io.keyflow.query.execution;

import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Caches one encoding of the latest location table, computed on first use. Thread-safe. */
public final class TableEncoding<S, T> {
  private record Entry<S, T>(S table, T encoded) {}

  private final Function<S, T> encoder;
  private volatile @Nullable Entry<S, T> latest;

  public TableEncoding(Function<S, T> encoder) {
    this.encoder = encoder;
  }

  @SuppressWarnings("ReferenceEquality") // Comparing by value would cost as much as encoding.
  public T encode(S table) {
    Entry<S, T> entry = latest;
    if (entry == null || entry.table() != table) {
      entry = new Entry<>(table, encoder.apply(table));
      latest = entry;
    }
    return entry.encoded();
  }
}
