package io.keyflow.coordinator.rejected;

import io.keyflow.checkpoint.CheckpointObjectReader;
import io.keyflow.checkpoint.Resubmissions;
import io.keyflow.protocol.manifest.SplitId;
import io.keyflow.protocol.manifest.SplitPosition;
import io.keyflow.protocol.metadata.ClusterMetadata;
import io.keyflow.protocol.rejected.ResubmittedRecord;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.ToLongFunction;
import java.util.stream.LongStream;
import tools.jackson.databind.JsonNode;

/**
 * Compares the listings before and after one command, to find which of its records have failed.
 *
 * <p>A record that fails again has a new ID, and possibly a later stage. So input is recognized by
 * its source offset, and output by its content. Events without an existing split cannot be told
 * apart, so any new failure of such an event counts against one that was resubmitted.
 *
 * <p>Thread ownership: confined to the command's thread.
 */
final class FailureTracker {
  /** Each lookup makes the workers read all their held events. */
  private static final int RECORDS_PER_LOOKUP = 4096;

  private final ClusterMetadata startMetadata;
  private final Set<String> splitNames = new HashSet<>();
  private final Set<SplitId> readSplits = new HashSet<>();
  private final Set<String> earlierIds = new HashSet<>();
  private final Set<Long> selectedQueues = new HashSet<>();
  private final Set<Long> blockedQueues = new HashSet<>();
  private final LongStream.Builder failedOrigins = LongStream.builder();
  private boolean hasHeldKeys;
  private long rejectedHeldCount;
  private long outputCount;

  FailureTracker(ClusterMetadata startMetadata) {
    this.startMetadata = startMetadata;
    startMetadata
        .getInput()
        .getSplitsList()
        .forEach(split -> splitNames.add(split.getId().getSplit()));
    startMetadata.getInput().getSplitsList().stream()
        .map(SplitPosition::getId)
        .filter(split -> startMetadata.getJob().getSourcesList().contains(split.getSource()))
        .forEach(readSplits::add);
  }

  ClusterMetadata getStartMetadata() {
    return startMetadata;
  }

  /** Adds a record that was held or refused before the command. */
  void addEarlierRecord(JsonNode listed, boolean isSelected) {
    earlierIds.add(listed.path("id").asString());
    if (isSelected && !listed.has("sink")) {
      selectedQueues.add(identifyQueue(RecordJson.createResubmittedRecord(listed, 0)));
    }
  }

  /** Adds a record that is held or refused after the command. */
  void addWaitingRecord(JsonNode listed) {
    if (listed.has("sink")) {
      return; // Resubmitted output that is refused is stored instead.
    }
    ResubmittedRecord record = RecordJson.createResubmittedRecord(listed, 0);
    blockedQueues.add(identifyQueue(record));
    hasHeldKeys |= !record.getStage().isEmpty();
    if (!earlierIds.contains(listed.path("id").asString())) {
      failedOrigins.add(identifyOrigin(record));
    }
  }

  /** Adds a record that was stored during the command. */
  void addStoredRecord(JsonNode listed) {
    ResubmittedRecord record = RecordJson.createResubmittedRecord(listed, 0);
    failedOrigins.add(identifyOrigin(record));
    if (listed.has("sink")) {
      outputCount++;
    } else if (selectedQueues.contains(identifyQueue(record))) {
      rejectedHeldCount++;
    }
  }

  /** Returns how many selected held records, and events behind them, were stored. */
  long getRejectedHeldCount() {
    return rejectedHeldCount;
  }

  /** Returns how many output records were stored. */
  long getOutputCount() {
    return outputCount;
  }

  /**
   * Counts the records of a resubmission that have failed, or wait behind a held event. Call it
   * last.
   *
   * @param queuedRecordCounter asks the workers about source records, whose keys only the job knows
   */
  long countFailedRecords(
      CheckpointObjectReader resubmission,
      ToLongFunction<List<ResubmittedRecord>> queuedRecordCounter)
      throws IOException {
    var failures = new DigestMultiset(failedOrigins.build());
    long[] failedCount = {0};
    List<ResubmittedRecord> sourceRecords = new ArrayList<>();
    resubmission.readBlocks(
        resubmission.readIndex(),
        (_, entry, content) -> {
          for (ResubmittedRecord record :
              Resubmissions.decodeBlock(content, entry.rawSizeBytes())) {
            if (failures.removeDigest(identifyOrigin(record))
                || (mayLoseOrigin(record)
                    && failures.removeDigest(
                        identifyOrigin(ResubmittedRecord.getDefaultInstance())))
                || (!record.getStage().isEmpty()
                    && blockedQueues.contains(identifyQueue(record)))) {
              failedCount[0]++;
            } else if (hasHeldKeys && record.getStage().isEmpty() && record.getSink().isEmpty()) {
              sourceRecords.add(
                  ResubmittedRecord.newBuilder()
                      .setPartition(record.getPartition())
                      .setOffset(record.getOffset())
                      .build());
              if (mayLoseOrigin(record)) {
                sourceRecords.add(
                    ResubmittedRecord.newBuilder().setOffset(record.getOffset()).build());
              }
            }
            if (sourceRecords.size() >= RECORDS_PER_LOOKUP) {
              failedCount[0] += queuedRecordCounter.applyAsLong(sourceRecords);
              sourceRecords.clear();
            }
          }
        });
    return failedCount[0]
        + (sourceRecords.isEmpty() ? 0 : queuedRecordCounter.applyAsLong(sourceRecords));
  }

  /** An event carries its origin only if the job reads that split. */
  private boolean mayLoseOrigin(ResubmittedRecord record) {
    return !record.getPartition().isEmpty()
        && !readSplits.contains(
            SplitId.newBuilder()
                .setSource(record.getSource())
                .setSplit(record.getPartition())
                .build());
  }

  /** Omits the source's name, which an upgrade can have changed. */
  private long identifyOrigin(ResubmittedRecord record) {
    ResubmittedRecord.Builder identity = ResubmittedRecord.newBuilder();
    if (!record.getSink().isEmpty()) {
      identity.setSink(record.getSink()).setKey(record.getKey()).setValue(record.getValue());
    } else if (splitNames.contains(record.getPartition())) {
      identity.setPartition(record.getPartition()).setOffset(record.getOffset());
    }
    return DigestMultiset.computeDigest(identity.build());
  }

  /** Identifies the key whose events wait in order, or else the source record itself. */
  private long identifyQueue(ResubmittedRecord record) {
    return record.getStage().isEmpty()
        ? identifyOrigin(record)
        : DigestMultiset.computeDigest(
            ResubmittedRecord.newBuilder()
                .setStage(record.getStage())
                .setKey(record.getKey())
                .build());
  }
}
