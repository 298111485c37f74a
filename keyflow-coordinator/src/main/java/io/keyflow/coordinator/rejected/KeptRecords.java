package io.keyflow.coordinator.rejected;

import static java.util.Objects.requireNonNull;

import io.keyflow.api.connector.CheckpointStore;
import io.keyflow.checkpoint.CheckpointReader;
import io.keyflow.checkpoint.OutputRecords;
import io.keyflow.checkpoint.Savepoints;
import io.keyflow.coordinator.savepoint.SkippedInput;
import io.keyflow.protocol.manifest.CheckpointObject;
import io.keyflow.protocol.manifest.Manifest;
import io.keyflow.protocol.metadata.ClusterMetadata;
import io.keyflow.protocol.rejected.RemoveRecords;
import io.keyflow.protocol.rejected.ReplayPosition;
import io.keyflow.protocol.rejected.ReplayRecord;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.LongPredicate;
import java.util.stream.LongStream;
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
  /**
   * Equal records of one group are distinct events. Those of different ones are repetitions.
   *
   * @param group a checkpoint ID, {@link #FIRST_REJECTIONS} or {@link #UNRESOLVED_RECORDS}
   * @param isAmbiguous such a record can repeat a replayable one of its checkpoint
   */
  private record Occurrence(long digest, long group, boolean isAmbiguous) {}

  @FunctionalInterface
  private interface LineVisitor {
    void visitLine(byte[] line) throws IOException;
  }

  /** The records in the replaced state's past that no replay has produced. */
  private static final long FIRST_REJECTIONS = -1;

  /** The records that the replaced state holds, or lists as replayable. */
  private static final long UNRESOLVED_RECORDS = -2;

  private final StoredRecords stored;
  private final boolean isOwn;
  private final Manifest ownCheckpoint;
  private final CheckpointReader savepointRecords;
  private final ReplacedState replaced;
  private final SkippedInput skipped;
  private final boolean isStateEmpty;

  /** Another cluster's savepoint of release 0.2.0 does not tell which replays it reflects. */
  private final boolean areReplaysUnknown;

  private final RepeatedRejections repetitions;
  private final Map<Occurrence, Integer> occurrenceCounts = new HashMap<>();
  private final Map<Long, Integer> keptCountsByDigest = new HashMap<>();

  /** The keys of this map and the next two are results of {@link #addAmbiguity}. */
  private final Map<Long, Integer> savepointCountsByDigest = new HashMap<>();

  /** The superseded records that the present pass has taken for the restored state's own. */
  private final Map<Long, Integer> matchedCountsByDigest = new HashMap<>();

  private final Map<Long, Integer> writtenCountsByDigest = new HashMap<>();
  private final Set<String> movedIds = new HashSet<>();
  private final Set<Long> deferredDigests = new HashSet<>();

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
      RepeatedRejections repetitions) {
    this.repetitions = repetitions;
    this.stored = stored;
    this.ownCheckpoint = isOwn ? restored : Manifest.getDefaultInstance();
    this.savepointRecords = Savepoints.openRejectedRecords(source, restored);
    this.isOwn = isOwn;
    this.replaced = replaced;
    this.skipped = skipped;
    this.areReplaysUnknown = !isOwn && !restored.hasRejectedRecords();
    this.isStateEmpty = restored.getObjectsCount() == 0;
  }

  /** Returns the object with the records, or the default instance if there is no record. */
  public CheckpointObject writeRecords(CheckpointStore store, String objectName, long checkpointId)
      throws IOException {
    LongPredicate isSuperseded = this::isSuperseded;
    ReplayPosition firstReplay = ReplayPosition.getDefaultInstance();
    LongStream.Builder digests = LongStream.builder();
    StoredRecords.Visitor indexer =
        (json, record) -> {
          long digest = computeDigest(record);
          digests.add(digest);
          if (skipped.mayIncludeOrigin(record)) {
            repetitions.addOrigin(record, digest, !json.has("id"));
          }
        };
    stored.visitFiles(isSuperseded, indexer);
    stored.visitReplays(firstReplay, isSuperseded, indexer);
    if (isOwn && skipped.mayLackInput()) {
      stored.visitReplays(
          firstReplay,
          id -> StoredRecords.precedesCheckpoint(id, ownCheckpoint),
          (_, record) -> repetitions.addContinuedRecord(record));
    }
    if (!repetitions.isEmpty()) {
      StoredRecords.Visitor collector =
          (_, record) -> {
            if (skipped.mayIncludeOrigin(record)) {
              repetitions.addListedRecord(record, computeDigest(record));
            }
          };
      stored.visitFiles(isSuperseded, collector);
      replaced.visitHeldRecords(checkpointId, skipped, collector);
    }
    // A savepoint's record takes heap space only if it equals a superseded one.
    var supersededDigests = new DigestMultiset(digests.build());
    if (!supersededDigests.isEmpty()) {
      visitSavepoint(
          line -> {
            ObjectNode json = RecordJson.parseRecord(line, line.length);
            long digest = computeDigest(RecordJson.createReplayRecord(json, 0));
            if (supersededDigests.containsDigest(digest)) {
              savepointCountsByDigest.merge(
                  addAmbiguity(digest, RecordJson.isAmbiguous(json)), 1, Integer::sum);
            }
          });
    }
    if (isOwn && !savepointCountsByDigest.isEmpty()) {
      // A superseded record is needed only in place of an original that was deleted since.
      StoredRecords.Visitor counter =
          (json, record) ->
              savepointCountsByDigest.computeIfPresent(
                  addAmbiguity(computeDigest(record), RecordJson.isAmbiguous(json)),
                  (_, count) -> count - 1);
      LongPredicate isContinued = id -> StoredRecords.precedesCheckpoint(id, ownCheckpoint);
      stored.visitFiles(isContinued, counter);
      stored.visitReplays(ownCheckpoint.getInput().getReplay(), isContinued, counter);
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
    if (movedIds.isEmpty() || !stored.hasCatalog()) {
      return Optional.empty();
    }
    return editor
        .prepareRemoval(
            metadata,
            file -> file.checkpointId() > ownCheckpoint.getCheckpointId(),
            record -> movedIds.contains(record.path("id").asString()),
            false,
            false,
            _ -> {})
        .command();
  }

  private void writeSupersededRecords(
      KeptRecordWriter writer, long checkpointId, boolean isAmbiguous) throws IOException {
    matchedCountsByDigest.clear();
    StoredRecords.Visitor selector =
        (json, record) -> {
          boolean wasAmbiguous = RecordJson.isAmbiguous(json);

          if (!selectRecord(json, record, checkpointId)) {
            return;
          }
          if (RecordJson.isAmbiguous(json) != isAmbiguous) {
            if (!isAmbiguous) {
              deferredDigests.add(computeDigest(record));
            }
            return;
          }
          boolean isUnresolved = json.has("id") || record.getCheckpointId() == checkpointId;
          if (addOccurrence(record, wasAmbiguous, isUnresolved)) {
            List<Long> formerIds = new ArrayList<>();
            // A replay is immutable, so its record remains available under its former IDs.
            if (json.has("id")) {
              movedIds.add(json.path("id").asString());
              formerIds.addAll(record.getFormerCheckpointIdsList());
              formerIds.add(wasAmbiguous ? -record.getCheckpointId() : record.getCheckpointId());
            }

            if (!isOwn && !savepointCountsByDigest.isEmpty()) {
              writtenCountsByDigest.merge(
                  addAmbiguity(computeDigest(record), isAmbiguous), 1, Integer::sum);
            }
            writer.writeRecord(json, formerIds);
          }
        };
    stored.visitFiles(this::isSuperseded, selector);
    stored.visitReplays(ReplayPosition.getDefaultInstance(), this::isSuperseded, selector);
    replaced.visitHeldRecords(checkpointId, skipped, selector);
  }

  /** An ambiguous record that remains listed needs no second copy. */
  private void countAmbiguousRecord(ObjectNode json, ReplayRecord record) {
    if (RecordJson.isAmbiguous(json) && deferredDigests.contains(computeDigest(record))) {
      keptCountsByDigest.merge(computeDigest(record), 1, Integer::sum);
    }
  }

  private boolean isSuperseded(long checkpointId) {
    return checkpointId > ownCheckpoint.getCheckpointId();
  }

  /** Returns whether {@code record} is needed, and updates its ambiguity in {@code json}. */
  private boolean selectRecord(ObjectNode json, ReplayRecord record, long checkpointId) {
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
            && !record.getFromReplay()
            && !repetitions.isSuperseded(ownCheckpoint.getCheckpointId())
            && !repetitions.isSuperseded(record.getCheckpointId());
    // The checkpoint of an empty restore has no position, but has the records of skipped input.
    boolean lacksPositions = isOwn && !skipped.hasReflectedPositions();
    // Any other state can precede a dropped split, or have all of its records. A restore can
    // also have given it a compacted record that follows its position.
    boolean mayBeInState =
        mayDeriveFromTimer
            || skipped.mayBeOfDroppedSplit(record)
            || (areReplaysUnknown && !json.has("id"))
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
    int count = savepointCountsByDigest.getOrDefault(digest, 0);
    return count > 0
        && requireNonNull(matchedCountsByDigest.merge(digest, 1, Integer::sum)) <= count;
  }

  /** Returns whether a kept record stands for the savepoint's {@code line}. Each does so once. */
  private boolean removeKeptOccurrence(byte[] line) {
    ObjectNode json = RecordJson.parseRecord(line, line.length);
    long digest = computeDigest(RecordJson.createReplayRecord(json, 0));
    Integer remainingCount =
        writtenCountsByDigest.computeIfPresent(
            addAmbiguity(digest, RecordJson.isAmbiguous(json)), (_, count) -> count - 1);
    return remainingCount != null && remainingCount >= 0;
  }

  /** Returns false for a repetition of a record that is already kept. */
  private boolean addOccurrence(ReplayRecord record, boolean wasAmbiguous, boolean isUnresolved) {
    long digest = computeDigest(record);
    int count = countOccurrence(new Occurrence(digest, record.getCheckpointId(), wasAmbiguous));
    boolean isCurrent = !wasAmbiguous && !repetitions.isSuperseded(record.getCheckpointId());
    boolean lacksOrigin = record.getPartition().isEmpty();
    if (isCurrent && lacksOrigin && !record.getFromReplay()) {
      count = Math.max(count, countOccurrence(new Occurrence(digest, FIRST_REJECTIONS, false)));
    }
    // Version 0.1.0, which stored no payload, listed a record again after a restore.
    if (isCurrent && isUnresolved && (lacksOrigin || record.hasPayload())) {
      count = Math.max(count, countOccurrence(new Occurrence(digest, UNRESOLVED_RECORDS, false)));
    }
    if (count <= keptCountsByDigest.getOrDefault(digest, 0)) {
      return false;
    }
    keptCountsByDigest.put(digest, count);
    return true;
  }

  private int countOccurrence(Occurrence occurrence) {
    return requireNonNull(occurrenceCounts.merge(occurrence, 1, Integer::sum));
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
  private long computeDigest(ReplayRecord record) {
    ReplayRecord.Builder identity =
        skipped.normalizeOrigin(record).toBuilder()
            .clearCheckpointId()
            .clearFormerCheckpointIds()
            .clearPartitionShared()
            .clearFromReplay()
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
