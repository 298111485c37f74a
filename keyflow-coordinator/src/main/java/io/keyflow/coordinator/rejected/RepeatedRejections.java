package io.keyflow.coordinator.rejected;

import io.keyflow.api.graph.JobGraph;
import io.keyflow.api.graph.SideOutput;
import io.keyflow.checkpoint.Resubmissions;
import io.keyflow.coordinator.restore.SkippedInput;
import io.keyflow.protocol.rejected.ResubmissionPosition;
import io.keyflow.protocol.rejected.ResubmittedRecord;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.stream.LongStream;

/**
 * Finds the rejected records whose resubmission would repeat that of another record with the same
 * origin. One source record is rejected again, possibly by another stage or in another form, after
 * a resubmission and after a restore that reads it again.
 *
 * <p>Thread ownership: confined to one thread.
 */
public final class RepeatedRejections {
  /** The digests are those of the key, and of the schema and inputs that the stage had. */
  private record Rejection(
      long checkpointId,
      String stage,
      String splitIdentity,
      long keyDigest,
      long typeDigest,
      boolean isResubmitted) {
    Rejection(ResubmittedRecord record, boolean isResubmitted) {
      this(
          record.getCheckpointId(),
          record.getStage().intern(),
          record.getSplitIdentity().intern(),
          DigestMultiset.computeDigest(
              ResubmittedRecord.newBuilder().setKey(record.getKey()).build()),
          DigestMultiset.computeDigest(
              ResubmittedRecord.newBuilder()
                  .setSchema(record.getSchema())
                  .setInputNames(record.getInputNames())
                  .build()),
          isResubmitted);
    }
  }

  private final JobGraph graph;
  private final SkippedInput skipped;
  private final ResubmissionPosition position;
  private final LongStream.Builder originBuilder = LongStream.builder();
  private final LongStream.Builder trackedOriginBuilder = LongStream.builder();
  private DigestMultiset origins = new DigestMultiset(LongStream.empty());

  /** The origins that can have been rejected again. */
  private DigestMultiset trackedOrigins = origins;

  private boolean hasTrackedOrigin;

  /** Omits the origins with only one record, of which there can be millions. */
  private final Map<Long, Set<Rejection>> rejectionsByOrigin = new HashMap<>();

  /** The first origin that was seen for a line of a file, which can have had several names. */
  private final Map<Long, Long> firstOriginsByLine = new HashMap<>();

  /**
   * Where names do not tell splits apart: the digest of the records at an offset, or 0 if they
   * differ.
   */
  private final Map<Long, Long> digestsByOffset = new HashMap<>();

  /**
   * The origins that follow the restored state's positions, although its past has their records.
   */
  private final Set<Long> keptOrigins = new HashSet<>();

  private long firstOriginLossCheckpointId = Long.MAX_VALUE;

  /** {@code position} is that of the state that the restore replaces. */
  public RepeatedRejections(JobGraph graph, ResubmissionPosition position, SkippedInput skipped) {
    this.graph = graph;
    this.skipped = skipped;
    this.position = position;
  }

  /** Tracks the origin of {@code record} if it can have been rejected again. */
  void addOrigin(ResubmittedRecord record, long digest, boolean isResubmitted) {
    if (isResubmitted && !record.getPartition().isEmpty() && skipped.mayLoseOrigin(record)) {
      firstOriginLossCheckpointId = Math.min(firstOriginLossCheckpointId, record.getCheckpointId());
    }
    long origin = identifyOrigin(record);
    originBuilder.add(origin);
    if (isResubmitted || Resubmissions.isSuperseded(position, record.getCheckpointId())) {
      hasTrackedOrigin = true;
      trackedOriginBuilder.add(origin);
      if (!record.getPartition().isEmpty() && !skipped.hasStableSplitName(record)) {
        firstOriginLossCheckpointId = 0;
        digestsByOffset.merge(identifyOffset(record), digest, RepeatedRejections::mergeDigests);
        firstOriginsByLine.putIfAbsent(identifyLine(record), origin);
      }
    }
  }

  /**
   * Adds a resubmitted record of the restored state's past. A restore can have kept it ahead of the
   * position of a compacted partition.
   */
  void addContinuedRecord(ResubmittedRecord record) {
    if (!record.getPartition().isEmpty()
        && !skipped.canBeRenamed(record)
        && skipped.mayIncludeOrigin(record)) {
      keptOrigins.add(identifyOrigin(record));
    }
  }

  void addHeldOrigin(ResubmittedRecord record) {
    originBuilder.add(identifyOrigin(record));
  }

  /** Follows all calls of {@link #addOrigin} and {@link #addHeldOrigin}. */
  void indexOrigins() {
    origins = new DigestMultiset(originBuilder.build());
    trackedOrigins = new DigestMultiset(trackedOriginBuilder.build());
  }

  /** Adds a listed, held or resubmitted record, after {@link #indexOrigins}. */
  void addRejection(ResubmittedRecord record, long digest, boolean isResubmitted) {
    if (!record.getPartition().isEmpty() && !digestsByOffset.isEmpty()) {
      digestsByOffset.computeIfPresent(
          identifyOffset(record), (_, other) -> mergeDigests(other, digest));
    }
    long origin = identifyOrigin(record);
    if (trackedOrigins.containsDigest(origin)
        && origins.hasDigestAt(origins.findFirstIndex(origin) + 1, origin)) {
      rejectionsByOrigin
          .computeIfAbsent(origin, _ -> HashSet.newHashSet(2))
          .add(new Rejection(record, isResubmitted));
    }
  }

  /** Returns whether the replaced state does not continue {@code checkpointId}. */
  boolean isSuperseded(long checkpointId) {
    return Resubmissions.isSuperseded(position, checkpointId);
  }

  boolean isEmpty() {
    return !hasTrackedOrigin;
  }

  /**
   * Returns whether another record can stand for the same event, although the origins do not show
   * it.
   */
  boolean mayBeRepetition(ResubmittedRecord record, long digest) {
    if (!record.getPartition().isEmpty()) {
      return (record.getFromResubmission() && keptOrigins.contains(identifyOrigin(record)))
          || (!digestsByOffset.isEmpty() && mayHaveOtherName(record, digest));
    }
    long checkpointId = record.getCheckpointId();
    if (!record.getStage().isEmpty()
        && (Resubmissions.isSuperseded(position, checkpointId)
            || checkpointId > firstOriginLossCheckpointId)) {
      return true;
    }
    Set<Rejection> rejections = rejectionsByOrigin.getOrDefault(identifyOrigin(record), Set.of());
    return rejections.contains(new Rejection(record, true))
        && rejections.stream().anyMatch(other -> other.checkpointId() > checkpointId);
  }

  boolean isRepetition(ResubmittedRecord record) {
    if (record.getPartition().isEmpty()) {
      return false;
    }
    var rejection = new Rejection(record, false);
    return rejectionsByOrigin.getOrDefault(identifyOrigin(record), Set.of()).stream()
        .anyMatch(other -> hasSameSplit(record, other) && isCoveredBy(rejection, other));
  }

  private boolean mayHaveOtherName(ResubmittedRecord record, long digest) {
    if (record.getSplitIdentity().isEmpty()) {
      // The replaced state's offsets do not show which files a superseded state had read.
      return (isSuperseded(record.getCheckpointId()) && skipped.canBeRenamed(record))
          || digestsByOffset.getOrDefault(identifyOffset(record), digest) != digest;
    }
    long origin = identifyOrigin(record);
    return firstOriginsByLine.getOrDefault(identifyLine(record), origin) != origin;
  }

  /** {@code other} has the split name and the offset of {@code record}. */
  private boolean hasSameSplit(ResubmittedRecord record, Rejection other) {
    if (!record.getSplitIdentity().isEmpty() && !other.splitIdentity().isEmpty()) {
      return record.getSplitIdentity().equals(other.splitIdentity());
    }
    return skipped.hasStableSplitName(record)
        || (record.getFromResubmission()
            && other.isResubmitted()
            && other.checkpointId() < record.getCheckpointId());
  }

  private boolean isCoveredBy(Rejection rejection, Rejection other) {
    boolean isOtherCurrent = !Resubmissions.isSuperseded(position, other.checkpointId());
    boolean isOtherEarlier = other.checkpointId() < rejection.checkpointId();
    boolean isSameStage = other.stage().equals(rejection.stage());
    if (!Resubmissions.isSuperseded(position, rejection.checkpointId())) {
      // The replaced state has read its input once, so only a resubmission repeats a rejection in
      // it.
      return isOtherCurrent
          && isOtherEarlier
          && other.isResubmitted()
          && (isSameStage
              ? other.keyDigest() == rejection.keyDigest()
                  && other.typeDigest() != rejection.typeDigest()
              : isUpstream(other.stage(), rejection.stage()));
    }
    return other.checkpointId() != rejection.checkpointId()
        && (isOtherCurrent
            || (isSameStage ? isOtherEarlier : isUpstream(other.stage(), rejection.stage())));
  }

  /** An empty name stands for the source. */
  private boolean isUpstream(String upstreamName, String stageName) {
    if (upstreamName.isEmpty()) {
      return true;
    }
    Set<String> names = new HashSet<>(Set.of(stageName));
    for (int previousCount = 0; previousCount < names.size(); ) {
      previousCount = names.size();
      for (var stage : graph.stages()) {
        if (names.contains(stage.name())) {
          stage.inputs().stream()
              .flatMap(input -> input.origins().nodeNames().stream())
              .forEach(name -> names.add(name.split(SideOutput.ORIGIN_SEPARATOR, 2)[0]));
        }
      }
    }
    return names.contains(upstreamName);
  }

  private static long mergeDigests(long first, long second) {
    return first == second ? first : 0;
  }

  private long identifyOffset(ResubmittedRecord record) {
    return DigestMultiset.computeDigest(reduceToOffset(record).build());
  }

  private long identifyLine(ResubmittedRecord record) {
    return DigestMultiset.computeDigest(
        reduceToOffset(record).setSplitIdentity(record.getSplitIdentity()).build());
  }

  /** Keeps the split's name only if that cannot change. */
  private ResubmittedRecord.Builder reduceToOffset(ResubmittedRecord record) {
    return ResubmittedRecord.newBuilder()
        .setPartition(skipped.canBeRenamed(record) ? "" : record.getPartition())
        .setOffset(record.getOffset());
  }

  /**
   * Without an origin, uses what a resubmission preserves: output's content, or an event's
   * timestamp.
   */
  private long identifyOrigin(ResubmittedRecord record) {
    ResubmittedRecord.Builder origin = ResubmittedRecord.newBuilder();
    if (!record.getPartition().isEmpty()) {
      ResubmittedRecord normalized = skipped.normalizeOrigin(record);
      origin
          .setSource(normalized.getSource())
          .setPartition(normalized.getPartition())
          .setOffset(record.getOffset());
    } else if (record.getStage().isEmpty()) {
      origin.setSink(record.getSink()).setKey(record.getKey()).setValue(record.getValue());
    } else {
      origin.setTimestampMillis(record.getTimestampMillis());
    }
    return DigestMultiset.computeDigest(origin.build());
  }
}
