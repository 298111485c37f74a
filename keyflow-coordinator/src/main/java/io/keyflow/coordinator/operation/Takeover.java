package io.keyflow.coordinator.operation;

import java.util.Map;

/**
 * What the log must have between a takeover's claim and its first publication.
 *
 * @param discardedCheckpointId the output up to this durable checkpoint is dropped; 0 for none
 * @param publishedIdsBySink the last ID that a copy of the cluster has published, or -1 if unknown
 */
public record Takeover(long discardedCheckpointId, Map<String, Long> publishedIdsBySink) {
  public static final Takeover NO_CHANGES = new Takeover(0, Map.of());
}
