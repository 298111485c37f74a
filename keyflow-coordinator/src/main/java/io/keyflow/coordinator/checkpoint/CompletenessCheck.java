package io.keyflow.coordinator.checkpoint;

import io.keyflow.protocol.assignment.KeyGroupSets;
import io.keyflow.protocol.control.CheckpointAcknowledgement;
import io.keyflow.protocol.control.CheckpointPart;
import java.util.BitSet;
import java.util.Map;
import java.util.Optional;

/**
 * Proves from the acknowledgements alone that the objects of an upload have the changes of every
 * key group and the output of every worker (D6). So it also holds for a leader that has adopted the
 * upload, and knows neither its participants nor its routes.
 *
 * @param acknowledgements by their senders' incarnations
 * @param baseCheckpointId the checkpoint or snapshot to whose objects the manifest adds these
 * @param hasUnknownRoutes whether the upload is an adopted entry of the checkpoint log
 */
record CompletenessCheck(
    Map<Long, CheckpointAcknowledgement> acknowledgements,
    int keyGroupCount,
    long baseCheckpointId,
    boolean hasUnknownRoutes) {

  /** Describes the first thing that the objects lack, or may lack. */
  Optional<String> findOmission() {
    for (Map.Entry<Long, CheckpointAcknowledgement> entry : acknowledgements.entrySet()) {
      Optional<String> omission = checkPart(entry.getKey(), entry.getValue());
      if (omission.isPresent()) {
        return Optional.of("incarnation %x %s".formatted(entry.getKey(), omission.get()));
      }
    }
    return checkKeyGroups();
  }

  private Optional<String> checkPart(long sender, CheckpointAcknowledgement acknowledgement) {
    if (!acknowledgement.hasPart()) {
      return hasUnknownRoutes && !acknowledgement.hasObject()
          ? Optional.of("does not name the object that has its part")
          : Optional.empty();
    }
    CheckpointPart part = acknowledgement.getPart();
    if (part.getWriterIncarnation() != 0 && !includesPart(part.getWriterIncarnation(), sender)) {
      return Optional.of(
          "has sent its part to incarnation %x, which has not acknowledged an object with it"
              .formatted(part.getWriterIncarnation()));
    }
    if (part.getParticipantCount() != 0 && part.getParticipantCount() != acknowledgements.size()) {
      return Optional.of(
          "is one of %d participants, but %d have acknowledged"
              .formatted(part.getParticipantCount(), acknowledgements.size()));
    }
    if (part.getBaseCheckpointId() != baseCheckpointId) {
      return Optional.of(
          "has the changes since checkpoint %d, expected %d"
              .formatted(part.getBaseCheckpointId(), baseCheckpointId));
    }
    return Optional.empty();
  }

  /** A writer of release 0.3.0 lists no parts, but writes only once it has all of its route. */
  private boolean includesPart(long writer, long sender) {
    CheckpointAcknowledgement written = acknowledgements.get(writer);
    return written != null
        && written.hasObject()
        && (!written.hasPart() || written.getPart().getIncludedIncarnationsList().contains(sender));
  }

  private Optional<String> checkKeyGroups() {
    var missing = new BitSet();
    missing.set(0, keyGroupCount);
    for (CheckpointAcknowledgement acknowledgement : acknowledgements.values()) {
      if (!acknowledgement.hasPart()) {
        return Optional.empty();
      }
      missing.andNot(KeyGroupSets.decode(acknowledgement.getPart().getKeyGroups()));
    }
    return missing.isEmpty()
        ? Optional.empty()
        : Optional.of("no part has key groups " + KeyGroupSets.formatRanges(missing));
  }
}
