package io.keyflow.coordinator.history;

import static java.util.Objects.requireNonNull;

import io.keyflow.protocol.history.StoredIncident;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The incidents that one leader can still change, and which of them the replicated state lacks.
 *
 * <p>Thread ownership: the control thread.
 */
final class IncidentLog {
  /** A condition that returns within this time continues its incident. */
  private static final long REOPEN_MILLIS = 10_000;

  /** A lag outlasts what has caused it, so its cause is final once the averages have settled. */
  private static final long LAG_CAUSE_MILLIS = 5000;

  private static final int MAX_CAUSE_LENGTH = 700;

  private record Key(String kind, String subject) {
    static Key of(StoredIncident incident) {
      return new Key(incident.getKind(), incident.getSubject());
    }
  }

  /** Those that are open, have just ended or are unwritten. */
  private final Map<Long, StoredIncident> recentById = new TreeMap<>();

  private final Set<Long> unwrittenIds = new TreeSet<>();

  /** When each present condition was first seen. */
  private Map<Key, Long> startMillisByCondition = Map.of();

  /** The open incidents of earlier leaders that this one has not seen yet. */
  private final Set<Long> inheritedIds = new TreeSet<>();

  private long lastId;

  IncidentLog(List<StoredIncident> stored) {
    for (StoredIncident incident : stored) {
      lastId = Math.max(lastId, incident.getId());
      if (!incident.hasEndTimeMillis()) {
        recentById.put(incident.getId(), incident);
        inheritedIds.add(incident.getId());
      }
    }
  }

  static StoredIncident.Builder createIncident(
      IncidentKind kind, String subject, long startMillis, String cause) {
    return StoredIncident.newBuilder()
        .setKind(kind.name())
        .setSubject(subject)
        .setStartTimeMillis(startMillis)
        .setCause(cause);
  }

  /** Returns the open incidents, oldest first. */
  List<StoredIncident> listOpenIncidents() {
    return recentById.values().stream().filter(incident -> !incident.hasEndTimeMillis()).toList();
  }

  List<StoredIncident> listOpenIncidents(IncidentKind... kinds) {
    return listOpenIncidents().stream()
        .filter(
            incident -> Stream.of(kinds).anyMatch(kind -> kind.name().equals(incident.getKind())))
        .toList();
  }

  /** Adds an incident without an ID, and otherwise replaces the one with its ID. */
  void putIncident(StoredIncident.Builder incident) {
    if (incident.getId() == 0) {
      incident.setId(++lastId);
    }
    if (incident.hasEndTimeMillis()) {
      incident.setEndTimeMillis(
          Math.max(incident.getStartTimeMillis(), incident.getEndTimeMillis()));
    }
    StoredIncident updated = incident.setCause(limitCause(incident.getCause())).build();
    inheritedIds.remove(updated.getId());
    if (!Objects.equals(recentById.put(updated.getId(), updated), updated)) {
      unwrittenIds.add(updated.getId());
    }
  }

  /**
   * Opens the incidents of conditions that have lasted, and ends those of conditions that ended.
   */
  void applyConditions(List<Condition> conditions, long nowMillis) {
    Map<Key, StoredIncident> latestByKey = new HashMap<>();
    recentById
        .values()
        .removeIf(
            incident ->
                incident.hasEndTimeMillis()
                    && Math.abs(nowMillis - incident.getEndTimeMillis()) > REOPEN_MILLIS
                    && !unwrittenIds.contains(incident.getId()));
    recentById.values().forEach(incident -> latestByKey.put(Key.of(incident), incident));
    Map<Key, Long> present = new HashMap<>();
    for (Condition condition : conditions) {
      var key = new Key(condition.kind(), condition.subject());
      long startMillis =
          startMillisByCondition.getOrDefault(key, nowMillis - condition.ageMillis());
      if (present.putIfAbsent(key, startMillis) == null) {
        applyCondition(condition, latestByKey.get(key), startMillis, nowMillis);
      }
    }
    for (StoredIncident incident : listOpenIncidents()) {
      if (startMillisByCondition.containsKey(Key.of(incident))
          && !present.containsKey(Key.of(incident))) {
        putIncident(incident.toBuilder().setEndTimeMillis(nowMillis));
      }
    }
    startMillisByCondition = present;
  }

  /** Ends the incidents of earlier leaders that this one has neither seen nor put again. */
  void endInheritedIncidents(long endMillis) {
    listOpenIncidents().stream()
        .filter(incident -> inheritedIds.contains(incident.getId()))
        .forEach(incident -> putIncident(incident.toBuilder().setEndTimeMillis(endMillis)));
  }

  List<StoredIncident> listUnwrittenIncidents() {
    return unwrittenIds.stream().map(id -> requireNonNull(recentById.get(id))).toList();
  }

  void markWritten(List<StoredIncident> written) {
    for (StoredIncident incident : written) {
      if (Objects.equals(recentById.get(incident.getId()), incident)) {
        unwrittenIds.remove(incident.getId());
      }
    }
  }

  private void applyCondition(
      Condition condition, @Nullable StoredIncident latest, long startMillis, long nowMillis) {
    boolean isOpen = latest != null && !latest.hasEndTimeMillis();
    if (!isOpen && nowMillis - startMillis < condition.minDurationMillis()) {
      return;
    }
    // Two handoffs or pauses in quick succession are two events.
    StoredIncident.Builder incident =
        latest != null && (isOpen || condition.minDurationMillis() > 0)
            ? latest.toBuilder().clearEndTimeMillis()
            : StoredIncident.newBuilder()
                .setKind(condition.kind())
                .setSubject(condition.subject())
                .setStartTimeMillis(startMillis);
    if (condition.lagMillis() == 0
        || incident.getCause().isEmpty()
        || nowMillis - incident.getStartTimeMillis() <= LAG_CAUSE_MILLIS) {
      incident.setCause(condition.cause());
    }
    putIncident(
        incident.setPeakLagMillis(Math.max(incident.getPeakLagMillis(), condition.lagMillis())));
  }

  private static String limitCause(String cause) {
    return cause.codePointCount(0, cause.length()) <= MAX_CAUSE_LENGTH
        ? cause
        : cause.substring(0, cause.offsetByCodePoints(0, MAX_CAUSE_LENGTH - 3)) + "...";
  }
}
