package io.keyflow.coordinator.output;

import io.keyflow.coordinator.metadata.MetadataQueries;
import io.keyflow.coordinator.metadata.OutputQueries;
import io.keyflow.coordinator.operation.CoordinatorOperations;
import io.keyflow.coordinator.operation.MetadataWaiter;
import io.keyflow.coordinator.rejected.HeldRecords;
import io.keyflow.coordinator.rejected.RecordPage;
import io.keyflow.coordinator.rejected.RecordSelection;
import io.keyflow.protocol.metadata.ClusterMetadata;
import io.keyflow.protocol.rejected.OutputCommand;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.node.ObjectNode;

/**
 * The records that currently block their sinks, as an operator sees them. They are retried or set
 * aside by sink, because a sink publishes each checkpoint as a whole.
 *
 * <p>Thread ownership: thread-safe. It outlives terms, and is empty on a follower.
 */
public final class RefusedOutput {
  private static final Duration RETRY_TIMEOUT = Duration.ofMinutes(1);

  private final Map<String, Refusal> refusalsBySink = new ConcurrentSkipListMap<>();
  private final Set<String> sinksToRetry = ConcurrentHashMap.newKeySet();

  /** Sets aside all that {@code sink} refuses in the checkpoints that have completed so far. */
  public CompletableFuture<Long> setAsideOutput(CoordinatorOperations operations, String sink) {
    long checkpointId = MetadataQueries.getDurableCheckpointId(operations.getMetadata()).value();
    return operations
        .updateOutput(
            OutputCommand.newBuilder().setSink(sink).setSetAsideCheckpointId(checkpointId).build(),
            metadata ->
                OutputQueries.getSinkState(metadata, sink).getSetAsideCheckpointId()
                    >= checkpointId)
        .thenApply(
            _ -> {
              sinksToRetry.add(sink);
              return checkpointId;
            });
  }

  /** Returns the view for the admin API. */
  public HeldRecords createView(CoordinatorOperations operations) {
    return new HeldRecords() {
      @Override
      public RecordPage listRecords(RecordSelection selection, @Nullable String cursor, int limit) {
        List<ObjectNode> records =
            refusalsBySink.values().stream()
                .flatMap(refusal -> refusal.previews().stream())
                .filter(selection::matches)
                .toList();
        int start = cursor == null ? 0 : Math.clamp(Integer.parseInt(cursor), 0, records.size());
        int end = Math.min(start + limit, records.size());
        return new RecordPage(
            records.subList(start, end), end < records.size() ? Integer.toString(end) : null);
      }

      @Override
      public Outcome retryRecords(RecordSelection selection) throws IOException {
        Outcome outcome = Outcome.NONE;
        for (Map.Entry<String, Refusal> selected : selectRefusals(selection).entrySet()) {
          outcome = outcome.add(retryOutput(operations, selected.getKey(), selected.getValue()));
        }
        return outcome;
      }

      @Override
      public Outcome rejectRecords(RecordSelection selection) throws IOException {
        Outcome outcome = Outcome.NONE;
        for (Map.Entry<String, Refusal> selected : selectRefusals(selection).entrySet()) {
          String sink = selected.getKey();
          int recordCount = selected.getValue().causesByIndex().size();
          boolean isPublished =
              MetadataWaiter.waitUntilPublished(
                  operations, sink, setAsideOutput(operations, sink).join());
          outcome = outcome.add(new Outcome(recordCount, 0, isPublished ? 0 : recordCount));
        }
        return outcome;
      }
    };
  }

  void reportRefusal(String sink, Refusal refusal) {
    refusalsBySink.put(sink, refusal);
  }

  void clearRefusal(String sink) {
    refusalsBySink.remove(sink);
  }

  boolean takeRetryRequest(String sink) {
    return sinksToRetry.remove(sink);
  }

  private Map<String, Refusal> selectRefusals(RecordSelection selection) {
    Map<String, Refusal> selected = new TreeMap<>(refusalsBySink);
    selected
        .values()
        .removeIf(refusal -> refusal.previews().stream().noneMatch(selection::matches));
    return selected;
  }

  @SuppressWarnings(
      "ReferenceEquality") // Each refused publication reports a new, often equal, instance.
  private HeldRecords.Outcome retryOutput(
      CoordinatorOperations operations, String sink, Refusal refusal) throws IOException {
    Predicate<ClusterMetadata> isPublished =
        metadata ->
            OutputQueries.getPublishedCheckpointId(metadata, sink) >= refusal.checkpointId();
    sinksToRetry.add(sink);
    boolean hasOutcome =
        MetadataWaiter.waitUntil(
            operations,
            RETRY_TIMEOUT,
            metadata ->
                isPublished.test(metadata)
                    || refusalsBySink.getOrDefault(sink, refusal) != refusal);
    int recordCount = refusal.causesByIndex().size();
    boolean hasFailed = hasOutcome && !isPublished.test(operations.getMetadata());
    return new HeldRecords.Outcome(
        recordCount, hasFailed ? recordCount : 0, hasOutcome ? 0 : recordCount);
  }
}
