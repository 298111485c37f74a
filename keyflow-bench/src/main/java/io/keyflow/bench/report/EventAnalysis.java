package io.keyflow.bench.report;

import io.keyflow.bench.check.Event;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/** Derives the phases of recoveries and the needless rollbacks from the nodes' event logs. */
final class EventAnalysis {
  /** The events of one type, with the times of the first and last in ms after the fault. */
  record Phase(int count, long firstMs, long lastMs) {
    private Phase addLater(Phase later) {
      return new Phase(count + later.count, firstMs, later.lastMs);
    }
  }

  record Rollback(long timeMs, long attempt, @Nullable String cause) {}

  private final List<Event> events;

  EventAnalysis(List<Event> events) {
    this.events = events.stream().sorted(Comparator.comparingLong(Event::timeMs)).toList();
  }

  /** Returns the events of {@code recovery} by type, in the order of their first occurrence. */
  Map<String, Phase> listPhases(Interval recovery) {
    Map<String, Phase> phases = new LinkedHashMap<>();
    for (Event event : events) {
      if (recovery.containsTime(event.timeMs())) {
        long offsetMillis = event.timeMs() - recovery.startMillis();
        phases.merge(event.type(), new Phase(1, offsetMillis, offsetMillis), Phase::addLater);
      }
    }
    return phases;
  }

  /** Returns the sum of {@code field} over the restores that ended within {@code interval}. */
  long sumReadBytes(Interval interval, ToLongFunction<Event> field) {
    return events.stream()
        .filter(event -> event.type().equals("checkpoint_read"))
        .filter(event -> interval.containsTime(event.timeMs()))
        .mapToLong(field)
        .sum();
  }

  /** Returns the attempts after the first that none of {@code faults} justifies. */
  List<Rollback> listNeedlessRollbacks(List<FaultRecord> faults) {
    List<Rollback> rollbacks =
        events.stream()
            .filter(event -> event.type().equals("attempt_started") && event.attempt() > 1)
            .filter(event -> !"job start".equals(event.cause())) // As from a savepoint.
            .map(event -> new Rollback(event.timeMs(), event.attempt(), event.cause()))
            .toList();
    List<Rollback> needless = new ArrayList<>(rollbacks);
    for (FaultRecord fault : faults) {
      rollbacks.stream()
          .filter(rollback -> fault.interval().containsTime(rollback.timeMs()))
          .limit(fault.justifiedRollbackCount())
          .forEach(needless::remove);
    }
    return needless;
  }
}
