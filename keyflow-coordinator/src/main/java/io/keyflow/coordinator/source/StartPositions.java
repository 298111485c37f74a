package io.keyflow.coordinator.source;

import io.keyflow.api.connector.PositionVerifier;
import io.keyflow.api.connector.ResumePosition;
import io.keyflow.api.connector.Source;
import io.keyflow.api.connector.SourceReader;
import io.keyflow.api.connector.SplitEnumerator;
import io.keyflow.api.connector.SplitUnavailableException;
import io.keyflow.api.connector.StartingOffsets;
import io.keyflow.api.graph.SourceNode;
import io.keyflow.protocol.manifest.SplitId;
import io.keyflow.protocol.manifest.SplitPosition;
import io.keyflow.runtime.Failures;
import java.io.IOException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;

/**
 * Where the splits of a source without positions start and, if it is bounded, end (R5). Immutable.
 *
 * @param failure why they cannot be determined; {@code positions} is empty then
 */
public record StartPositions(List<SplitPosition> positions, Optional<String> failure) {
  /** Returns whether the offsets that a discovery lists are not sufficient for {@code node}. */
  public static boolean isNeeded(SourceNode<?> node) {
    return node.isBounded() || !(node.startingOffsets() instanceof StartingOffsets.Earliest);
  }

  /**
   * Resolves the splits of {@code compared}, the latest listing of {@code enumerator}. Blocks.
   *
   * @param start see {@link AwaitedInput#selectStart}
   */
  public static StartPositions resolvePositions(
      SourceNode<?> node,
      StartingOffsets start,
      Source source,
      SplitEnumerator enumerator,
      ComparedSplits compared) {
    try {
      checkCompleteness(enumerator, compared);
      List<SplitPosition> splits = compared.listReadableSplits();
      List<SplitPosition> starts = moveToStart(start, source, enumerator, splits);
      if (!(node.startingOffsets() instanceof StartingOffsets.Earliest)) {
        starts =
            starts.stream()
                .map(split -> split.toBuilder().setStartOffset(split.getNextOffset()).build())
                .toList();
      }
      return new StartPositions(
          node.isBounded() ? addEndOffsets(source, starts) : starts, Optional.empty());
    } catch (IOException e) {
      return new StartPositions(
          List.of(),
          Optional.of(
              "Cannot determine where source %s starts%s: %s"
                  .formatted(
                      node.name(),
                      node.isBounded() ? " and ends" : "",
                      e instanceof SplitUnavailableException
                          ? e.getMessage()
                          : Failures.describeFailure(e))));
    }
  }

  /**
   * Returns {@code splits} with their present ends. These follow the committed records that are
   * behind an open transaction. Blocks.
   */
  public static List<SplitPosition> addEndOffsets(Source source, List<SplitPosition> splits)
      throws IOException {
    long[] endOffsets;
    try (SourceReader reader = openReader(source, splits)) {
      endOffsets = reader.fetchWrittenEndOffsets();
    }
    List<SplitPosition> bounded = new ArrayList<>();
    for (SplitPosition split : splits) {
      bounded.add(split.toBuilder().setEndOffset(endOffsets[bounded.size()]).build());
    }
    return bounded;
  }

  /**
   * Returns those of the {@code listed} splits that have a start offset in {@code read}, at that
   * offset or else at their earliest one. Blocks.
   */
  public static List<SplitPosition> repeatStarts(
      Source source, List<SplitPosition> listed, List<SplitPosition> read) throws IOException {
    Map<SplitId, SplitPosition> readById = new HashMap<>();
    read.forEach(split -> readById.put(split.getId(), split));
    List<SplitPosition> starts = new ArrayList<>();
    try (PositionVerifier verifier =
        OffsetRangeVerifier.openVerifier(
            source, listed.stream().map(SourceEnumerator::toConnectorPosition).toList())) {
      for (SplitPosition split : listed) {
        SplitPosition earlier = readById.get(split.getId());
        if (earlier == null
            || !earlier.hasStartOffset()
            || !earlier.getIdentity().equals(split.getIdentity())) {
          continue;
        }
        long offset = Math.max(earlier.getStartOffset(), split.getNextOffset());
        try {
          starts.add(
              moveSplit(split, offset, verifier).toBuilder()
                  .setStartOffset(earlier.getStartOffset())
                  .build());
        } catch (SplitUnavailableException e) {
          throw new SplitUnavailableException(
              "Source %s cannot start again at offset %d of split %s: %s. Use StartingOffsets.earliest() or offsets(...)"
                  .formatted(
                      split.getId().getSource(), offset, split.getId().getSplit(), e.getMessage()),
              e);
        }
      }
    }
    return starts;
  }

  private static SplitPosition moveSplit(
      SplitPosition split, long offset, PositionVerifier verifier) throws IOException {
    ResumePosition resolved =
        verifier.resolveOffset(SourceEnumerator.toConnectorPosition(split), offset);
    return split.toBuilder()
        .setIdentity(resolved.position().identity())
        .setNextOffset(resolved.position().offset())
        .setFingerprint(resolved.fingerprint())
        .build();
  }

  /** A split that is left out now would be read from its beginning later, or never. */
  private static void checkCompleteness(SplitEnumerator enumerator, ComparedSplits compared)
      throws IOException {
    List<String> problems = new ArrayList<>(enumerator.describeOmittedSplits());
    problems.addAll(compared.describeWaitingSplits());
    problems.addAll(compared.describeChanges());
    if (enumerator.hasUnavailableSplit()) {
      problems.add("one of its splits is unavailable");
    }
    if (!problems.isEmpty()) {
      throw new SplitUnavailableException(problems.getFirst());
    }
  }

  private static List<SplitPosition> moveToStart(
      StartingOffsets start, Source source, SplitEnumerator enumerator, List<SplitPosition> splits)
      throws IOException {
    if (start instanceof StartingOffsets.Earliest) {
      return splits;
    }
    var listed = splits.stream().map(SourceEnumerator::toConnectorPosition).toList();
    long[] endOffsets;
    try (SourceReader reader = openReader(source, splits)) {
      endOffsets = reader.fetchEndOffsets();
    }
    Map<String, Long> givenOffsets = listGivenOffsets(start, enumerator, listed);
    List<SplitPosition> starts = new ArrayList<>();
    try (PositionVerifier verifier = OffsetRangeVerifier.openVerifier(source, listed)) {
      for (int index = 0; index < splits.size(); index++) {
        var split = listed.get(index);
        try {
          long offset =
              switch (start) {
                case StartingOffsets.Latest _ -> endOffsets[index];
                case StartingOffsets.Timestamp(Instant time) ->
                    findOffsetAt(time, split, enumerator, verifier);
                default -> requireOffset(start, givenOffsets, split, endOffsets[index]);
              };
          starts.add(moveSplit(splits.get(index), offset, verifier));
        } catch (SplitUnavailableException e) {
          throw new SplitUnavailableException(
              "split %s: %s".formatted(split.splitId(), e.getMessage()));
        }
      }
    }
    return starts;
  }

  /** Returns, by split ID, the offsets of a consumer group or of the job's map. */
  private static Map<String, Long> listGivenOffsets(
      StartingOffsets start,
      SplitEnumerator enumerator,
      List<io.keyflow.api.connector.SplitPosition> splits)
      throws IOException {
    if (start instanceof StartingOffsets.Committed(String groupId)) {
      return enumerator
          .fetchCommittedOffsets(groupId)
          .orElseThrow(
              () ->
                  new SplitUnavailableException(
                      "its connector has no consumer groups, which StartingOffsets.committed needs"));
    }
    Map<String, Long> offsetsBySplit = new HashMap<>();
    if (start instanceof StartingOffsets.Explicit(Map<String, Long> offsetsByPartition)) {
      var splitsByName = SplitNames.indexSplits(splits);
      for (var entry : offsetsByPartition.entrySet()) {
        var split = splitsByName.get(entry.getKey());
        if (split == null || offsetsBySplit.put(split.splitId(), entry.getValue()) != null) {
          throw new SplitUnavailableException(
              "StartingOffsets.offsets names partition '%s', which %s"
                  .formatted(entry.getKey(), split == null ? "does not exist" : "it names twice"));
        }
      }
    }
    return offsetsBySplit;
  }

  private static long requireOffset(
      StartingOffsets start,
      Map<String, Long> givenOffsets,
      io.keyflow.api.connector.SplitPosition split,
      long endOffset)
      throws SplitUnavailableException {
    Long offset = givenOffsets.get(split.splitId());
    if (offset == null && endOffset > split.offset()) {
      throw new SplitUnavailableException(
          "%s has no offset for it, expected one from %d to %d"
              .formatted(
                  start instanceof StartingOffsets.Committed(String groupId)
                      ? "consumer group '%s'".formatted(groupId)
                      : "the map of StartingOffsets.offsets",
                  split.offset(),
                  endOffset));
    }
    return offset == null ? split.offset() : offset;
  }

  private static long findOffsetAt(
      Instant time,
      io.keyflow.api.connector.SplitPosition split,
      SplitEnumerator enumerator,
      PositionVerifier verifier)
      throws IOException {
    OptionalLong offset = verifier.findOffsetAt(split, time);
    if (offset.isEmpty()) {
      throw new SplitUnavailableException(
          "its records have no timestamps, which StartingOffsets.timestamp needs");
    }
    if (offset.getAsLong() == split.offset() && enumerator.getFirstOffset(split) < split.offset()) {
      throw new SplitUnavailableException(
          "the offsets before %d were deleted, and can have had records since %s. Use a later time, or StartingOffsets.earliest()"
              .formatted(split.offset(), time));
    }
    return offset.getAsLong();
  }

  private static SourceReader openReader(Source source, List<SplitPosition> splits)
      throws IOException {
    SourceReader reader = source.createReader();
    try {
      reader.assignSplits(splits.stream().map(SourceEnumerator::toConnectorPosition).toList());
      return reader;
    } catch (IOException | RuntimeException e) {
      reader.close();
      throw e;
    }
  }
}
