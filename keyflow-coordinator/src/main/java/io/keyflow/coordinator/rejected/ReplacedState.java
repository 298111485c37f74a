package io.keyflow.coordinator.rejected;

import io.keyflow.checkpoint.HeldEventReader;
import io.keyflow.checkpoint.RejectedRecordJson;
import io.keyflow.coordinator.output.SplitIdentities;
import io.keyflow.coordinator.restore.SkippedInput;
import io.keyflow.protocol.manifest.HeldRecord;
import io.keyflow.protocol.manifest.InputPosition;
import io.keyflow.protocol.manifest.SplitPosition;
import io.keyflow.protocol.rejected.ResubmissionPosition;
import io.keyflow.protocol.rejected.ResubmittedRecord;
import java.io.IOException;
import java.util.ArrayList;
import java.util.function.ObjLongConsumer;
import java.util.stream.LongStream;
import tools.jackson.databind.node.ObjectNode;

/**
 * The held source records and the held events of the checkpoint that a restore replaces.
 *
 * @param restoredEvents those of the restored state, which remain held
 */
public record ReplacedState(
    InputPosition input, HeldEventReader heldEvents, HeldEventReader restoredEvents) {
  /** No split has it, so every restore takes such a record's input for skipped. */
  private static final String UNKNOWN_IDENTITY = "$unknown";

  /**
   * Passes the split name and the offset of each held record to {@code visitor}, and those of the
   * {@code stored} records that were rejected after checkpoint {@code restoredId}. Blocks.
   */
  public void visitOrigins(StoredRecords stored, long restoredId, ObjLongConsumer<String> visitor)
      throws IOException {
    StoredRecords.Visitor adapter =
        (_, record) -> visitor.accept(record.getPartition(), record.getOffset());
    stored.visitFiles(id -> id > restoredId, adapter);
    stored.visitResubmissions(
        ResubmissionPosition.getDefaultInstance(), id -> id > restoredId, adapter);
    if (mayHoldEvents()) {
      heldEvents.visitEvents(event -> visitLine(finishLine(event), 0, adapter));
    }
    for (SplitPosition split : input.getSplitsList()) {
      split
          .getHeldRecordsList()
          .forEach(record -> visitor.accept(split.getId().getSplit(), record.getOffset()));
    }
  }

  /** Visits them as if checkpoint {@code checkpointId} had rejected them. Blocks. */
  void visitHeldRecords(long checkpointId, SkippedInput skipped, StoredRecords.Visitor visitor)
      throws IOException {
    if (skipped.isEmpty()) {
      return;
    }
    // Only a held event needs them, and the scan reads the whole restored state twice.
    var restoredDigests = new ArrayList<DigestMultiset>(1);
    var identities = new SplitIdentities(input);
    heldEvents.visitEvents(
        event -> {
          byte[] line = finishLine(event);
          ResubmittedRecord record = RecordJson.parseLine(line);
          if (restoredDigests.isEmpty()) {
            restoredDigests.add(collectRestoredDigests());
          }
          if (!restoredDigests.getFirst().removeDigest(DigestMultiset.computeDigest(record))) {
            // A held event has only the name of its split, which another can have taken since.
            if (record.getPartition().isEmpty()
                || skipped.mayIncludeOrigin(record)
                || !skipped.mayPrecedeSplit(record)) {
              visitLine(line, checkpointId, visitor);
            } else {
              ObjectNode json =
                  RecordJson.parseRecord(line, line.length).put("split_identity", UNKNOWN_IDENTITY);
              RecordJson.markAmbiguous(json, checkpointId);
              visitor.visitRecord(json, RecordJson.createResubmittedRecord(json, checkpointId));
            }
          }
        });
    for (SplitPosition split : input.getSplitsList()) {
      for (HeldRecord record : split.getHeldRecordsList()) {
        byte[] line = finishLine(RejectedRecordJson.formatHeldRecord(split.getId(), record));
        visitLine(identities.addIdentity(line), checkpointId, visitor);
      }
    }
  }

  private DigestMultiset collectRestoredDigests() throws IOException {
    LongStream.Builder digests = LongStream.builder();
    restoredEvents.visitEvents(
        event ->
            digests.add(DigestMultiset.computeDigest(RecordJson.parseLine(finishLine(event)))));
    return new DigestMultiset(digests.build());
  }

  /** Saves a scan of the whole state if the snapshots' metadata rules held events out. */
  private boolean mayHoldEvents() {
    return input.getWatermarksCount() == 0
        || input.getWatermarksList().stream()
            .anyMatch(
                stage ->
                    !stage.hasSnapshotTimes() || stage.getSnapshotTimes().getHasDelayedCalls());
  }

  private static void visitLine(byte[] line, long checkpointId, StoredRecords.Visitor visitor)
      throws IOException {
    ObjectNode json = RecordJson.parseRecord(line, line.length);
    visitor.visitRecord(json, RecordJson.createResubmittedRecord(json, checkpointId));
  }

  private static byte[] finishLine(RejectedRecordJson record) {
    return record.finishJson().toByteArray();
  }
}
