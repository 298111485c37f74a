package io.keyflow.coordinator.restore;

import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The body of {@code POST /v1/restore}. At most one of the first three components selects the
 * state; the default is the latest checkpoint.
 *
 * @param uri a savepoint
 * @param checkpointId a checkpoint in this cluster's store
 * @param empty no state, with every split read from its earliest offset
 * @param skipMissingInput whether to move positions past input that the source no longer has
 * @param discardUnpublishedOutput whether to drop output that has not reached its sinks
 * @param takeOver the ID of a stopped cluster whose store and remaining output this one takes over
 */
public record RestoreRequest(
    @Nullable String uri,
    @Nullable Long checkpointId,
    boolean empty,
    boolean skipMissingInput,
    boolean discardUnpublishedOutput,
    @Nullable String takeOver) {
  public RestoreRequest {
    if (Collections.frequency(List.of(uri != null, checkpointId != null, empty), true) > 1) {
      throw new IllegalArgumentException(
          "A savepoint URI, a checkpoint ID and an empty state exclude each other");
    }
  }
}
