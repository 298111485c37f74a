package io.keyflow.query.execution;

import java.util.ArrayList;
import java.util.List;

/** The queries whose state is prefetched together. Reused, and confined to one event loop. */
public final class QueryBatch {
  private final List<Query> queries = new ArrayList<>();
  private int size;

  /** Appends a query, which the caller must fill. */
  public Query addQuery() {
    if (size == queries.size()) {
      queries.add(new Query());
    }
    return queries.get(size++);
  }

  public Query getQuery(int index) {
    return queries.get(index);
  }

  public int getSize() {
    return size;
  }

  /** Removes the queries from the index {@code newSize} on. */
  public void truncate(int newSize) {
    size = newSize;
  }
}
