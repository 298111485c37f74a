package io.keyflow.query.execution;

import java.util.ArrayList;
import java.util.List;

/** The queries whose state is prefetched together. Reused, and confined to one event loop. */
public final class QueryBatch {
  /** Exceeds the queries that a group of turns parses ahead. */
  private static final int MAX_REUSED_QUERY_COUNT = 256;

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

  /**
   * Removes the queries from the index {@code newSize} on. No budget counts the memory that stays
   * for reuse, so it is bounded here.
   */
  public void truncate(int newSize) {
    while (size > newSize) {
      queries.get(--size).releaseLongKey();
      if (size >= MAX_REUSED_QUERY_COUNT) {
        queries.removeLast();
      }
    }
  }
}
