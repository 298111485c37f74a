package io.keyflow.operators.held;

import io.keyflow.operators.async.TimeMultiset;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;

/**
 * The times up to which a stage had all its input when each held key failed (Q3). A key stores a
 * wall-clock time, which another worker can use. The wall clock can jump, so the process in which
 * the key failed also remembers the monotonic time.
 *
 * <p>Thread ownership: the keyed task.
 */
final class HeldInputTimes {
  private static final int MAX_RECENT_TIME_COUNT = 4096;

  private final TimeMultiset keyMillis = new TimeMultiset();
  private final Map<Long, Long> localNanosByMillis = new HashMap<>();
  private final TimeMultiset localNanos = new TimeMultiset();

  /** The times of the latest pending events, each of which becomes its key's time later. */
  private final SequencedMap<Long, Long> recentNanosByMillis = new LinkedHashMap<>();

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

  long getPresentNanos() {
    return presentNanos;
  }

  /** Remembers the present monotonic time until its last key is removed. */
  void retainPresentTime() {
    retainTime(presentMillis, presentNanos);
  }

  /** Remembers the present monotonic time for a later {@link #replaceKeyTime}. */
  void rememberPresentTime() {
    recentNanosByMillis.putIfAbsent(presentMillis, presentNanos);
    if (recentNanosByMillis.size() > MAX_RECENT_TIME_COUNT) {
      recentNanosByMillis.pollFirstEntry();
    }
  }

  void replaceKeyTime(long previousMillis, long wallMillis) {
    addKey(wallMillis);
    Long timeNanos = recentNanosByMillis.get(wallMillis);
    if (timeNanos != null) {
      retainTime(wallMillis, timeNanos);
    }
    removeKey(previousMillis);
  }

  void addKey(long wallMillis) {
    keyMillis.addTime(wallMillis);
  }

  void removeKey(long wallMillis) {
    keyMillis.removeTime(wallMillis);
    removeTimeIfUnused(wallMillis);
  }

  /** Call {@link #removeUnusedTimes} once the remaining keys have been added again. */
  void clearKeys() {
    keyMillis.clear();
  }

  void removeUnusedTimes() {
    List.copyOf(localNanosByMillis.keySet()).forEach(this::removeTimeIfUnused);
  }

  long getMinMillis() {
    return keyMillis.getMinimum();
  }

  long getMinLocalNanos() {
    return localNanos.getMinimum();
  }

  private void retainTime(long wallMillis, long timeNanos) {
    if (wallMillis != 0 && localNanosByMillis.putIfAbsent(wallMillis, timeNanos) == null) {
      localNanos.addTime(timeNanos);
    }
  }

  private void removeTimeIfUnused(long wallMillis) {
    Long timeNanos =
        keyMillis.containsTime(wallMillis) ? null : localNanosByMillis.remove(wallMillis);
    if (timeNanos != null) {
      localNanos.removeTime(timeNanos);
    }
  }
}
