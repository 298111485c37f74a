package io.keyflow.testkit;

import static java.util.stream.Collectors.joining;

import io.keyflow.api.time.LatePolicy;
import io.keyflow.api.window.Windows;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;

/** Event-time windows as lists of their events, without panes or timers. It forgets nothing. */
final class WindowModel {
  private record Window(String key, long start, long end, List<Long> ids) {}

  final List<String> output = new ArrayList<>();
  final List<String> rejectedEvents = new ArrayList<>();

  private final Windows definition;
  private final long size;
  private final long retention;
  private final List<Window> windows = new ArrayList<>();
  private long watermark;

  WindowModel(Windows definition, long watermark) {
    this.definition = definition;
    this.watermark = watermark;
    size = definition.size().toMillis();
    retention = definition.retention().toMillis();
  }

  static String formatResult(String key, long start, long end, List<Long> ids) {
    return "%s %d..%d %s".formatted(key, start, end, ids.stream().sorted().toList());
  }

  void addEvent(TimedEvent event) {
    boolean isAccepted = definition.isSession() ? addToSession(event) : addToFixedWindows(event);
    if (!isAccepted && definition.latePolicy() != LatePolicy.DROP) {
      rejectedEvents.add(event.toJson());
    }
  }

  void advanceWatermark(long newWatermark) {
    windows.stream()
        .filter(window -> window.end - 1 > watermark && window.end - 1 <= newWatermark)
        .forEach(this::emitWindow);
    watermark = newWatermark;
  }

  /** Returns the key's view, with each window's IDs in ascending order. */
  Optional<String> formatView(String key) {
    String text =
        windows.stream()
            .filter(window -> window.key.equals(key) && window.end - 1 + retention > watermark)
            .sorted(Comparator.comparingLong(Window::start))
            .map(window -> formatResult(key, window.start, window.end, window.ids))
            .collect(joining("; "));
    return text.isEmpty() ? Optional.empty() : Optional.of(text);
  }

  private boolean addToFixedWindows(TimedEvent event) {
    boolean isAccepted = true;
    for (long start = event.time() - size + 1; start <= event.time(); start++) {
      if (Math.floorMod(start, definition.slide().toMillis()) != 0) {
        continue;
      }
      if (acceptsEvents(start + size)) {
        long windowStart = start;
        replaceWindows(
            windows.stream()
                .filter(window -> window.key.equals(event.key()) && window.start == windowStart)
                .toList(),
            start,
            event);
      } else {
        isAccepted = false;
      }
    }
    return isAccepted;
  }

  private boolean addToSession(TimedEvent event) {
    long time = event.time();
    List<Window> overlapped =
        windows.stream()
            .filter(window -> window.key.equals(event.key()))
            .filter(window -> window.start < time + size && time < window.end)
            .toList();
    boolean isInsideSession = overlapped.stream().anyMatch(window -> window.start <= time);
    if ((!isInsideSession && time + retention <= watermark)
        || (overlapped.isEmpty() && !acceptsEvents(time + size))
        || overlapped.stream().anyMatch(window -> !acceptsEvents(window.end))) {
      return false;
    }
    replaceWindows(overlapped, time, event);
    return true;
  }

  private boolean acceptsEvents(long windowEnd) {
    return windowEnd - 1 + (definition.latePolicy() == LatePolicy.PROCESS ? retention : 0)
        > watermark;
  }

  private void replaceWindows(List<Window> replaced, long eventStart, TimedEvent event) {
    long start = eventStart;
    long end = eventStart + size;
    List<Long> ids = new ArrayList<>(List.of(event.id()));
    for (Window window : replaced) {
      start = Math.min(start, window.start);
      end = Math.max(end, window.end);
      ids.addAll(window.ids);
    }
    windows.removeAll(replaced);
    windows.add(new Window(event.key(), start, end, ids));
    if (end - 1 <= watermark) {
      emitWindow(windows.getLast());
    }
  }

  private void emitWindow(Window window) {
    output.add(
        TimedEvent.appendTimestamp(
            formatResult(window.key, window.start, window.end, window.ids),
            window.end - 1,
            window.end - 1 <= watermark));
  }
}
