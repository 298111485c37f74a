package io.keyflow.coordinator.rejected;

import io.keyflow.api.codec.ByteWriter;
import io.keyflow.api.connector.CheckpointStore;
import io.keyflow.checkpoint.BlockEntry;
import io.keyflow.checkpoint.CheckpointObjectReader;
import io.keyflow.checkpoint.OutputRecords;
import io.keyflow.checkpoint.Resubmissions;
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
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.random.RandomGenerator;
import java.util.stream.LongStream;

/**
 * Copies the rejected records of a cluster whose log is lost to the cluster that continues from one
 * of its checkpoints. The copies become visible when that restore commits.
 *
 * <p>Only the log said whether the catalogs and resubmissions since the last sweep had committed,
 * so this class relies on neither. A line that no sweep has removed is copied, unless a
 * resubmission has its record. The records of the resubmissions that the checkpoint does not
 * reflect are stored again. So each record is either in the restored state or listed once; at
 * worst, one whose deletion was interrupted is listed again.
 *
 * <p>Thread ownership: confined to one thread. Every method blocks.
 */
public final class PredecessorRecords {
  static final String UNAPPLIED_CAUSE =
      "The restored checkpoint does not reflect the replay of this record";

  private final CheckpointStore store;
  private final ControlObjects objects;
  private final Manifest restored;
  private final ResubmissionPosition position;
  private final String clusterId;
  private final Map<String, LineWriter> writersBySink = new TreeMap<>();
  private final List<String> damageDescriptions = new ArrayList<>();
  private long recordCount;

  /** {@code clusterId} is that of the new cluster, which has no checkpoint yet. */
  public PredecessorRecords(
      CheckpointStore store, RandomGenerator random, Manifest restored, String clusterId) {
    this.store = store;
    this.objects = new ControlObjects(store, random);
    this.restored = restored;
    this.position = restored.getInput().getResubmission();
    this.clusterId = clusterId;
  }

  /** Replaces the copies of any restore that has failed, and returns the number of records. */
  public long copyRecords() throws IOException {
    for (RejectedFile file : RejectedFile.listAllFiles(store, clusterId)) {
      store.deleteObject(file.name());
    }
    String predecessorId = restored.getClusterId();
    if (predecessorId.isEmpty()) {
      return 0;
    }
    DigestMultiset resubmitted = copyUnappliedResubmissions(listIntactResubmissions(predecessorId));
    List<Optional<RejectedCatalog>> catalogs = objects.readAllCatalogs(predecessorId);
    RemainingFiles remaining = RemainingFiles.readFilesWithoutLog(store, objects, predecessorId);
    for (RejectedFile file : remaining.files()) {
      if (!isInputReadAgain(file.checkpointId())) {
        copyFile(file, remaining.copyRemovedIndexes(file), catalogs, resubmitted);
      }
    }
    return recordCount;
  }

  /**
   * Describes the damaged resubmissions for which {@link #copyRecords} can have lost or repeated
   * records.
   */
  public List<String> describeDamage() {
    return List.copyOf(damageDescriptions);
  }

  private List<Resubmission> listIntactResubmissions(String predecessorId) throws IOException {
    long sweptSequence = objects.readCommittedVersion(predecessorId);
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

  private boolean isInputReadAgain(long checkpointId) {
    return checkpointId > restored.getCheckpointId()
        || Resubmissions.isSuperseded(position, checkpointId);
  }

  /** Returns the records of all resubmissions, applied or not. */
  private DigestMultiset copyUnappliedResubmissions(List<Resubmission> resubmissions)
      throws IOException {
    Map<Long, long[]> digestsBySequence = new TreeMap<>();
    try {
      for (Resubmission resubmission : resubmissions) {
        // A command that did not commit, and was repeated, has left two resubmissions with one
        // sequence.
        long[] earlier = digestsBySequence.getOrDefault(resubmission.getSequence(), new long[0]);
        LongStream added =
            copyUnappliedRecords(resubmission, new DigestMultiset(Arrays.stream(earlier)));
        digestsBySequence.put(
            resubmission.getSequence(), LongStream.concat(Arrays.stream(earlier), added).toArray());
      }
      for (LineWriter writer : writersBySink.values()) {
        writer.commitFile();
      }
    } finally {
      for (LineWriter writer : writersBySink.values()) {
        writer.close();
      }
    }
    return new DigestMultiset(digestsBySequence.values().stream().flatMapToLong(Arrays::stream));
  }

  /** Returns the digests of the resubmission's records, without the {@code earlier} ones. */
  private LongStream copyUnappliedRecords(Resubmission resubmission, DigestMultiset earlier)
      throws IOException {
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
              if (!isApplied && !isInputReadAgain(record.getCheckpointId())) {
                storeRecord(record);
              }
            }
          }
        });
    return digests.build();
  }

  /**
   * The ID after the restored checkpoint's is free, because the new cluster's IDs are far higher.
   */
  private void storeRecord(ResubmittedRecord record) throws IOException {
    String sink = record.getSink().isEmpty() ? OutputRecords.REJECTED_SINK : record.getSink();
    LineWriter writer = writersBySink.get(sink);
    if (writer == null) {
      writer =
          new LineWriter(
              store, RejectedFile.getName(clusterId, restored.getCheckpointId() + 1, sink));
      writersBySink.put(sink, writer);
    }
    ByteWriter json = Resubmissions.formatFailedRecord(record, UNAPPLIED_CAUSE).finishJson();
    writer.writeLine(json.getArray(), json.getPosition());
    recordCount++;
  }

  /** Keeps the blank lines, and so the records' IDs. */
  private void copyFile(
      RejectedFile file,
      BitSet committedRemovals,
      List<Optional<RejectedCatalog>> catalogs,
      DigestMultiset resubmitted)
      throws IOException {
    // The catalogs tell which of two equal records a resubmission has. A corrupt one can have
    // removed
    // any.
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
    long previousCount = recordCount;
    try (var lines = new LineReader(store, file, 0, 0);
        var writer =
            new LineWriter(
                store, RejectedFile.getName(clusterId, file.checkpointId(), file.sink()))) {
      while (lines.readLine()) {
        boolean isOmitted =
            lines.isBlank()
                || committedRemovals.get(lines.getLineIndex())
                || ((isFileRemoved || removedIndexes.get(lines.getLineIndex()))
                    && resubmitted.removeDigest(computeDigest(file, lines)));
        writer.writeLine(lines.getLine().getArray(), isOmitted ? 0 : lines.getLine().getPosition());
        recordCount += isOmitted ? 0 : 1;
      }
      if (recordCount > previousCount) {
        writer.commitFile();
      }
    }
  }

  /** Omits the fields that are not content. */
  static long computeDigest(ResubmittedRecord record) {
    return DigestMultiset.computeDigest(
        record.toBuilder().clearPartitionShared().clearLate().clearSink().build());
  }

  private long computeDigest(RejectedFile file, LineReader lines) {
    return computeDigest(
        RecordJson.createResubmittedRecord(
            RecordJson.describeRecord(file, lines, position), file.checkpointId()));
  }
}
