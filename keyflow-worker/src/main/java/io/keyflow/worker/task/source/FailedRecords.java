package io.keyflow.worker.task.source;

import io.keyflow.protocol.control.HeldEvent;
import io.keyflow.protocol.control.HeldEventsRequest;
import io.keyflow.protocol.manifest.HeldRecord;
import io.keyflow.runtime.Clock;
import io.keyflow.worker.task.HeldEventMessages;
import io.keyflow.worker.task.TaskEpoch;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * The failed records of all splits of one source task and attempt: it runs their retries, and
 * describes them to operators.
 *
 * <p>Thread ownership: the source task's thread.
 */
final class FailedRecords<T> {
  /** Status does not report a failure that the first retries resolve. */
  private static final int MIN_REPORTED_FAILURE_COUNT = 3;

  private static final String CORRECTIVE_ACTION =
      " Repair what the job's code depends on, deploy a fixed job, or use `keyflow rejected set-aside`.";

  private record FailedRecord(SourceRetrier<?> retrier, HeldRecord record, boolean isBlocking) {
    boolean hasContent() {
      return !isBlocking || retrier.getSplit().getBlockedRecords().hasHead();
    }

    HeldEvent createMessage(String id) {
      SplitState split = retrier.getSplit();
      HeldEvent.Builder message =
          HeldEvent.newBuilder()
              .setId(id)
              .setSource(split.getId().getSource())
              .setPartition(split.getName())
              .setOffset(record.getOffset())
              .setCause(record.getCause())
              .setFirstFailureMillis(record.getFirstFailureMillis())
              .setFailureCount(record.getFailureCount())
              .setHeldCount(isBlocking ? split.getBlockedRecords().getRecordCount() : 1);
      return HeldEventMessages.setValue(message, record.getValue().toStringUtf8()).build();
    }
  }

  private final SourceStatus status;
  private final Clock clock;
  private final List<SourceRetrier<T>> retriers = new ArrayList<>();

  FailedRecords(
      SourceTask<T> task, TaskEpoch epoch, List<SplitState> splits, SourceCaller<T> caller) {
    status = task.getStatus();
    clock = task.getDefinition().clock();
    for (SplitState split : splits) {
      // A replay of the recorded output would not repeat a change of the held records.
      retriers.add(
          new SourceRetrier<>(task, epoch, split, caller, task.getReplayBuffer()::stopRecording));
    }
    publishStatus();
  }

  boolean isRetryDue(long nowNanos) {
    for (int index = 0; index < retriers.size(); index++) {
      if (retriers.get(index).isDue(nowNanos)) {
        return true;
      }
    }
    return false;
  }

  /** Gives one step to the split that has been waiting longest. */
  void retryDueRecords() {
    long nowNanos = clock.getElapsedNanos();
    for (int index = 0; index < retriers.size(); index++) {
      if (retriers.get(index).isDue(nowNanos)) {
        SourceRetrier<T> retrier = retriers.remove(index);
        retriers.add(retrier);
        retrier.retryDueRecords();
        break;
      }
    }
    publishStatus();
  }

  void recoverFromAbandonedCall(SourceCaller<T> newCaller, Throwable failure) {
    retriers.forEach(retrier -> retrier.recoverFromAbandonedCall(newCaller, failure));
    publishStatus();
  }

  /** Lists, retries or rejects held records and those that block a split. */
  List<HeldEvent> handleRequest(HeldEventsRequest request) {
    if (request.getAction() == HeldEventsRequest.Action.ACTION_COUNT_UNRESOLVED) {
      return HeldEventMessages.createCountMessages(
          retriers.stream().mapToLong(SourceRetrier::countUnresolvedOffsets).sum());
    }
    NavigableMap<String, FailedRecord> records = indexRecords();
    if (request.getAction() == HeldEventsRequest.Action.ACTION_LIST) {
      return records.tailMap(request.getAfterId(), false).entrySet().stream()
          .limit(request.getLimit())
          .map(entry -> entry.getValue().createMessage(entry.getKey()))
          .toList();
    }
    for (String id : request.getIdsList()) {
      FailedRecord failed = records.remove(id);
      if (failed == null) {
        continue;
      }
      if (request.getAction() == HeldEventsRequest.Action.ACTION_RETRY) {
        failed.retrier.requestRetry(failed.record);
      } else if (request.getAction() == HeldEventsRequest.Action.ACTION_REJECT
          && failed.hasContent()) {
        failed.retrier.rejectRecord(failed.record);
        if (failed.isBlocking && request.getRejectsLaterFailures()) {
          failed.retrier.rejectLaterFailures();
        }
      }
    }
    publishStatus();
    return List.of();
  }

  private NavigableMap<String, FailedRecord> indexRecords() {
    NavigableMap<String, FailedRecord> records = new TreeMap<>();
    for (SourceRetrier<T> retrier : retriers) {
      // A split's name can be any path, so the ID has its digest.
      UUID digest = UUID.nameUUIDFromBytes(retrier.getSplit().getId().toByteArray());
      String prefix = "held-%016x-".formatted(digest.getLeastSignificantBits());
      for (HeldRecord record : retrier.getSplit().getHeldRecords()) {
        addRecord(records, prefix, new FailedRecord(retrier, record, false));
      }
      HeldRecord head = retrier.getFailedHead();
      if (head != null) {
        addRecord(records, prefix, new FailedRecord(retrier, head, true));
      }
    }
    return records;
  }

  /** After a truncation, a new record can have the offset of a held one. */
  private void addRecord(Map<String, FailedRecord> records, String prefix, FailedRecord failed) {
    String id = prefix + failed.record.getOffset();
    for (int copyNumber = 2; records.putIfAbsent(id, failed) != null; copyNumber++) {
      id = prefix + failed.record.getOffset() + "-" + copyNumber;
    }
  }

  private void publishStatus() {
    long heldCount = 0;
    String heldMessage = null;
    String blockedMessage = null;
    int blockedCount = 0;
    for (SourceRetrier<T> retrier : retriers) {
      SplitState split = retrier.getSplit();
      heldCount += split.getHeldRecords().size();
      if (!split.getHeldRecords().isEmpty()) {
        heldMessage = describeFailure(split, split.getHeldRecords().getFirst());
      }
      String message = describeBlockedSplit(retrier);
      if (message != null) {
        blockedMessage = message;
        blockedCount++;
      }
    }
    if (blockedCount > 1) {
      blockedMessage += " %d more partitions of this task are blocked.".formatted(blockedCount - 1);
    }
    if (blockedMessage == null && heldMessage != null) {
      heldMessage +=
          ". Later records have succeeded, so it is held. Held records of this task: %d."
              .formatted(heldCount);
    }
    String message = blockedMessage == null ? heldMessage : blockedMessage;
    status.setRecordFailure(message == null ? null : message + CORRECTIVE_ACTION);
  }

  private static @Nullable String describeBlockedSplit(SourceRetrier<?> retrier) {
    HeldRecord head = retrier.getFailedHead();
    if (head == null
        || (head.getFailureCount() < MIN_REPORTED_FAILURE_COUNT && !RecordCopies.isTimeout(head))) {
      return null;
    }
    return "%s. The partition waits while the record is retried%s."
        .formatted(
            describeFailure(retrier.getSplit(), head),
            retrier.hasCapacityFor(head)
                ? ""
                : ", because holding it out of order would exceed the partition's share of source.max-held-size");
  }

  private static String describeFailure(SplitState split, HeldRecord record) {
    return "The job's code fails for source '%s', partition '%s', offset %d: %s"
        .formatted(
            split.getId().getSource(), split.getName(), record.getOffset(), record.getCause());
  }
}
