package io.keyflow.coordinator.held;

import io.keyflow.api.graph.IndexNode;
import io.keyflow.checkpoint.OutputRecords;
import io.keyflow.coordinator.metadata.MetadataQueries;
import io.keyflow.coordinator.operation.CoordinatorOperations;
import io.keyflow.coordinator.operation.MetadataWaiter;
import io.keyflow.coordinator.operation.OperationException;
import io.keyflow.coordinator.operation.PinnedCheckpoint;
import io.keyflow.coordinator.rejected.HeldRecords;
import io.keyflow.coordinator.rejected.RecordPage;
import io.keyflow.coordinator.rejected.RecordSelection;
import io.keyflow.protocol.control.HeldEvent;
import io.keyflow.protocol.control.HeldEventsRequest;
import io.keyflow.protocol.control.HeldEventsRequest.Action;
import io.keyflow.protocol.health.AccessReport.Outcome;
import io.keyflow.protocol.rejected.ResubmittedRecord;
import java.io.IOException;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.node.JsonNodeFactory;
import tools.jackson.databind.node.ObjectNode;

/**
 * The held events as the admin API manages them. A worker removes an event and writes its rejected
 * record in one checkpoint, and requests name events by ID, so a repeated request has no effect.
 *
 * <p>Thread ownership: see {@link HeldRecords}.
 */
public record HeldEventRecords(CoordinatorOperations operations) implements HeldRecords {
  private static final int PAGE_SIZE = 500;
  private static final int MAX_TRY_COUNT = 3;
  private static final Duration RECOVERY_TIMEOUT = Duration.ofSeconds(30);

  private static final Duration RECOVERY_LISTING_TIMEOUT = Duration.ofSeconds(1);

  /** Exceeds the default {@code worker.function-timeout}. */
  private static final Duration PROGRESS_TIMEOUT = Duration.ofSeconds(30);

  @Override
  public RecordPage listRecords(RecordSelection selection, @Nullable String cursor, int limit)
      throws IOException {
    var emptyPage = new RecordPage(List.of(), null);
    if (!selection.includesKind(RecordSelection.HELD)) {
      return emptyPage;
    }
    CompletableFuture<RecordPage> page = listPage(selection, cursor, Math.min(limit, PAGE_SIZE));
    if (selection.kind() != null || MetadataQueries.isServing(operations.getMetadata())) {
      return page.join();
    }
    // The stored records must remain listable while the workers restore or are missing.
    MetadataWaiter.waitUntil(operations, RECOVERY_LISTING_TIMEOUT, _ -> page.isDone());
    return page.isDone() ? page.exceptionally(_ -> emptyPage).join() : emptyPage;
  }

  @Override
  public Outcome retryRecords(RecordSelection selection) throws IOException {
    return resolveRecords(selection, Action.ACTION_RETRY);
  }

  @Override
  public Outcome rejectRecords(RecordSelection selection) throws IOException {
    return resolveRecords(selection, Action.ACTION_REJECT);
  }

  @Override
  public long countQueuedRecords(List<ResubmittedRecord> sourceRecords) {
    HeldEventsRequest.Builder request =
        HeldEventsRequest.newBuilder()
            .setAction(Action.ACTION_FIND_ORIGINS)
            .setLimit(sourceRecords.size());
    sourceRecords.forEach(
        record -> request.addIds(record.getPartition() + ":" + record.getOffset()));
    return operations.submitHeldEventsRequest(request.build()).join().size();
  }

  private Outcome resolveRecords(RecordSelection selection, Action action) throws IOException {
    if (!selection.includesKind(RecordSelection.HELD)
        || selection.sink() != null
        || !(selection.ids().isEmpty()
            || selection.ids().stream().anyMatch(id -> id.startsWith("held-")))) {
      return Outcome.NONE;
    }
    if (selection.ids().isEmpty()
        && selection.kind() == null
        && operations.getMetadata().getAttempt().getAssignment().getWorkersCount() == 0) {
      // The command has handled the stored records. Only workers know whether events are held too.
      return new Outcome(0, 0, 1);
    }
    Map<String, Long> failureCountsById = listFailureCounts(selection, action);
    HeldEventsRequest request =
        HeldEventsRequest.newBuilder()
            .setAction(action)
            .setRejectsLaterFailures(selection.ids().isEmpty() && selection.cause() == null)
            .build();
    for (int tryCount = 1; !failureCountsById.isEmpty(); tryCount++) {
      // The first try does not wait, because a selected record can be what blocks the recovery.
      if (tryCount > 1) {
        MetadataWaiter.waitUntil(operations, RECOVERY_TIMEOUT, MetadataQueries::isServing);
      }
      try {
        return applyDurably(request, failureCountsById);
      } catch (CompletionException e) {
        if (tryCount == MAX_TRY_COUNT
            || !(e.getCause() instanceof OperationException failure)
            || failure.getReason() == OperationException.Reason.NOT_LEADER) {
          throw e;
        }
      }
    }
    return Outcome.NONE;
  }

  /** Returns once a checkpoint of the same attempt has followed the request's effect. */
  private Outcome applyDurably(HeldEventsRequest request, Map<String, Long> failureCountsById)
      throws IOException {
    long attempt = operations.getMetadata().getAttempt().getNumber();
    List<String> ids = List.copyOf(failureCountsById.keySet());
    for (int start = 0; start < ids.size(); start += PAGE_SIZE) {
      List<String> page = ids.subList(start, Math.min(ids.size(), start + PAGE_SIZE));
      var _ =
          operations.submitHeldEventsRequest(request.toBuilder().addAllIds(page).build()).join();
    }
    Outcome outcome = awaitOutcome(request.getAction(), failureCountsById);
    if (request.getAction() == Action.ACTION_REJECT
        && request.getRejectsLaterFailures()
        && outcome.pendingCount() == 0
        && waitUntilZero(this::countUnresolvedItems) > 0) {
      outcome = new Outcome(ids.size(), 0, ids.size());
    }
    try (PinnedCheckpoint _ = operations.takeCheckpoint().join()) {
      if (operations.getMetadata().getAttempt().getNumber() != attempt) {
        throw new CompletionException(
            new OperationException(
                OperationException.Reason.REJECTED,
                "The job rolled back during the command. Repeat it."));
      }
    }
    long checkpointId = MetadataQueries.getDurableCheckpointId(operations.getMetadata()).value();
    return MetadataWaiter.waitUntilPublished(operations, OutputRecords.REJECTED_SINK, checkpointId)
        ? outcome
        : new Outcome(ids.size(), outcome.failedCount(), ids.size() - outcome.failedCount());
  }

  /** Waits until every event is gone or has failed again, for as long as further ones do. */
  private Outcome awaitOutcome(Action action, Map<String, Long> failureCountsById)
      throws IOException {
    var latest = new AtomicReference<>(Outcome.NONE);
    var _ =
        waitUntilZero(
            () -> {
              latest.set(observeOutcome(action, failureCountsById));
              return latest.get().pendingCount();
            });
    return latest.get();
  }

  /** Polls {@code counter} until it is 0 or has stopped falling, and returns its last value. */
  private long waitUntilZero(LongSupplier counter) throws IOException {
    var latestCount = new AtomicLong(counter.getAsLong());
    boolean hasProgress = true;
    while (hasProgress && latestCount.get() > 0) {
      long previousCount = latestCount.get();
      hasProgress =
          MetadataWaiter.waitUntil(
              operations,
              PROGRESS_TIMEOUT,
              _ -> {
                latestCount.set(counter.getAsLong());
                return latestCount.get() < previousCount;
              });
    }
    return latestCount.get();
  }

  /** Counts what waited behind rejected events, and has been neither applied nor rejected. */
  private long countUnresolvedItems() {
    HeldEventsRequest request =
        HeldEventsRequest.newBuilder()
            .setAction(Action.ACTION_COUNT_UNRESOLVED)
            .setLimit(Integer.MAX_VALUE)
            .build();
    return operations.submitHeldEventsRequest(request).join().stream()
        .mapToLong(HeldEvent::getHeldCount)
        .sum();
  }

  private Outcome observeOutcome(Action action, Map<String, Long> failureCountsById) {
    Map<String, Long> remaining = listFailureCounts(RecordSelection.ALL, Action.ACTION_LIST);
    remaining.keySet().retainAll(failureCountsById.keySet());
    long failedCount =
        remaining.entrySet().stream()
            .filter(
                entry ->
                    action == Action.ACTION_RETRY
                        && !entry.getValue().equals(failureCountsById.get(entry.getKey())))
            .count();
    return new Outcome(failureCountsById.size(), failedCount, remaining.size() - failedCount);
  }

  private Map<String, Long> listFailureCounts(RecordSelection selection, Action action) {
    Map<String, Long> failureCountsById = new LinkedHashMap<>();
    String cursor = null;
    do {
      RecordPage page = listPage(selection, cursor, PAGE_SIZE).join();
      for (var record : page.records()) {
        if (action == Action.ACTION_REJECT) {
          checkRejectable(record.path("stage").asString(""));
        }
        failureCountsById.put(record.path("id").asString(), record.path("failure_count").asLong());
      }
      cursor = page.nextCursor();
    } while (cursor != null);
    return failureCountsById;
  }

  private static void checkRejectable(String stageName) {
    if (IndexNode.isGeneratedName(stageName)) {
      throw new CompletionException(
          new OperationException(
              OperationException.Reason.REJECTED,
              ("A held event of stage '%s' changes an index, and cannot be set aside. Retry it, or"
                      + " deploy the job without that index or with another name for it."
                      + " Select other held events with --stage.")
                  .formatted(stageName)));
    }
  }

  private CompletableFuture<RecordPage> listPage(
      RecordSelection selection, @Nullable String cursor, int limit) {
    return operations
        .submitHeldEventsRequest(
            HeldEventsRequest.newBuilder()
                .setAfterId(cursor == null ? "" : cursor)
                .setLimit(limit)
                .build())
        .thenApply(
            events ->
                new RecordPage(
                    events.stream()
                        .map(HeldEventRecords::createRecord)
                        .filter(selection::matches)
                        .toList(),
                    events.isEmpty() || events.size() < limit ? null : events.getLast().getId()));
  }

  private static ObjectNode createRecord(HeldEvent event) {
    ObjectNode record =
        JsonNodeFactory.instance
            .objectNode()
            .put("id", event.getId())
            .put("kind", RecordSelection.HELD);
    if (event.hasSource()) {
      record
          .put("source", event.getSource())
          .put("partition", event.getPartition())
          .put("offset", event.getOffset());
    }
    if (event.hasStage()) {
      record.put("stage", event.getStage()).put("key", event.getKey());
    }
    if (event.getTruncated()) {
      record.put("truncated", true);
    }
    return record
        .put("cause", event.getCause())
        .put("value", event.getValue())
        .put("first_failure_time", event.getFirstFailureMillis())
        .put("failure_count", event.getFailureCount())
        .put("held_count", event.getHeldCount());
  }
}
