package io.keyflow.coordinator.rejected;

import io.keyflow.api.codec.ByteWriter;
import io.keyflow.api.connector.CheckpointStore;
import io.keyflow.checkpoint.BlockEntry;
import io.keyflow.checkpoint.CheckpointObjectReader;
import io.keyflow.checkpoint.Resubmissions;
import io.keyflow.protocol.manifest.CheckpointObject;
import io.keyflow.protocol.manifest.Manifest;
import io.keyflow.protocol.rejected.RejectedCatalog;
import io.keyflow.protocol.rejected.RemovedLines;
import io.keyflow.protocol.rejected.Resubmission;
import io.keyflow.protocol.rejected.ResubmissionPosition;
import io.keyflow.protocol.rejected.ResubmittedRecord;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.random.RandomGenerator;
import java.util.stream.LongStream;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.node.ObjectNode;

/**
 * Copies the rejected records of a cluster whose log is lost to the cluster that continues from one
 * of its checkpoints. The copies are output of the imported checkpoint, so they are stored exactly
 * if that restore commits, and a restore that has failed changes no listed record.
 *
 * <p>Only the log said whether the catalogs and resubmissions since the last sweep had committed,
 * so this class relies on neither. A line that no sweep has removed is copied, unless a
 * resubmission has its record. The records of the resubmissions that the checkpoint does not
 * reflect are stored again. So each record is either in the restored state or listed once; at
 * worst, one whose deletion was interrupted is listed again, and one that only one of two competing
 * resubmissions has is listed as ambiguous.
 *
 * <p>Thread ownership: confined to one thread. Every method blocks.
 */
public final class PredecessorRecords {
  static final String UNAPPLIED_CAUSE =
      "The restored checkpoint does not reflect the replay of this record";

  @FunctionalInterface
  private interface RecordVisitor {
    void visitRecord(long sequence, ResubmittedRecord record, boolean isApplied) throws IOException;
  }

  private final CheckpointStore store;
  private final ControlObjects objects;
  private final Manifest restored;
  private final ResubmissionPosition position;
  private final long checkpointId;
  private final LegacyRepetitions repetitions = new LegacyRepetitions();
  private final List<String> damageDescriptions = new ArrayList<>();

  /** {@code checkpointId} is that of the new cluster's first checkpoint. */
  public PredecessorRecords(
      CheckpointStore store, RandomGenerator random, Manifest restored, long checkpointId) {
    this.store = store;
    this.objects = new ControlObjects(store, random);
    this.restored = restored;
    this.position = restored.getInput().getResubmission();
    this.checkpointId = checkpointId;
  }

  /** Returns the object with the records, or the default instance if there is no record. */
  public CheckpointObject copyRecords(String objectName) throws IOException {
    String predecessorId = restored.getClusterId();
    if (predecessorId.isEmpty()) {
      return CheckpointObject.getDefaultInstance();
    }
    long sweptSequence = objects.readCommittedVersion(predecessorId);
    List<Resubmission> resubmissions = listIntactResubmissions(predecessorId, sweptSequence);
    Resubmitted resubmitted = indexResubmissions(resubmissions, sweptSequence);
    List<Optional<RejectedCatalog>> catalogs = objects.readAllCatalogs(predecessorId);
    RemainingFiles remaining = RemainingFiles.readFilesWithoutLog(store, objects, predecessorId);
    try (var writer = new KeptRecordWriter(store, objectName, checkpointId)) {
      for (RejectedFile file : remaining.files()) {
        if (!isInputReadAgain(file.checkpointId())) {
          copyFile(file, remaining.copyRemovedIndexes(file), catalogs, resubmitted, writer);
        }
      }
      visitResubmissions(
          Resubmissions.listPending(resubmissions, position),
          (_, record, isApplied) -> {
            if (!isApplied && !isInputReadAgain(record.getCheckpointId())) {
              ByteWriter line =
                  Resubmissions.formatFailedRecord(record, UNAPPLIED_CAUSE).finishJson();
              writer.writeRecord(
                  RecordJson.parseRecord(line.getArray(), line.getPosition()), List.of());
            }
          });
      return writer.commitObject();
    }
  }

  /**
   * Describes the damaged resubmissions for which {@link #copyRecords} can have lost or repeated
   * records.
   */
  public List<String> describeDamage() {
    return List.copyOf(damageDescriptions);
  }

  private List<Resubmission> listIntactResubmissions(String predecessorId, long sweptSequence)
      throws IOException {
    List<Resubmission> resubmissions = new ArrayList<>();
    for (Resubmission resubmission : objects.listAllResubmissions(predecessorId)) {
      try {
        CheckpointObjectReader reader = Resubmissions.openResubmission(store, resubmission);
        reader.readBlocks(reader.readIndex(), (_, _, _) -> {});
        resubmissions.add(resubmission);
      } catch (IOException e) {
        StoredRecords.skipDamagedObject(resubmission.getObjectName(), e);
        if (resubmission.getSequence() >= position.getSequence()
            || resubmission.getSequence() > sweptSequence) {
          damageDescriptions.add(
              "the damaged replay %s: its records are lost, or listed again"
                  .formatted(resubmission.getObjectName()));
        }
      }
    }
    return resubmissions;
  }

  private boolean isInputReadAgain(long rejectingId) {
    return rejectingId > restored.getCheckpointId()
        || Resubmissions.isSuperseded(position, rejectingId);
  }

  /**
   * The records of resubmissions that the files can still have.
   *
   * @param certain those that are in the restored state, or are copied from their resubmission
   * @param ambiguous those that are in the restored state only if their resubmission has committed
   */
  private record Resubmitted(DigestMultiset certain, DigestMultiset ambiguous) {}

  private Resubmitted indexResubmissions(List<Resubmission> resubmissions, long sweptSequence)
      throws IOException {
    Set<Long> competingSequences = new HashSet<>();
    for (Resubmission resubmission : resubmissions) {
      long sequence = resubmission.getSequence();
      if (sequence > sweptSequence
          && objects.hasCompetingCatalogs(restored.getClusterId(), sequence)) {
        competingSequences.add(sequence);
      }
    }
    LongStream.Builder certain = LongStream.builder();
    LongStream.Builder ambiguous = LongStream.builder();
    visitResubmissions(
        resubmissions,
        (sequence, record, isApplied) -> {
          // A sweep has removed the lines of an applied resubmission, unless it has not committed.
          if (isApplied && competingSequences.contains(sequence)) {
            ambiguous.add(computeDigest(record));
          } else if (!isApplied || sequence > sweptSequence) {
            certain.add(computeDigest(record));
          }
        });
    return new Resubmitted(
        new DigestMultiset(certain.build()), new DigestMultiset(ambiguous.build()));
  }

  /**
   * A command that did not commit, and was repeated, has left two resubmissions with one sequence.
   * Their common records are visited once.
   */
  private void visitResubmissions(List<Resubmission> resubmissions, RecordVisitor visitor)
      throws IOException {
    Map<Long, long[]> digestsBySequence = new TreeMap<>();
    for (Resubmission resubmission : resubmissions) {
      long[] earlier = digestsBySequence.getOrDefault(resubmission.getSequence(), new long[0]);
      LongStream added =
          visitResubmission(resubmission, new DigestMultiset(Arrays.stream(earlier)), visitor);
      digestsBySequence.put(
          resubmission.getSequence(), LongStream.concat(Arrays.stream(earlier), added).toArray());
    }
  }

  /** Returns the digests of the resubmission's records, without the {@code earlier} ones. */
  private LongStream visitResubmission(
      Resubmission resubmission, DigestMultiset earlier, RecordVisitor visitor) throws IOException {
    CheckpointObjectReader reader = Resubmissions.openResubmission(store, resubmission);
    List<BlockEntry> blocks = reader.readIndex();
    int appliedBlockCount =
        resubmission.getSequence() < position.getSequence()
            ? blocks.size()
            : resubmission.getSequence() == position.getSequence() ? position.getBlockIndex() : 0;
    LongStream.Builder digests = LongStream.builder();
    int[] blockIndex = {0};
    reader.readBlocks(
        blocks,
        (_, entry, content) -> {
          boolean isApplied = blockIndex[0]++ < appliedBlockCount;
          for (ResubmittedRecord record :
              Resubmissions.decodeBlock(content, entry.rawSizeBytes())) {
            long digest = computeDigest(record);
            if (!earlier.removeDigest(digest)) {
              digests.add(digest);
              visitor.visitRecord(resubmission.getSequence(), record, isApplied);
            }
          }
        });
    return digests.build();
  }

  private void copyFile(
      RejectedFile file,
      BitSet committedRemovals,
      List<Optional<RejectedCatalog>> catalogs,
      Resubmitted resubmitted,
      KeptRecordWriter writer)
      throws IOException {
    // The catalogs tell which of two equal records a resubmission has. A corrupt one can have
    // removed any.
    boolean isFileRemoved =
        catalogs.stream()
            .anyMatch(
                catalog -> catalog.isEmpty() || RemainingFiles.isRemoved(catalog.get(), file));
    var removedIndexes = new BitSet();
    for (RejectedCatalog catalog : catalogs.stream().flatMap(Optional::stream).toList()) {
      RemovedLines removed =
          catalog.getFilesOrDefault(file.name(), RemovedLines.getDefaultInstance());
      removedIndexes.or(BitSet.valueOf(removed.getLineIndexes().toByteArray()));
    }
    try (var lines = new LineReader(store, file, 0, 0)) {
      while (lines.readLine()) {
        if (lines.isBlank() || committedRemovals.get(lines.getLineIndex())) {
          continue;
        }
        ObjectNode json = RecordJson.describeRecord(file, lines, position);
        boolean mayBeResubmitted = isFileRemoved || removedIndexes.get(lines.getLineIndex());
        if (isRecordNeeded(json, file, mayBeResubmitted, resubmitted)) {
          writer.writeRecord(json, List.of());
        }
      }
    }
  }

  /** Also marks {@code json} as ambiguous if the restored state may have its record. */
  private boolean isRecordNeeded(
      ObjectNode json, RejectedFile file, boolean mayBeResubmitted, Resubmitted resubmitted) {
    ResubmittedRecord record;
    try {
      record = RecordJson.createResubmittedRecord(json, file.checkpointId());
    } catch (IllegalArgumentException | JacksonException _) {
      return true; // A damaged record stays listed, so that an operator can read it.
    }
    if (mayBeResubmitted && resubmitted.certain().removeDigest(computeDigest(record))) {
      return false;
    }
    if (mayBeResubmitted && resubmitted.ambiguous().removeDigest(computeDigest(record))) {
      RecordJson.markAmbiguous(json, checkpointId);
    }
    return !repetitions.isRepetition(json, record);
  }

  /** Omits the fields that are not content. */
  static long computeDigest(ResubmittedRecord record) {
    return DigestMultiset.computeDigest(
        record.toBuilder().clearPartitionShared().clearLate().clearSink().build());
  }
}
