package io.keyflow.coordinator.restore;

import static java.util.Objects.requireNonNullElse;

import io.keyflow.api.evolution.Removals;
import io.keyflow.coordinator.status.WaitReason;
import java.time.Instant;
import java.time.OffsetDateTime;
import java.time.format.DateTimeParseException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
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
 * @param positions they replace the state's own
 * @param positionsAt an ISO 8601 time whose positions replace the state's own, or {@link #EARLIEST}
 * @param sources those to which {@code positionsAt} applies. By default, all that support it
 * @param dropStages the stored stages that the job lacks
 * @param dropStates the stored states that the job lacks, each as {@code stage/state}
 * @param configuredJob whether the job of the nodes' configuration replaces a deployed one
 */
public record RestoreRequest(
    @Nullable String uri,
    @Nullable Long checkpointId,
    boolean empty,
    boolean skipMissingInput,
    boolean discardUnpublishedOutput,
    @Nullable String takeOver,
    @Nullable List<SplitOffset> positions,
    @Nullable String positionsAt,
    @Nullable List<String> sources,
    @Nullable List<String> dropStages,
    @Nullable List<String> dropStates,
    boolean configuredJob) {
  /** Declares that the state reflects none of the records that the sources have now. */
  public static final String EARLIEST = "earliest";

  public RestoreRequest {
    if (Collections.frequency(List.of(uri != null, checkpointId != null, empty), true) > 1) {
      throw new IllegalArgumentException(
          "A savepoint URI, a checkpoint ID and an empty state exclude each other");
    }
    if (Collections.frequency(List.of(positions != null, positionsAt != null, empty), true) > 1) {
      throw new IllegalArgumentException(
          "--positions, --positions-at and --empty exclude each other");
    }
    if (positions != null && !hasValues(positions)) {
      throw new IllegalArgumentException(
          positions.isEmpty() ? "--positions has no position" : "positions contains null");
    }
    if (sources != null && (positionsAt == null || !hasValues(sources))) {
      throw new IllegalArgumentException("--source needs --positions-at and a source name");
    }
    if (containsNull(dropStages) || containsNull(dropStates)) {
      throw new IllegalArgumentException("drop_stages or drop_states contains null");
    }
    var _ = parseTime(positionsAt);
  }

  /** Creates a request that drops no stage or state. */
  public RestoreRequest(
      @Nullable String uri,
      @Nullable Long checkpointId,
      boolean empty,
      boolean skipMissingInput,
      boolean discardUnpublishedOutput,
      @Nullable String takeOver,
      @Nullable List<SplitOffset> positions,
      @Nullable String positionsAt,
      @Nullable List<String> sources) {
    this(
        uri,
        checkpointId,
        empty,
        skipMissingInput,
        discardUnpublishedOutput,
        takeOver,
        positions,
        positionsAt,
        sources,
        null,
        null,
        false);
  }

  /** Creates a request that keeps the state's own positions. */
  public RestoreRequest(
      @Nullable String uri,
      @Nullable Long checkpointId,
      boolean empty,
      boolean skipMissingInput,
      boolean discardUnpublishedOutput,
      @Nullable String takeOver) {
    this(
        uri,
        checkpointId,
        empty,
        skipMissingInput,
        discardUnpublishedOutput,
        takeOver,
        null,
        null,
        null);
  }

  /**
   * Adds the positions of an imported savepoint, for the sources of which this request has none.
   */
  RestoreRequest addImportedPositions(List<SplitOffset> imported) throws RestoreException {
    if (imported.isEmpty()) {
      return this;
    }
    if (positionsAt != null) {
      throw new RestoreException(
          WaitReason.Code.SOURCE_DATA_LOST,
          "%s was imported with positions, which --positions-at cannot replace. Use --positions FILE"
              .formatted(uri));
    }
    List<SplitOffset> merged = new ArrayList<>(requireNonNullElse(positions, List.of()));
    Set<String> givenSources = Set.copyOf(merged.stream().map(SplitOffset::source).toList());
    imported.stream()
        .filter(offset -> !givenSources.contains(offset.source()))
        .forEach(merged::add);
    return new RestoreRequest(
        uri,
        checkpointId,
        empty,
        skipMissingInput,
        discardUnpublishedOutput,
        takeOver,
        merged,
        null,
        null,
        dropStages,
        dropStates,
        configuredJob);
  }

  Removals getRemovals() {
    return new Removals(
        Set.copyOf(requireNonNullElse(dropStages, List.of())),
        Set.copyOf(requireNonNullElse(dropStates, List.of())));
  }

  /** Returns whether the state can precede the one that it replaces. */
  boolean selectsOlderState() {
    return uri != null || checkpointId != null;
  }

  boolean replacesPositions() {
    return positions != null || positionsAt != null;
  }

  /** Returns {@link #positionsAt}, unless that is absent or {@link #EARLIEST}. */
  Optional<Instant> findPositionTime() {
    return parseTime(positionsAt);
  }

  /** Returns the command that restores the same state with {@code option}, in backticks. */
  String formatCommand(String option) {
    return "`keyflow restore %s%s%s%s%s`"
        .formatted(
            uri == null ? "" : uri + " ",
            checkpointId == null ? "" : "--checkpoint " + checkpointId + " ",
            takeOver == null ? "" : "--take-over " + takeOver + " ",
            configuredJob ? "--configured-job " : "",
            option);
  }

  private static boolean containsNull(@Nullable List<?> values) {
    return values != null && values.stream().anyMatch(Objects::isNull);
  }

  private static boolean hasValues(List<?> values) {
    return !values.isEmpty() && values.stream().allMatch(Objects::nonNull);
  }

  private static Optional<Instant> parseTime(@Nullable String text) {
    if (text == null || text.equals(EARLIEST)) {
      return Optional.empty();
    }
    try {
      return Optional.of(OffsetDateTime.parse(text).toInstant());
    } catch (DateTimeParseException e) {
      throw new IllegalArgumentException(
          "--positions-at is '%s', expected %s or a time with its zone, such as 2027-01-09T14:30:00Z"
              .formatted(text, EARLIEST),
          e);
    }
  }
}
