package io.keyflow.api.graph;

import io.keyflow.api.ReferenceTable;
import io.keyflow.api.format.SourceFormat;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * A reference table, and the rows that the engine has loaded for it in this process. Thread-safe.
 */
public final class TableNode<V> implements ReferenceTable<V> {
  private final String name;
  private final SourceFormat<String> keyFormat;
  private final SourceFormat<V> valueFormat;
  private final CompletableFuture<Boolean> firstLoad = new CompletableFuture<>();
  private volatile @Nullable ReferenceTable<V> rows;

  public TableNode(String name, SourceFormat<String> keyFormat, SourceFormat<V> valueFormat) {
    this.name = name;
    this.keyFormat = keyFormat;
    this.valueFormat = valueFormat;
  }

  public String getName() {
    return name;
  }

  public SourceFormat<String> getKeyFormat() {
    return keyFormat;
  }

  public SourceFormat<V> getValueFormat() {
    return valueFormat;
  }

  /** Completes with whether the first attempt to load the table has succeeded. */
  public CompletableFuture<Boolean> getFirstLoad() {
    return firstLoad;
  }

  public void publishRows(ReferenceTable<V> loadedRows) {
    rows = loadedRows;
    firstLoad.complete(true);
  }

  @Override
  public @Nullable V get(String key) {
    return getRows().get(key);
  }

  @Override
  public V getOrDefault(String key, V defaultValue) {
    return getRows().getOrDefault(key, defaultValue);
  }

  private ReferenceTable<V> getRows() {
    ReferenceTable<V> loadedRows = rows;
    if (loadedRows == null) {
      throw new IllegalStateException("Table '%s' is not loaded yet".formatted(name));
    }
    return loadedRows;
  }
}
