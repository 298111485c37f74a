package io.keyflow.connectors.kafka;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.keyflow.api.connector.ResumePosition;
import io.keyflow.api.connector.SplitPosition;
import io.keyflow.api.connector.SplitUnavailableException;
import io.keyflow.connectors.kafka.LogFingerprint.RecordSample;
import java.io.IOException;
import java.util.Optional;
import org.apache.kafka.clients.Metadata;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.common.requests.FetchRequest;
import org.apache.kafka.common.requests.FetchResponse;
import org.jspecify.annotations.Nullable;

/**
 * The position, the validation and the lag of one partition in one assignment.
 *
 * <p>Invariants: the batches from {@code position} to {@code fetchOffset} are in the {@link
 * FetchQueue}, and they were fetched from a log that has the records before {@code position}.
 *
 * <p>Thread ownership: confined to the reader's thread.
 */
final class PartitionState {
  /**
   * What the next fetch must show. An assignment, a new leader, an error and a lost connection all
   * start at {@code RECORD}. The validating fetch also returns new records, so it usually costs no
   * round trip.
   */
  enum Validation {
    /** It starts at the last delivered record, and must return that record and its epoch. */
    RECORD,
    /**
     * That record was deleted or is corrupt. The fetch carries the last epoch for the broker to
     * check.
     */
    EPOCH,
    /** A check has failed. Nothing is fetched until {@link LossDiagnosis} finds no loss. */
    DIAGNOSIS,
    /**
     * The diagnosis has found no loss in the log of the present leader, which may lack the last
     * epoch.
     */
    VERIFIED,
    COMPLETE
  }

  private static final long CORRUPT_BATCH_BACKOFF_MILLIS = 1000;
  private static final long UNCONFIRMED_LEADER_REPORT_NANOS = SECONDS.toNanos(3);

  /** Exceeds the time between the fetches of a partition that receives records. */
  private static final long FETCH_INTERVAL_NANOS = MILLISECONDS.toNanos(100);

  private final TopicPartition partition;
  private final int splitIndex;
  private final ReplicaSelector replicas;
  private final PartitionHealth health;
  private String identity;
  private long position;
  private LogFingerprint fingerprint;
  private @Nullable ResumePosition resumePosition;
  private Validation validation = Validation.RECORD;
  private long fetchOffset;
  private Uuid fetchedTopicId = Uuid.ZERO_UUID;
  private long highWatermark = FetchResponse.INVALID_HIGH_WATERMARK;
  private long highWatermarkNanos = System.nanoTime();

  /** Up to this time, no other leader can have had records after the high watermark. */
  private long confirmedNanos = highWatermarkNanos;

  private long unconfirmedSinceNanos;
  private @Nullable IOException unconfirmedLeaderFailure;
  private boolean wasLeaderConfirmed;
  private boolean hasOmittedEpoch;
  private boolean isStartUnknown;
  private long lastCompactedOffset = -1;
  private boolean isIdle;
  private boolean isFetching;
  private boolean isResponseObsolete;
  private boolean isFetchedAlone;

  PartitionState(TopicPartition partition, int splitIndex, ResumePosition start)
      throws SplitUnavailableException {
    this.partition = partition;
    this.splitIndex = splitIndex;
    replicas = new ReplicaSelector(partition);
    health = new PartitionHealth(partition);
    identity = start.position().identity();
    position = start.position().offset();
    fingerprint = LogFingerprint.parseFingerprint(start);
    fetchOffset = position;
    isStartUnknown = LogFingerprint.isStartUnknown(start);
  }

  TopicPartition getPartition() {
    return partition;
  }

  int getSplitIndex() {
    return splitIndex;
  }

  ReplicaSelector getReplicas() {
    return replicas;
  }

  PartitionHealth getHealth() {
    return health;
  }

  @Nullable IOException getFailure() {
    IOException failure = health.getFailure(position);
    return failure == null ? unconfirmedLeaderFailure : failure;
  }

  /** Returns the offset after the delivered records. */
  long getPosition() {
    return position;
  }

  LogFingerprint getFingerprint() {
    return fingerprint;
  }

  /** Returns the same object until the position changes. */
  ResumePosition getResumePosition() {
    if (resumePosition == null || resumePosition.position().offset() != position) {
      resumePosition =
          new ResumePosition(
              new SplitPosition(TopicClient.getSplitId(partition), identity, position),
              isStartUnknown
                  ? LogFingerprint.UNKNOWN_START
                  : fingerprint.formatFingerprint(position));
    }
    return resumePosition;
  }

  void advancePosition(long offset) {
    position = Math.max(position, offset);
  }

  /** Moves a position whose start offset was unknown to the log's {@code startOffset}. */
  void resolveStart(long startOffset) {
    if (isStartUnknown) {
      isStartUnknown = false;
      position = startOffset;
      fetchOffset = startOffset;
      resumePosition = null;
    }
  }

  long getLastCompactedOffset() {
    return lastCompactedOffset;
  }

  void recordCompactedOffset(long offset) {
    lastCompactedOffset = offset;
  }

  void recordLastRecord(long offset, int checksum) {
    fingerprint = fingerprint.withRecord(new RecordSample(offset, checksum));
    resumePosition = null;
  }

  void recordEpoch(int epoch, long startOffset) {
    fingerprint = fingerprint.withEpoch(epoch, startOffset);
    resumePosition = null;
  }

  /** Returns whether the latest response came from the leader and had no records. */
  boolean isIdle() {
    return isIdle;
  }

  boolean isFetching() {
    return isFetching;
  }

  /** Returns whether a response with this partition was too large, and none has succeeded since. */
  boolean isFetchedAlone() {
    return isFetchedAlone;
  }

  void requireOwnRequest() {
    isFetchedAlone = true;
  }

  Validation getValidation() {
    return validation;
  }

  void setValidation(Validation newValidation) {
    validation = newValidation;
  }

  /**
   * Returns the distance to the high watermark, which includes records behind an open transaction.
   * Returns -1 instead of a 0 that no broker has confirmed within {@code maxAgeNanos}.
   */
  long estimateLagRecords(long maxAgeNanos) {
    if (highWatermark > position) {
      return highWatermark - position;
    }
    return highWatermark >= 0 && wasLeaderConfirmed && getLagAgeNanos() < maxAgeNanos ? 0 : -1;
  }

  long getLagAgeNanos() {
    return System.nanoTime() - confirmedNanos;
  }

  /** Returns whether the high watermark may be that of a deposed leader. */
  boolean needsLeaderConfirmation() {
    return validation == Validation.COMPLETE
        && highWatermark >= 0
        && (!wasLeaderConfirmed || confirmedNanos != highWatermarkNanos);
  }

  boolean wasLeaderConfirmed() {
    return wasLeaderConfirmed;
  }

  /**
   * Records that the broker that reported the high watermark was still the leader at {@code
   * timeNanos}.
   */
  void confirmLeader(long timeNanos) {
    if (timeNanos - confirmedNanos > 0) {
      confirmedNanos = timeNanos - highWatermarkNanos < 0 ? timeNanos : highWatermarkNanos;
      unconfirmedSinceNanos = highWatermarkNanos;
      unconfirmedLeaderFailure = null;
      wasLeaderConfirmed = true;
    }
  }

  long getHighWatermark() {
    return highWatermark;
  }

  /** Returns the broker for the next fetch, or null if there is none at present. */
  @Nullable Node selectBroker(Metadata metadata, Uuid topicId) {
    if (!topicId.equals(fetchedTopicId)) {
      fetchedTopicId = topicId;
      restartValidation();
    }
    if (validation != Validation.COMPLETE && fetchOffset != position) {
      return null; // The fingerprint describes delivered records only.
    }
    if (validation != Validation.COMPLETE && TopicIdentity.isOtherTopic(identity, topicId)) {
      metadata.requestUpdate(false); // It may be the metadata that is outdated.
      startDiagnosis("the topic ID is %s, expected %s".formatted(topicId, identity));
    }
    if (validation == Validation.DIAGNOSIS) {
      return null;
    }
    Metadata.LeaderAndEpoch leader = metadata.currentLeader(partition);
    if (leader.leader.isEmpty()) {
      metadata.requestUpdate(false);
      health.recordDelay("it has no leader");
      return null;
    }
    if (replicas.updateLeaderEpoch(leader)) {
      restartValidation();
      return selectBroker(metadata, topicId);
    }
    return replicas.selectBroker(leader.leader.get(), metadata);
  }

  /**
   * Returns this partition's part of a fetch request.
   *
   * @param canValidateEpoch false for a broker before Kafka 2.7, whose requests lack that field
   */
  FetchRequest.PartitionData startFetch(int maxBytes, boolean canValidateEpoch) {
    startRequest();
    if (validation == Validation.RECORD && position == 0) {
      validation = Validation.EPOCH;
    }
    hasOmittedEpoch =
        validation == Validation.EPOCH
            && !canValidateEpoch
            && fingerprint.getLastEpoch().isPresent();
    RecordSample lastRecord = fingerprint.lastRecord();
    long lastRecordOffset = lastRecord.isPresent() ? lastRecord.offset() : position - 1;
    return new FetchRequest.PartitionData(
        fetchedTopicId,
        validation == Validation.RECORD ? lastRecordOffset : fetchOffset,
        FetchRequest.INVALID_LOG_START_OFFSET,
        maxBytes,
        replicas.getLeaderEpoch(),
        validation == Validation.EPOCH && canValidateEpoch
            ? fingerprint.getLastEpoch()
            : Optional.empty());
  }

  /** Returns whether the latest fetch lacks an epoch that the broker should have checked. */
  boolean hasOmittedEpoch() {
    return hasOmittedEpoch;
  }

  void startRequest() {
    isFetching = true;
    isResponseObsolete = false;
  }

  /** Records the end of the request, and returns whether its response may be used. */
  boolean endFetch() {
    isFetching = false;
    isIdle = false;
    return !isResponseObsolete;
  }

  void recordBatch(RecordBatch batch) {
    fetchOffset = Math.max(fetchOffset, batch.nextOffset());
  }

  /** Records a response whose batches continue the position. */
  void recordSuccess(boolean hasRecords) {
    if (validation != Validation.COMPLETE) {
      validation = Validation.COMPLETE;
      isStartUnknown = false;
      identity = TopicIdentity.selectIdentity(identity, fetchedTopicId);
      resumePosition = null;
    }
    health.recordFetch();
    isFetchedAlone = false;
    isIdle = !hasRecords && !replicas.isReadingFromFollower();
  }

  /** Records the high watermark of a response that was read no earlier than {@code readNanos}. */
  void recordHighWatermark(long offset, long readNanos) {
    if (replicas.isReadingFromFollower()) {
      highWatermark = highWatermark < 0 ? highWatermark : Math.max(highWatermark, offset);
    } else if (offset >= 0) {
      if (!needsLeaderConfirmation()) {
        unconfirmedSinceNanos = readNanos;
      }
      boolean hasAdvanced = wasLeaderConfirmed && highWatermark >= 0 && offset > highWatermark;
      long previousReadNanos = highWatermarkNanos;
      highWatermark = offset;
      highWatermarkNanos = readNanos;
      if (hasAdvanced) {
        // All in-sync replicas have fetched from this broker since its previous response.
        confirmLeader(previousReadNanos + FETCH_INTERVAL_NANOS);
      } else if (unconfirmedLeaderFailure == null
          && readNanos - unconfirmedSinceNanos > UNCONFIRMED_LEADER_REPORT_NANOS) {
        unconfirmedLeaderFailure =
            new IOException(
                "Cannot confirm the end of Kafka partition %s: its leader may have been deposed, and no other in-sync replica replies"
                    .formatted(partition));
      }
    }
  }

  void recordCorruptBatch(Exception cause) {
    rewindToPosition();
    replicas.delayFetch(CORRUPT_BATCH_BACKOFF_MILLIS);
    health.recordCorruptBatch(position, cause);
  }

  /** Makes the next fetch check that the log still has the records before the position. */
  void restartValidation() {
    if (validation != Validation.DIAGNOSIS) {
      validation = Validation.RECORD;
    }
  }

  void startDiagnosis(String symptom) {
    if (validation != Validation.DIAGNOSIS) {
      validation = Validation.DIAGNOSIS;
      highWatermark = FetchResponse.INVALID_HIGH_WATERMARK;
      health.recordDelay(symptom);
    }
  }

  /** Fetches the undelivered batches again, after they were removed from the queue. */
  void rewindToPosition() {
    fetchOffset = position;
    isResponseObsolete = true;
    restartValidation();
  }
}
