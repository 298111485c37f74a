package io.keyflow.coordinator.rejected;

import io.keyflow.api.codec.ByteWriter;
import io.keyflow.api.connector.CheckpointStore;
import io.keyflow.checkpoint.CheckpointObjectReader;
import io.keyflow.checkpoint.CorruptCheckpointException;
import io.keyflow.checkpoint.Resubmissions;
import io.keyflow.protocol.manifest.CheckpointObject;
import io.keyflow.protocol.manifest.Manifest;
import io.keyflow.protocol.metadata.ClusterMetadata;
import io.keyflow.protocol.rejected.RejectedCatalog;
import io.keyflow.protocol.rejected.Resubmission;
import io.keyflow.protocol.rejected.ResubmissionPosition;
import io.keyflow.protocol.rejected.ResubmittedRecord;
import io.keyflow.runtime.Failures;
import java.io.IOException;
import java.util.BitSet;
import java.util.List;
import java.util.function.LongPredicate;
import java.util.random.RandomGenerator;
import java.util.stream.LongStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.node.ObjectNode;

/**
 * Reads one cluster's rejected records and resubmissions for a savepoint or a restore. Both skip a
 * corrupt or missing catalog, which only removes records. A restore must remain possible on a
 * damaged store, so it also skips such a resubmission.
 *
 * <p>Thread ownership: confined to one thread. Every method blocks.
 */
public final class StoredRecords {
  private static final Logger LOG = LoggerFactory.getLogger(StoredRecords.class);

  @FunctionalInterface
  interface Visitor {
    /** Receives both forms of a record. {@code json} has an ID if the record is listed. */
    void visitRecord(ObjectNode json, ResubmittedRecord record) throws IOException;
  }

  @FunctionalInterface
  private interface FailureHandler {
    void handleFailure(String objectName, IOException failure) throws IOException;
  }

  private final CheckpointStore store;
  private final RemainingFiles remaining;
  private final List<Resubmission> resubmissions;
  private final boolean hasCatalog;

  /** The records of any later resubmission can still be among the remaining ones. */
  private long lastRemovedSequence = Long.MAX_VALUE;

  private StoredRecords(
      CheckpointStore store,
      RemainingFiles remaining,
      List<Resubmission> resubmissions,
      boolean hasCatalog) {
    this.store = store;
    this.remaining = remaining;
    this.resubmissions = resubmissions;
    this.hasCatalog = hasCatalog;
  }

  public static StoredRecords openWithLog(
      CheckpointStore store, RandomGenerator random, ClusterMetadata metadata) throws IOException {
    List<Resubmission> resubmissions = metadata.getOutput().getResubmissionsList();
    try {
      return new StoredRecords(
          store,
          RemainingFiles.readFiles(store, new ControlObjects(store, random), metadata),
          resubmissions,
          true);
    } catch (IOException e) {
      skipDamagedObject(metadata.getOutput().getCatalogName(), e);
      return new StoredRecords(
          store, listAllFiles(store, metadata.getClusterId()), resubmissions, false);
    }
  }

  public static StoredRecords openWithoutLog(
      CheckpointStore store, RandomGenerator random, String clusterId) throws IOException {
    var objects = new ControlObjects(store, random);
    RemainingFiles remaining = RemainingFiles.readFilesWithoutLog(store, objects, clusterId);
    var records =
        new StoredRecords(store, remaining, objects.listAllResubmissions(clusterId), false);
    records.lastRemovedSequence = objects.readCommittedVersion(clusterId);
    return records;
  }

  /** Returns whether the catalog that {@code metadata} names is missing or corrupt. */
  public static boolean isCatalogDamaged(
      CheckpointStore store, RandomGenerator random, ClusterMetadata metadata) throws IOException {
    try {
      var _ = new ControlObjects(store, random).readCatalog(metadata);
      return false;
    } catch (IOException e) {
      skipDamagedObject(metadata.getOutput().getCatalogName(), e);
      return true;
    }
  }

  /** Writes the records that the state of {@code checkpoint} lacks to a savepoint. */
  public CheckpointObject copyToSavepoint(
      Manifest checkpoint, CheckpointStore target, String objectName) throws IOException {
    ResubmissionPosition position = checkpoint.getInput().getResubmission();
    LongPredicate isIncluded = id -> precedesCheckpoint(id, checkpoint);
    try (var writer = new KeptRecordWriter(target, objectName, checkpoint.getCheckpointId())) {
      Visitor copier = (json, _) -> writer.writeRecord(json, List.of());
      visitResubmissions(position, isIncluded, copier, StoredRecords::failSavepoint);
      visitFiles(isIncluded, copier);
      return writer.commitObject();
    }
  }

  /** Returns whether {@code checkpoint} continues the checkpoint {@code earlierId}. */
  static boolean precedesCheckpoint(long earlierId, Manifest checkpoint) {
    return earlierId <= checkpoint.getCheckpointId()
        && !Resubmissions.isSuperseded(checkpoint.getInput().getResubmission(), earlierId);
  }

  boolean hasResubmissions() {
    return !resubmissions.isEmpty();
  }

  boolean hasCatalog() {
    return hasCatalog;
  }

  void visitFiles(LongPredicate checkpointFilter, Visitor visitor) throws IOException {
    for (RejectedFile file : remaining.files()) {
      if (!checkpointFilter.test(file.checkpointId())) {
        continue;
      }
      BitSet removed = remaining.copyRemovedIndexes(file);
      try (var lines = new LineReader(store, file, 0, 0)) {
        while (lines.readLine()) {
          if (!lines.isBlank() && !removed.get(lines.getLineIndex())) {
            ObjectNode json =
                RecordJson.describeRecord(file, lines, ResubmissionPosition.getDefaultInstance());
            ResubmittedRecord record;
            try {
              record = RecordJson.createResubmittedRecord(json, file.checkpointId());
            } catch (IllegalArgumentException | JacksonException e) {
              LOG.warn(
                  "Continuing without the damaged record {}: {}", json.path("id"), e.toString());
              continue;
            }
            visitor.visitRecord(json, record);
          }
        }
      }
    }
  }

  /** Visits the resubmitted records from {@code start} on, except those that are still listed. */
  void visitResubmissions(
      ResubmissionPosition start, LongPredicate checkpointFilter, Visitor visitor)
      throws IOException {
    visitResubmissions(start, checkpointFilter, visitor, StoredRecords::skipDamagedObject);
  }

  private void visitResubmissions(
      ResubmissionPosition start,
      LongPredicate checkpointFilter,
      Visitor visitor,
      FailureHandler failureHandler)
      throws IOException {
    LongStream.Builder digests = LongStream.builder();
    if (!resubmissions.isEmpty() && resubmissions.getLast().getSequence() > lastRemovedSequence) {
      visitFiles(
          checkpointFilter, (_, record) -> digests.add(PredecessorRecords.computeDigest(record)));
    }
    var listed = new DigestMultiset(digests.build());
    for (Resubmission resubmission : Resubmissions.listPending(resubmissions, start)) {
      boolean mayBeListed = resubmission.getSequence() > lastRemovedSequence;
      listed.undoRemovals();
      CheckpointObjectReader reader = Resubmissions.openResubmission(store, resubmission);
      int firstIndex =
          resubmission.getSequence() == start.getSequence() ? start.getBlockIndex() : 0;
      try {
        reader.readBlocks(
            reader.readIndex().stream().skip(firstIndex).toList(),
            (_, entry, content) -> {
              for (ResubmittedRecord record :
                  Resubmissions.decodeBlock(content, entry.rawSizeBytes())) {
                if (checkpointFilter.test(record.getCheckpointId())
                    && !(mayBeListed
                        && listed.removeDigest(PredecessorRecords.computeDigest(record)))) {
                  ByteWriter line =
                      Resubmissions.formatRecord(record, PredecessorRecords.UNAPPLIED_CAUSE)
                          .finishJson();
                  visitor.visitRecord(
                      RecordJson.parseRecord(line.getArray(), line.getPosition()), record);
                }
              }
            });
      } catch (IOException e) {
        failureHandler.handleFailure(resubmission.getObjectName(), e);
      }
    }
  }

  private static RemainingFiles listAllFiles(CheckpointStore store, String clusterId)
      throws IOException {
    return new RemainingFiles(
        RejectedCatalog.getDefaultInstance(),
        RejectedFile.listAllFiles(store, clusterId),
        List.of());
  }

  private static void failSavepoint(String name, IOException failure) throws IOException {
    if (!CorruptCheckpointException.isDataFailure(failure)) {
      throw failure;
    }
    throw new IOException(
        "The savepoint would lack the records of the queued replay %s: %s. Repair that object, or drop it with `keyflow restore --skip-missing-input`."
            .formatted(name, Failures.describeFailure(failure)),
        failure);
  }

  static void skipDamagedObject(String name, IOException failure) throws IOException {
    if (!CorruptCheckpointException.isDataFailure(failure)) {
      throw failure;
    }
    LOG.warn("Continuing without {}: {}", name, Failures.describeFailure(failure));
  }
}
