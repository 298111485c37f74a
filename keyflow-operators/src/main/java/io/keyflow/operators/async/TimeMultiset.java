package io.keyflow.operators.async;

import java.util.NavigableMap;
import java.util.TreeMap;

/** Times that may repeat, and their minimum. Not thread-safe. */
public final class TimeMultiset {
  private final NavigableMap<Long, Integer> countsByTime = new TreeMap<>();

  public void addTime(long time) {
    countsByTime.merge(time, 1, Integer::sum);
  }

  public void removeTime(long time) {
    countsByTime.computeIfPresent(time, (_, count) -> count == 1 ? null : count - 1);
  }

  public boolean containsTime(long time) {
    return countsByTime.containsKey(time);
  }

  /** Returns {@code Long.MAX_VALUE} if the set is empty. */
  public long getMinimum() {
    return countsByTime.isEmpty() ? Long.MAX_VALUE : countsByTime.firstKey();
  }

  public void clear() {
    countsByTime.clear();
  }
}
