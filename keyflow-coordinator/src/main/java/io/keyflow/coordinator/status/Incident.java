package io.keyflow.coordinator.status;

import io.keyflow.protocol.history.StoredIncident;
import org.jspecify.annotations.Nullable;

/**
 * A period in which the job was impaired, or an event that can explain one.
 *
 * @param kind the name of an {@code IncidentKind} or of a {@link WaitReason.Code}
 * @param subject the worker, coordinator, operator or deployment concerned, if there is one
 * @param endTimeMs null while it lasts
 */
public record Incident(
    String kind,
    @Nullable String subject,
    long startTimeMs,
    @Nullable Long endTimeMs,
    String cause) {
  public static Incident fromStored(StoredIncident stored) {
    return new Incident(
        stored.getKind(),
        stored.getSubject().isEmpty() ? null : stored.getSubject(),
        stored.getStartTimeMillis(),
        stored.hasEndTimeMillis() ? stored.getEndTimeMillis() : null,
        stored.getPeakLagMillis() < 1000
            ? stored.getCause()
            : "The lag reached %d s. %s"
                .formatted(stored.getPeakLagMillis() / 1000, stored.getCause()));
  }
}
