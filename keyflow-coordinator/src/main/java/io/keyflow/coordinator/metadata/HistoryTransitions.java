package io.keyflow.coordinator.metadata;

import io.keyflow.protocol.history.HistoryUpdate;
import io.keyflow.protocol.history.StoredHistory;
import io.keyflow.protocol.history.StoredIncident;
import io.keyflow.protocol.history.StoredSample;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** Applies a {@link HistoryUpdate} as history.proto states. The leader merges the samples. */
public final class HistoryTransitions {
  public static final int MAX_INCIDENT_BYTES = 128 << 10;

  private HistoryTransitions() {}

  public static StoredHistory applyUpdate(StoredHistory history, HistoryUpdate update) {
    if (update.getSequence() <= history.getSequence()) {
      return history;
    }
    List<StoredSample> samples = new ArrayList<>(history.getSamplesList());
    samples.removeIf(
        sample -> update.getRemovedSampleTimesMillisList().contains(sample.getStartTimeMillis()));
    for (StoredSample added : update.getSamplesList()) {
      samples.removeIf(
          sample ->
              sample.getStartTimeMillis() < added.getEndTimeMillis()
                  && sample.getEndTimeMillis() > added.getStartTimeMillis());
      samples.add(added);
    }
    samples.sort(Comparator.comparingLong(StoredSample::getStartTimeMillis));
    return StoredHistory.newBuilder()
        .setSequence(update.getSequence())
        .addAllSamples(samples)
        .addAllIncidents(mergeIncidents(history.getIncidentsList(), update.getIncidentsList()))
        .build();
  }

  /** Beyond the limit, the most frequent kind loses its oldest, so it displaces no rare one. */
  private static Collection<StoredIncident> mergeIncidents(
      List<StoredIncident> stored, List<StoredIncident> updated) {
    if (updated.isEmpty()) {
      return stored;
    }
    Map<Long, StoredIncident> incidentsById = new TreeMap<>();
    stored.forEach(incident -> incidentsById.put(incident.getId(), incident));
    updated.forEach(incident -> incidentsById.put(incident.getId(), incident));
    Map<String, Deque<StoredIncident>> endedByKind = new TreeMap<>();
    long sizeBytes = 0;
    for (StoredIncident incident : incidentsById.values()) {
      if (incident.hasEndTimeMillis()) {
        endedByKind.computeIfAbsent(incident.getKind(), _ -> new ArrayDeque<>()).add(incident);
        sizeBytes += incident.getSerializedSize();
      }
    }
    while (sizeBytes > MAX_INCIDENT_BYTES) {
      StoredIncident oldest =
          Collections.max(endedByKind.values(), Comparator.comparingInt(Deque::size)).removeFirst();
      incidentsById.remove(oldest.getId());
      sizeBytes -= oldest.getSerializedSize();
    }
    return incidentsById.values();
  }
}
