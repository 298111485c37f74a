package io.keyflow.coordinator.rejected;

import static java.util.Objects.requireNonNull;

import io.keyflow.api.connector.CheckpointStore;
import io.keyflow.checkpoint.CheckpointReader;
import io.keyflow.checkpoint.OutputRecords;
import io.keyflow.checkpoint.Savepoints;
import io.keyflow.coordinator.restore.SkippedInput;
import io.keyflow.protocol.manifest.CheckpointObject;
import io.keyflow.protocol.manifest.Manifest;
import io.keyflow.protocol.metadata.ClusterMetadata;
import io.keyflow.protocol.rejected.RemoveRecords;
import io.keyflow.protocol.rejected.ResubmissionPosition;
import io.keyflow.protocol.rejected.ResubmittedRecord;
import java.io.IOException;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.LongPredicate;
import java.util.stream.LongStream;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/**
 * Selects the rejected records that a restore makes the output of its checkpoint.
 *
 * <p>A restore supersedes every record that was rejected after the restored state, or all of them
 * if that state is empty or another cluster's. Of those, this class keeps the ones whose input is
 * not read again, and the ones that an earlier restore has moved out of the restored state's past.
 * It adds what the replaced state holds of such input, and the records of another cluster's
 * savepoint. A record that several of these have is kept once. One that the job may repeat is
 * marked as {@linkplain RecordSelection#AMBIGUOUS ambiguous}.
 *
 * <p>Thread ownership: confined to one thread. Every method blocks.
 */
public final class KeptRecords {
  @FunctionalInterface
  private interface LineVisitor {
    void visitLine(byte[] line) throws IOException;
  }

  private final StoredRecords stored;
  private final boolean isOwn;
  private final Manifest ownCheckpoint;
  private final CheckpointReader savepointRecords;
  private final ReplacedState replaced;
  private final SkippedInput skipped;
  private final boolean isStateEmpty;

  /** Another cluster's savepoint of release 0.2.0 does not tell which resubmissions it reflects. */
  private final boolean areResubmissionsUnknown;

  private final RepeatedRejections repetitions;

  /** The digests of the superseded records. There can be millions, so none has an object. */
  private final DigestMultiset supersededDigests;

  /**
   * Equal records of one group are distinct events, and those of different ones are repetitions.
   * Each checkpoint has two groups, and each of the next two fields is one.
   */
  private final OccurrenceCounts occurrenceCounts;

  /** The records in the replaced state's past that no resubmission has produced. */
  private final DigestCounts firstRejectionCounts;

  /** The records that the replaced state holds, or lists as replayable. */
  private final DigestCounts unresolvedCounts;

  private final DigestCounts keptCountsByDigest;

  /** The keys of this field and the next two are results of {@link #addAmbiguity}. */
  private final DigestCounts savepointCountsByDigest;

  /** The superseded records that the present pass has taken for the restored state's own. */
  private final DigestCounts matchedCountsByDigest;

  private final DigestCounts writtenCountsByDigest;
  private final Map<String, BitSet> movedNumbersByIdPrefix = new HashMap<>();
  private final DigestCounts deferredDigests;

  /**
   * Prepares the selection for {@code restored}, whose objects are in {@code source}.
   *
   * @param isOwn whether the cluster that has {@code stored} wrote {@code restored}
   */
  public KeptRecords(
      StoredRecords stored,
      CheckpointStore source,
      Manifest restored,
      boolean isOwn,
      ReplacedState replaced,
      SkippedInput skipped,
      RepeatedRejections repetitions)
      throws IOException {
    this.repetitions = repetitions;
    this.stored = stored;
    this.ownCheckpoint = isOwn ? restored : Manifest.getDefaultInstance();
    this.savepointRecords = Savepoints.openRejectedRecords(source, restored);
    this.isOwn = isOwn;
    this.replaced = replaced;
    this.skipped = skipped;
    this.areResubmissionsUnknown = !isOwn && !restored.hasRejectedRecords();
    this.isStateEmpty = restored.getObjectsCount() == 0;
    this.supersededDigests = indexSupersededRecords();
    this.occurrenceCounts = new OccurrenceCounts(supersededDigests);
    this.firstRejectionCounts = new DigestCounts(supersededDigests);
    this.unresolvedCounts = new DigestCounts(supersededDigests);
    this.keptCountsByDigest = new DigestCounts(supersededDigests);
    this.savepointCountsByDigest = new DigestCounts(supersededDigests);
    this.matchedCountsByDigest = new DigestCounts(supersededDigests);
    this.writtenCountsByDigest = new DigestCounts(supersededDigests);
    this.deferredDigests = new DigestCounts(supersededDigests);
  }

  /** Returns the object with the records, or the default instance if there is no record. */
  public CheckpointObject writeRecords(CheckpointStore store, String objectName, long checkpointId)
      throws IOException {
    LongPredicate isSuperseded = this::isSuperseded;
    ResubmissionPosition firstResubmission = ResubmissionPosition.getDefaultInstance();
    if (isOwn && skipped.mayLackInput()) {
      stored.visitResubmissions(
          firstResubmission,
          id -> StoredRecords.precedesCheckpoint(id, ownCheckpoint),
          (_, record) -> repetitions.addContinuedRecord(record));
    }
    if (!repetitions.isEmpty()) {
      replaced.visitHeldRecords(
          checkpointId, skipped, (_, record) -> repetitions.addHeldOrigin(record));
      repetitions.indexOrigins();
      stored.visitFiles(isSuperseded, (_, record) -> addRejection(record, false));
      stored.visitResubmissions(
          firstResubmission, isSuperseded, (_, record) -> addRejection(record, true));
      replaced.visitHeldRecords(checkpointId, skipped, (_, record) -> addRejection(record, false));
    }
    if (!supersededDigests.isEmpty()) {
      visitSavepoint(
          line -> {
            ObjectNode json = RecordJson.parseRecord(line, line.length);
            long digest = computeDigest(RecordJson.createResubmittedRecord(json, 0));
            if (supersededDigests.containsDigest(digest)) {
              savepointCountsByDigest.incrementCount(
                  addAmbiguity(digest, RecordJson.isAmbiguous(json)));
            }
          });
    }
    if (isOwn && !savepointCountsByDigest.isEmpty()) {
      // A superseded record is needed only in place of an original that was deleted since.
      StoredRecords.Visitor counter =
          (json, record) ->
              savepointCountsByDigest.decrementCount(
                  addAmbiguity(computeDigest(record), RecordJson.isAmbiguous(json)));
      LongPredicate isContinued = id -> StoredRecords.precedesCheckpoint(id, ownCheckpoint);
      stored.visitFiles(isContinued, counter);
      stored.visitResubmissions(ownCheckpoint.getInput().getResubmission(), isContinued, counter);
    }
    try (var writer = new KeptRecordWriter(store, objectName, checkpointId)) {
      // The second pass keeps an ambiguous copy from displacing a replayable one.
      writeSupersededRecords(writer, checkpointId, /* isAmbiguous= */ false);
      if (!deferredDigests.isEmpty()) {
        stored.visitFiles(
            id -> StoredRecords.precedesCheckpoint(id, ownCheckpoint), this::countAmbiguousRecord);
        writeSupersededRecords(writer, checkpointId, /* isAmbiguous= */ true);
      }
      if (!isOwn) {
        visitSavepoint(
            line -> {
              if (writtenCountsByDigest.isEmpty() || !removeKeptOccurrence(line)) {
                writer.writeLine(line);
              }
            });
      }
      return writer.commitObject();
    }
  }

  /** Returns the command that unlists the originals of the written records. */
  public Optional<RemoveRecords> prepareRemoval(
      RejectedRecordEditor editor, ClusterMetadata metadata) throws IOException {
    if (movedNumbersByIdPrefix.isEmpty() || !stored.hasCatalog()) {
      return Optional.empty();
    }
    return editor
        .prepareRemoval(
            metadata,
            file -> file.checkpointId() > ownCheckpoint.getCheckpointId(),
            record -> getMovedNumbers(record).get(parseIdNumber(record)),
            false,
            false,
            _ -> {})
        .command();
  }

  private DigestMultiset indexSupersededRecords() throws IOException {
    LongStream.Builder digests = LongStream.builder();
    StoredRecords.Visitor indexer =
        (json, record) -> {
          long digest = computeDigest(record);
          digests.add(digest);
          if (skipped.mayIncludeOrigin(record)) {
            repetitions.addOrigin(record, digest, !json.has("id"));
          }
        };
    stored.visitFiles(this::isSuperseded, indexer);
    stored.visitResubmissions(
        ResubmissionPosition.getDefaultInstance(), this::isSuperseded, indexer);
    return new DigestMultiset(digests.build());
  }

  private void addRejection(ResubmittedRecord record, boolean isResubmitted) {
    if (skipped.mayIncludeOrigin(record)) {
      repetitions.addRejection(record, computeDigest(record), isResubmitted);
    }
  }

  private void writeSupersededRecords(
      KeptRecordWriter writer, long checkpointId, boolean isAmbiguous) throws IOException {
    matchedCountsByDigest.clearCounts();
    StoredRecords.Visitor selector =
        (json, record) -> {
          boolean wasAmbiguous = RecordJson.isAmbiguous(json);

          if (!selectRecord(json, record, checkpointId)) {
            return;
          }
          if (RecordJson.isAmbiguous(json) != isAmbiguous) {
            if (!isAmbiguous) {
              deferredDigests.setCount(computeDigest(record), 1);
            }
            return;
          }
          boolean isUnresolved = json.has("id") || record.getCheckpointId() == checkpointId;
          if (addOccurrence(record, wasAmbiguous, isUnresolved)) {
            List<Long> formerIds = new ArrayList<>();
            // A resubmission is immutable, so its record remains available under its former IDs.
            if (json.has("id")) {
              getMovedNumbers(json).set(parseIdNumber(json));
              formerIds.addAll(record.getFormerCheckpointIdsList());
              formerIds.add(wasAmbiguous ? -record.getCheckpointId() : record.getCheckpointId());
            }

            if (!isOwn && !savepointCountsByDigest.isEmpty()) {
              writtenCountsByDigest.incrementCount(
                  addAmbiguity(computeDigest(record), isAmbiguous));
            }
            writer.writeRecord(json, formerIds);
          }
        };
    stored.visitFiles(this::isSuperseded, selector);
    stored.visitResubmissions(
        ResubmissionPosition.getDefaultInstance(), this::isSuperseded, selector);
    replaced.visitHeldRecords(checkpointId, skipped, selector);
  }

  /** An ambiguous record that remains listed needs no second copy. */
  private void countAmbiguousRecord(ObjectNode json, ResubmittedRecord record) {
    if (RecordJson.isAmbiguous(json) && deferredDigests.getCount(computeDigest(record)) > 0) {
      keptCountsByDigest.incrementCount(computeDigest(record));
    }
  }

  private boolean isSuperseded(long checkpointId) {
    return checkpointId > ownCheckpoint.getCheckpointId();
  }

  /** Returns whether {@code record} is needed, and updates its ambiguity in {@code json}. */
  private boolean selectRecord(ObjectNode json, ResubmittedRecord record, long checkpointId) {
    long digest = computeDigest(record);
    Optional<Long> formerId =
        record.getFormerCheckpointIdsList().stream()
            .filter(id -> StoredRecords.precedesCheckpoint(Math.abs(id), ownCheckpoint))
            .reduce((_, later) -> later);
    if (formerId.isPresent() && formerId.get() < 0) {
      RecordJson.markAmbiguous(json, checkpointId);
    } else {
      formerId.ifPresent(id -> RecordJson.clearLaterAmbiguity(json, id));
    }
    boolean isAmbiguous = RecordJson.isAmbiguous(json);
    if (matchSavepointRecord(addAmbiguity(digest, isAmbiguous)) || formerId.isPresent()) {
      return true;
    }
    boolean mayDeriveFromTimer = record.getPartition().isEmpty() && !record.getStage().isEmpty();
    if (!skipped.mayIncludeOrigin(record)
        || repetitions.isRepetition(record)
        || (mayDeriveFromTimer && !RecordJson.isComplete(json))) {
      return false;
    }
    boolean followsState =
        isOwn
            && !record.getFromResubmission()
            && !repetitions.isSuperseded(ownCheckpoint.getCheckpointId())
            && !repetitions.isSuperseded(record.getCheckpointId());
    // The checkpoint of an empty restore has no position, but has the records of skipped input.
    boolean lacksPositions = isOwn && !skipped.hasReflectedPositions();
    // Any other state can precede a dropped split, or have all of its records. A restore can
    // also have given it a compacted record that follows its position.
    boolean mayBeInState =
        mayDeriveFromTimer
            || skipped.mayBeOfDroppedSplit(record)
            || (areResubmissionsUnknown && !json.has("id"))
            || (!followsState
                && (lacksPositions
                    || skipped.isSplitDropped(record)
                    || skipped.isOriginCompacted(record)));
    if (skipped.isOriginAmbiguous(record)
        || repetitions.mayBeRepetition(record, digest)
        || (mayBeInState && !isStateEmpty)) {
      RecordJson.markAmbiguous(json, checkpointId);
    }
    return true;
  }

  /** Returns whether the savepoint has such a record that the present pass has not matched yet. */
  private boolean matchSavepointRecord(long digest) {
    if (matchedCountsByDigest.getCount(digest) >= savepointCountsByDigest.getCount(digest)) {
      return false;
    }
    matchedCountsByDigest.incrementCount(digest);
    return true;
  }

  /** Returns whether a kept record stands for the savepoint's {@code line}. Each does so once. */
  private boolean removeKeptOccurrence(byte[] line) {
    ObjectNode json = RecordJson.parseRecord(line, line.length);
    long digest = computeDigest(RecordJson.createResubmittedRecord(json, 0));
    return writtenCountsByDigest.decrementCount(addAmbiguity(digest, RecordJson.isAmbiguous(json)));
  }

  /** Returns false for a repetition of a record that is already kept. */
  private boolean addOccurrence(
      ResubmittedRecord record, boolean wasAmbiguous, boolean isUnresolved) {
    long digest = computeDigest(record);
    // An ambiguous record can repeat a replayable one of its checkpoint.
    int count =
        occurrenceCounts.incrementCount(
            digest, 2 * record.getCheckpointId() + (wasAmbiguous ? 1 : 0));
    boolean isCurrent = !wasAmbiguous && !repetitions.isSuperseded(record.getCheckpointId());
    boolean lacksOrigin = record.getPartition().isEmpty();
    if (isCurrent && lacksOrigin && !record.getFromResubmission()) {
      count = Math.max(count, firstRejectionCounts.incrementCount(digest));
    }
    // Version 0.1.0, which stored no payload, listed a record again after a restore.
    if (isCurrent && isUnresolved && (lacksOrigin || record.hasPayload())) {
      count = Math.max(count, unresolvedCounts.incrementCount(digest));
    }
    if (count <= keptCountsByDigest.getCount(digest)) {
      return false;
    }
    keptCountsByDigest.setCount(digest, count);
    return true;
  }

  /** An ID is its file's prefix, which ends with a hyphen, and its line number. */
  private BitSet getMovedNumbers(JsonNode record) {
    String id = record.path("id").asString();
    return movedNumbersByIdPrefix.computeIfAbsent(
        id.substring(0, id.lastIndexOf('-') + 1), _ -> new BitSet());
  }

  private static int parseIdNumber(JsonNode record) {
    String id = record.path("id").asString();
    return Integer.parseInt(id, id.lastIndexOf('-') + 1, id.length(), 10);
  }

  private void visitSavepoint(LineVisitor visitor) throws IOException {
    savepointRecords.readOutput(
        OutputRecords.REJECTED_SINK, (_, line) -> visitor.visitLine(requireNonNull(line)));
  }

  /** Digests are odd, so the lowest bit is free. */
  private static long addAmbiguity(long digest, boolean isAmbiguous) {
    return isAmbiguous ? digest - 1 : digest;
  }

  /** Omits what can differ when the same input is rejected again. */
  private long computeDigest(ResubmittedRecord record) {
    ResubmittedRecord.Builder identity =
        skipped.normalizeOrigin(record).toBuilder()
            .clearCheckpointId()
            .clearFormerCheckpointIds()
            .clearPartitionShared()
            .clearFromResubmission()
            .clearLate();
    if (skipped.hasStableSplitName(record)) {
      identity.clearSplitIdentity();
    }
    if (!record.getPartition().isEmpty()) {
      identity.clearTimestampMillis();
    }
    if (record.hasPayload()) {
      identity.clearValue(); // The JSON depends on whether the job's codec has rendered it.
    }
    return DigestMultiset.computeDigest(identity.build());
  }
}
