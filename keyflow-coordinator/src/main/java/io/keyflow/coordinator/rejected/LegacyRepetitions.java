package io.keyflow.coordinator.rejected;

import io.keyflow.protocol.rejected.ResubmittedRecord;
import java.util.HashMap;
import java.util.Map;
import tools.jackson.databind.JsonNode;

/**
 * Finds the records that version 0.1.0 has stored twice. It wrote no timestamp, and did not note
 * that a restore read input again. Confined to one thread.
 */
final class LegacyRepetitions {
  private final Map<Long, Long> firstCheckpointIdsByDigest = new HashMap<>();

  /** Returns whether an earlier call had the same record of another checkpoint. */
  boolean isRepetition(JsonNode json, ResubmittedRecord record) {
    if (json.has("timestamp") || !json.has("partition")) {
      return false;
    }
    Long firstId =
        firstCheckpointIdsByDigest.putIfAbsent(
            DigestMultiset.computeDigest(record.toBuilder().clearCheckpointId().build()),
            record.getCheckpointId());
    return firstId != null && firstId != record.getCheckpointId();
  }
}
