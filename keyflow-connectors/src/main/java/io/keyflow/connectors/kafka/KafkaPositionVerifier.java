package io.keyflow.connectors.kafka;

import io.keyflow.api.connector.PositionVerifier;
import io.keyflow.api.connector.ResumePosition;
import io.keyflow.api.connector.SplitPosition;
import io.keyflow.api.connector.SplitUnavailableException;
import io.keyflow.connectors.kafka.LogFingerprint.EpochStart;
import io.keyflow.connectors.kafka.LogFingerprint.RecordSample;
import io.keyflow.connectors.kafka.PartitionInspector.Leader;
import java.io.IOException;
import java.time.Instant;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.Predicate;
import org.apache.kafka.clients.consumer.ConsumerConfig;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.config.TopicConfig;
import org.apache.kafka.common.errors.ApiException;
import org.apache.kafka.common.message.OffsetForLeaderEpochResponseData.EpochEndOffset;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.DefaultRecordBatch;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Decides whether a partition has lost input, and which. The reader's report and the operator's
 * repair both come from here, so they state the same offsets.
 *
 * <p>Thread ownership: see {@link PositionVerifier}.
 */
final class KafkaPositionVerifier implements PositionVerifier {
  /** {@code leaderEpoch} is that of the broker whose log was compared, or -1. */
  record Verdict(Optional<Repair> repair, int leaderEpoch, long startOffset) {}

  @FunctionalInterface
  private interface Inspection<T> {
    T inspectPartition(PartitionInspector inspector) throws IOException;
  }

  private static final Logger LOG = LoggerFactory.getLogger(KafkaPositionVerifier.class);

  private final String topicName;
  private final ConsumerConfig config;
  private final RecordSampler sampler = new RecordSampler();
  private final TimestampScanner timestamps = new TimestampScanner();
  private @Nullable PartitionInspector openInspector;
  private @Nullable Boolean mayHaveCompactPolicy;

  KafkaPositionVerifier(String topicName, ConsumerConfig config) {
    this.topicName = topicName;
    this.config = config;
  }

  @Override
  public Optional<Repair> verifyPosition(ResumePosition stored) throws IOException {
    return diagnosePosition(stored, -1).repair();
  }

  /** Looks for a leader with at least {@code minLeaderEpoch} before it accepts an earlier one. */
  Verdict diagnosePosition(ResumePosition stored, int minLeaderEpoch) throws IOException {
    return inspectPartition(stored, inspector -> verifyPosition(inspector, stored, minLeaderEpoch));
  }

  /** The position has no fingerprint, because the reader takes one at its first fetch. */
  @Override
  public ResumePosition resolveOffset(SplitPosition discovered, long offset) throws IOException {
    ResumePosition position = ResumePosition.of(discovered.withOffset(offset));
    return inspectPartition(
        position,
        inspector -> {
          Leader leader = findLeader(inspector, discovered);
          long startOffset = inspector.fetchStartOffset(leader);
          long endOffset = inspector.fetchHighWatermark(leader);
          if (offset < startOffset || offset > endOffset) {
            throw new SplitUnavailableException(
                "the offset is %d, expected %d to %d".formatted(offset, startOffset, endOffset));
          }
          return position;
        });
  }

  @Override
  public OptionalLong findOffsetAt(SplitPosition discovered, Instant time) throws IOException {
    return inspectPartition(
        ResumePosition.of(discovered),
        inspector ->
            OptionalLong.of(
                timestamps.findOffsetAt(inspector, findLeader(inspector, discovered), time)));
  }

  private Leader findLeader(PartitionInspector inspector, SplitPosition split) throws IOException {
    return inspector.findLeader(TopicClient.parseSplitId(topicName, split.splitId()), -1);
  }

  /** A topic whose policy has changed can still have the gaps of an earlier compaction. */
  @Override
  public boolean mayBeCompacted(ResumePosition start) throws IOException {
    if (mayHaveCompactPolicy == null) {
      mayHaveCompactPolicy =
          fetchCleanupPolicy()
              .map(policy -> policy.contains(TopicConfig.CLEANUP_POLICY_COMPACT))
              .orElse(true);
    }
    return mayHaveCompactPolicy
        || inspectPartition(
            start,
            inspector -> createScanner(inspector, start).hasOffsetGap(start.position().offset()));
  }

  @Override
  public long[] findCompactedOffsets(ResumePosition start, long[] offsets) throws IOException {
    return inspectPartition(
        start, inspector -> createScanner(inspector, start).findMissingOffsets(offsets));
  }

  /** Returns empty if the brokers do not tell it, as without the permission DescribeConfigs. */
  private Optional<String> fetchCleanupPolicy() {
    try (var topic = new TopicClient(topicName, config.originals())) {
      return Optional.of(topic.fetchTopicSetting(TopicConfig.CLEANUP_POLICY_CONFIG));
    } catch (IOException | RuntimeException e) {
      LOG.warn("Assuming that topic '{}' is compacted: {}", topicName, e.toString());
      return Optional.empty();
    }
  }

  private CompactionScanner createScanner(PartitionInspector inspector, ResumePosition start)
      throws IOException {
    return new CompactionScanner(
        inspector,
        inspector.findLeader(
            TopicClient.parseSplitId(topicName, start.position().splitId()),
            LogFingerprint.parseFingerprint(start).getLastEpoch().orElse(-1)));
  }

  private <T> T inspectPartition(ResumePosition stored, Inspection<T> inspection)
      throws IOException {
    try {
      if (openInspector == null) {
        openInspector = new PartitionInspector(topicName, config);
      }
      return inspection.inspectPartition(openInspector);
    } catch (KafkaException e) {
      close(); // The next call starts with new metadata.
      throw KafkaFailures.convertFailure(
          "verify offset %d of partition %s of"
              .formatted(stored.position().offset(), stored.position().splitId()),
          topicName,
          String.join(",", config.getList(ConsumerConfig.BOOTSTRAP_SERVERS_CONFIG)),
          e);
    }
  }

  @Override
  public void close() {
    try (PartitionInspector _ = openInspector) {
      openInspector = null;
    }
  }

  private Verdict verifyPosition(
      PartitionInspector inspector, ResumePosition stored, int minLeaderEpoch) throws IOException {
    SplitPosition position = stored.position();
    TopicPartition partition = TopicClient.parseSplitId(topicName, position.splitId());
    Uuid topicId = inspector.fetchTopicId();
    if (TopicIdentity.isOtherTopic(position.identity(), topicId)) {
      return new Verdict(
          Optional.of(repairRecreatedTopic(inspector, partition, position, topicId)), -1, 0);
    }
    LogFingerprint fingerprint = LogFingerprint.parseFingerprint(stored);
    Leader leader =
        inspector.findLeader(
            partition, Math.max(minLeaderEpoch, fingerprint.getLastEpoch().orElse(-1)));
    long offset = position.offset();
    long startOffset = inspector.fetchStartOffset(leader);
    long divergentOffset = findDivergentOffset(inspector, leader, fingerprint, offset, startOffset);
    long newOffset = Math.max(divergentOffset, startOffset);
    String description;
    if (divergentOffset < offset) {
      description =
          "the partition was truncated, and no longer has the records that the job read at offsets %d to %d"
                  .formatted(divergentOffset, offset - 1)
              + (divergentOffset < startOffset
                  ? "; of the new records, " + describeDeletion(divergentOffset, startOffset)
                  : "")
              + "; the unread records start at offset "
              + newOffset;
    } else if (offset < startOffset && !LogFingerprint.isStartUnknown(stored)) {
      description = describeDeletion(offset, startOffset);
    } else {
      return new Verdict(Optional.empty(), leader.epoch(), startOffset);
    }
    return new Verdict(
        Optional.of(new Repair(position.withOffset(newOffset), description)),
        leader.epoch(),
        startOffset);
  }

  private static String describeDeletion(long offset, long startOffset) {
    return "offsets %d to %d were deleted".formatted(offset, startOffset - 1);
  }

  private static Repair repairRecreatedTopic(
      PartitionInspector inspector,
      TopicPartition partition,
      SplitPosition position,
      Uuid topicId) {
    long startOffset =
        inspector.hasPartition(partition)
            ? inspector.fetchStartOffset(inspector.findLeader(partition, -1))
            : 0;
    return new Repair(
        new SplitPosition(position.splitId(), topicId.toString(), startOffset),
        "it was recreated, or belongs to another Kafka cluster: the topic ID is %s, expected %s, which was read up to offset %d"
            .formatted(topicId, position.identity(), position.offset()),
        /* requiresPosition= */ true);
  }

  /** Returns the first offset at which the log lacks what was read, or else {@code offset}. */
  private long findDivergentOffset(
      PartitionInspector inspector,
      Leader leader,
      LogFingerprint fingerprint,
      long offset,
      long startOffset) {
    long highWatermark = inspector.fetchHighWatermark(leader);
    Predicate<RecordSample> isReplaced =
        sample ->
            sample.offset() >= startOffset
                && sample.offset() < highWatermark
                && isRecordReplaced(inspector, leader, sample);
    long commonEnd = findCommonEnd(inspector, leader, fingerprint, offset, isReplaced);
    long recordOffset = fingerprint.lastRecord().offset();
    if (commonEnd > recordOffset && isReplaced.test(fingerprint.lastRecord())) {
      // The epochs do not explain the replacement, so it began with the new record's epoch.
      int epoch =
          inspector.inspectBatch(
              leader, recordOffset, batches -> batches.getFirst().header().partitionLeaderEpoch());
      Optional<EpochEndOffset> previous =
          epoch > 0 ? inspector.fetchEpochEnd(leader, epoch - 1) : Optional.empty();
      commonEnd = previous.map(EpochEndOffset::endOffset).orElse(startOffset);
    }
    // A replica that has copied a compacted log lacks the epochs whose records were all removed.
    boolean isCompacted =
        startOffset <= commonEnd
            && commonEnd < offset
            && offset < highWatermark
            && inspector.inspectBatch(
                leader,
                commonEnd,
                batches ->
                    !batches.isEmpty()
                        && batches.getFirst().header() instanceof DefaultRecordBatch next
                        && next.baseOffset() >= offset);
    return isCompacted ? offset : Math.min(commonEnd, highWatermark);
  }

  /** A record that tiered storage cannot supply is no evidence, like one that was deleted. */
  private boolean isRecordReplaced(
      PartitionInspector inspector, Leader leader, RecordSample sample) {
    try {
      return inspector.inspectBatch(
          leader, sample.offset(), batches -> sampler.isRecordReplaced(sample, batches));
    } catch (ApiException e) {
      if (KafkaFailures.mayBeRemoteReadError(Errors.forException(e))
          && inspector.isOffsetRemote(leader, sample.offset())) {
        return false;
      }
      throw e;
    }
  }

  /**
   * Compares the epochs that were read with the leader's, from the latest, as a follower does. A
   * restored cluster has assigned an epoch again if it has another record there, or if it is the
   * present epoch and shorter than what was read: a leader never truncates its own epoch.
   */
  private static long findCommonEnd(
      PartitionInspector inspector,
      Leader leader,
      LogFingerprint fingerprint,
      long offset,
      Predicate<RecordSample> isReplaced) {
    long commonEnd = offset;
    for (EpochStart read : fingerprint.epochs().reversed()) {
      EpochEndOffset present = inspector.fetchEpochEnd(leader, read.epoch()).orElse(null);
      if (present != null) {
        commonEnd = Math.min(commonEnd, present.endOffset());
        boolean isReused =
            (commonEnd < offset && read.epoch() == leader.epoch())
                || (read.sample().offset() < commonEnd && isReplaced.test(read.sample()));
        if (present.leaderEpoch() == read.epoch() && !isReused) {
          break;
        }
      } else if (leader.epoch() < 0 || read.epoch() <= leader.epoch()) {
        break; // The broker keeps no epochs.
      }
      commonEnd = Math.min(commonEnd, read.offset());
    }
    return commonEnd;
  }
}
