package io.keyflow.operators.held;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * The times up to which a stage had all its input when each held key failed (Q3). A key stores a
 * wall-clock time, which another worker can use. The wall clock can jump, so the process in which
 * the key failed also remembers the monotonic time.
 *
 * <p>Thread ownership: the keyed task.
 */
final class HeldInputTimes {
  private final NavigableMap<Long, Integer> keyCountsByMillis = new TreeMap<>();
  private final Map<Long, Long> localNanosByMillis = new HashMap<>();
  private final NavigableMap<Long, Integer> timeCountsByLocalNanos = new TreeMap<>();
  private long presentMillis;
  private long presentNanos;

  void setPresentTime(long wallMillis, long timeNanos) {
    presentMillis = wallMillis;
    presentNanos = timeNanos;
  }

  /** Returns the time for a key that fails now, or 0 if it is unknown. */
  long getPresentMillis() {
    return presentMillis;
  }

  /** Remembers the present monotonic time until its last key is removed. */
  void retainPresentTime() {
    if (presentMillis != 0 && localNanosByMillis.putIfAbsent(presentMillis, presentNanos) == null) {
      timeCountsByLocalNanos.merge(presentNanos, 1, Integer::sum);
    }
  }

  void addKey(long wallMillis) {
    keyCountsByMillis.merge(wallMillis, 1, Integer::sum);
  }

  void removeKey(long wallMillis) {
    HeldKeyStorage.decrementCount(keyCountsByMillis, wallMillis);
    removeTimeIfUnused(wallMillis);
  }

  /** Call {@link #removeUnusedTimes} once the remaining keys have been added again. */
  void clearKeys() {
    keyCountsByMillis.clear();
  }

  void removeUnusedTimes() {
    List.copyOf(localNanosByMillis.keySet()).forEach(this::removeTimeIfUnused);
  }

  long getMinMillis() {
    return keyCountsByMillis.isEmpty() ? Long.MAX_VALUE : keyCountsByMillis.firstKey();
  }

  long getMinLocalNanos() {
    return timeCountsByLocalNanos.isEmpty() ? Long.MAX_VALUE : timeCountsByLocalNanos.firstKey();
  }

  private void removeTimeIfUnused(long wallMillis) {
    Long timeNanos =
        keyCountsByMillis.containsKey(wallMillis) ? null : localNanosByMillis.remove(wallMillis);
    if (timeNanos != null) {
      HeldKeyStorage.decrementCount(timeCountsByLocalNanos, timeNanos);
    }
  }
}
