package io.keyflow.coordinator.rejected;

import io.keyflow.api.connector.CheckpointStore;
import io.keyflow.checkpoint.OutputRecords;
import io.keyflow.checkpoint.Resubmissions;
import io.keyflow.coordinator.metadata.MetadataQueries;
import io.keyflow.coordinator.metadata.OutputQueries;
import io.keyflow.coordinator.operation.CoordinatorOperations;
import io.keyflow.coordinator.operation.MetadataWaiter;
import io.keyflow.coordinator.operation.OperationProgress;
import io.keyflow.coordinator.store.OwnerCheck;
import io.keyflow.protocol.metadata.ClusterMetadata;
import io.keyflow.protocol.metadata.CompletedCheckpoint;
import io.keyflow.protocol.rejected.RemoveRecords;
import io.keyflow.protocol.rejected.Resubmission;
import io.keyflow.runtime.NodeEnvironment;
import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/**
 * Carries out an operator's commands on stored records, held records and refused output.
 *
 * <p>Thread ownership: thread-safe. Every method blocks.
 */
public final class RejectedRecordService {
  public static final int MAX_PAGE_SIZE = 10_000;

  private static final Duration RESUBMISSION_TIMEOUT = Duration.ofMinutes(2);

  /**
   * The outcome of a command.
   *
   * @param recordCount stored records that were passed to the job or deleted
   * @param skippedCount selected stored records that cannot be resubmitted, and remain
   * @param waitingRecordCount held or refused records that the job was asked to retry or set aside
   * @param failedCount the part of {@code recordCount} that is rejected, held or refused again
   * @param waitingFailedCount the part of {@code waitingRecordCount} whose retry has failed
   * @param pending the outcome for some records is not known yet, so the failed counts may be too
   *     low
   */
  public record Result(
      long recordCount,
      long skippedCount,
      long waitingRecordCount,
      long failedCount,
      long waitingFailedCount,
      boolean pending) {}

  private final CoordinatorOperations operations;
  private final CheckpointStore store;
  private final RejectedRecordLister lister;
  private final RejectedRecordEditor editor;
  private final List<HeldRecords> heldRecords;

  public RejectedRecordService(
      CoordinatorOperations operations,
      CheckpointStore store,
      NodeEnvironment environment,
      Supplier<Map<String, String>> sinkUris,
      List<HeldRecords> heldRecords) {
    this.operations = operations;
    this.store = store;
    this.lister = new RejectedRecordLister(store, environment);
    this.editor = new RejectedRecordEditor(store, environment, sinkUris);
    this.heldRecords = List.copyOf(heldRecords);
  }

  /** Lists the records that wait in the job or block a sink, and then the stored ones. */
  public RecordPage listRecords(
      RecordSelection selection, @Nullable String cursor, int limit, boolean isFull)
      throws IOException {
    // A cursor is the digit of a collection, followed by that collection's own cursor.
    int index = cursor == null || cursor.isEmpty() ? 0 : Character.digit(cursor.charAt(0), 10);
    if (index < 0 || index > heldRecords.size()) {
      throw new IllegalArgumentException("cursor is not the next_cursor of a previous page");
    }
    String innerCursor = cursor == null || cursor.length() <= 1 ? null : cursor.substring(1);
    List<ObjectNode> records = new ArrayList<>();
    for (; index <= heldRecords.size(); index++, innerCursor = null) {
      int remainingCount = limit - records.size();
      if (remainingCount <= 0) {
        return new RecordPage(records, Integer.toString(index));
      }
      RecordPage page =
          index < heldRecords.size()
              ? heldRecords.get(index).listRecords(selection, innerCursor, remainingCount)
              : listStoredRecords(selection, innerCursor, remainingCount, isFull);
      records.addAll(page.records());
      if (page.nextCursor() != null) {
        return new RecordPage(records, index + page.nextCursor());
      }
    }
    return new RecordPage(records, null);
  }

  /**
   * Commits a resubmission, which the job applies exactly once, and waits for that if the job is
   * running.
   */
  public Result resubmitRecords(RecordSelection selection, OperationProgress progress)
      throws IOException {
    FailureTracker failures = trackFailures(selection);
    Removal removal = removeRecords(selection, true, progress);
    HeldRecords.Outcome retried = HeldRecords.Outcome.NONE;
    for (HeldRecords held : heldRecords) {
      retried = retried.add(held.retryRecords(selection));
    }
    progress.startPhase("replaying records");
    Resubmission resubmission =
        removal
            .command()
            .map(RemoveRecords::getResubmission)
            .orElse(Resubmission.getDefaultInstance());
    boolean isApplied = waitUntilApplied(resubmission);
    progress.startPhase("checking the outcome");
    collectNewFailures(failures);
    return new Result(
        removal.recordCount(),
        removal.skippedCount(),
        retried.recordCount(),
        removal.recordCount() == 0
            ? 0
            : failures.countFailedRecords(
                Resubmissions.openResubmission(store, resubmission),
                records ->
                    heldRecords.stream().mapToLong(held -> held.countQueuedRecords(records)).sum()),
        // A failure policy can reject an event after its retry, which also ends its holding.
        Math.min(retried.recordCount(), retried.failedCount() + failures.getRejectedHeldCount()),
        !isApplied || retried.pendingCount() > 0);
  }

  /** Deletes stored records. The others are only set aside, and a second call deletes them. */
  public Result deleteRecords(RecordSelection selection, OperationProgress progress)
      throws IOException {
    Removal removal = removeRecords(selection, false, progress);
    progress.startPhase("freeing space");
    try {
      editor.sweepStore(operations.getMetadata());
    } catch (NoSuchFileException _) {
      // The leader's own sweep, which repeats until it succeeds, was faster.
    }
    Result setAside = setAsideRecords(selection, progress);
    return new Result(
        removal.recordCount(), 0, setAside.waitingRecordCount(), 0, 0, setAside.pending());
  }

  /** Moves held records and refused output to the stored records. */
  public Result setAsideRecords(RecordSelection selection, OperationProgress progress)
      throws IOException {
    progress.startPhase("setting records aside");
    operations.claimStore(false).join();
    FailureTracker failures = trackFailures(selection);
    HeldRecords.Outcome outcome = HeldRecords.Outcome.NONE;
    for (HeldRecords held : heldRecords) {
      outcome = outcome.add(held.rejectRecords(selection));
    }
    if (outcome.recordCount() > 0) {
      collectStoredFailures(failures);
    }
    // Records that waited behind the selected ones, and then failed, are set aside too.
    long recordCount =
        Math.max(
            outcome.recordCount(), failures.getRejectedHeldCount() + failures.getOutputCount());
    return new Result(0, 0, recordCount, 0, 0, outcome.pendingCount() > 0);
  }

  /**
   * Returns whether a listing now shows every record of {@code resubmission} that has failed again.
   */
  private boolean waitUntilApplied(Resubmission resubmission) throws IOException {
    Predicate<ClusterMetadata> isApplied =
        metadata ->
            OutputQueries.listPendingResubmissions(metadata).isEmpty()
                && (resubmission.getRecordCount() == 0 || MetadataQueries.isServing(metadata));
    MetadataWaiter.waitUntil(
        operations, RESUBMISSION_TIMEOUT, isApplied.or(ClusterMetadata::getSuspended));
    ClusterMetadata metadata = operations.getMetadata();
    long checkpointId = MetadataQueries.getDurableCheckpointId(metadata).value();
    boolean isPublished =
        isApplied.test(metadata)
            && MetadataWaiter.waitUntilPublished(
                operations, OutputRecords.REJECTED_SINK, checkpointId);
    for (String sink : resubmission.getSinksList()) {
      isPublished =
          isPublished && MetadataWaiter.waitUntilPublished(operations, sink, checkpointId);
    }
    return isPublished;
  }

  private FailureTracker trackFailures(RecordSelection selection) throws IOException {
    var failures = new FailureTracker(operations.getMetadata());
    visitWaitingRecords(record -> failures.addEarlierRecord(record, selection.matches(record)));
    return failures;
  }

  private void collectNewFailures(FailureTracker failures) throws IOException {
    visitWaitingRecords(failures::addWaitingRecord);
    collectStoredFailures(failures);
  }

  private void collectStoredFailures(FailureTracker failures) throws IOException {
    lister.visitNewRecords(
        failures.getStartMetadata(), operations.getMetadata(), failures::addStoredRecord);
  }

  private void visitWaitingRecords(Consumer<JsonNode> visitor) throws IOException {
    for (HeldRecords held : heldRecords) {
      String cursor = null;
      do {
        RecordPage page = held.listRecords(RecordSelection.ALL, cursor, MAX_PAGE_SIZE);
        page.records().forEach(visitor);
        cursor = page.nextCursor();
      } while (cursor != null);
    }
  }

  private RecordPage listStoredRecords(
      RecordSelection selection, @Nullable String cursor, int limit, boolean isFull)
      throws IOException {
    waitUntilKeptRecordsStored(selection);
    try {
      return lister.listRecords(operations.getMetadata(), selection, cursor, limit, isFull);
    } catch (NoSuchFileException _) {
      // A sweep has deleted the catalog or a file of the version that was being read.
      return lister.listRecords(operations.getMetadata(), selection, cursor, limit, isFull);
    }
  }

  /** The records that a restore has kept are its checkpoint's output, which is stored later. */
  private void waitUntilKeptRecordsStored(RecordSelection selection) throws IOException {
    if (RecordSelection.HELD.equals(selection.kind())
        || RecordSelection.REFUSED.equals(selection.kind())) {
      return;
    }
    for (CompletedCheckpoint checkpoint : operations.getMetadata().getCheckpointsList()) {
      if (checkpoint.hasSourceCheckpointId()
          && checkpoint.containsRecordCountsBySink(OutputRecords.REJECTED_SINK)
          && !MetadataWaiter.waitUntilPublished(
              operations, OutputRecords.REJECTED_SINK, checkpoint.getCheckpointId())) {
        throw new IOException(
            "The records that the restore of checkpoint %d has kept are not stored yet. Repeat the command."
                .formatted(checkpoint.getCheckpointId()));
      }
    }
  }

  private Removal removeRecords(
      RecordSelection selection, boolean isResubmission, OperationProgress progress)
      throws IOException {
    progress.startPhase("selecting records");
    operations.claimStore(false).join();
    waitUntilKeptRecordsStored(selection);
    Removal removal =
        editor.prepareRemoval(
            operations.getMetadata(), selection, isResubmission, progress::addBytes);
    OwnerCheck.checkOwner(store, operations.getMetadata());
    if (!removal.commitRemoval(operations).join()) {
      throw new IOException(
          "Another replay or deletion came first, and this one changed nothing. Repeat the command.");
    }
    return removal;
  }
}
