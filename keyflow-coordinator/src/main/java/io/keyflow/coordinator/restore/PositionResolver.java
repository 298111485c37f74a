package io.keyflow.coordinator.restore;

import io.keyflow.api.connector.PositionVerifier;
import io.keyflow.api.connector.ResumePosition;
import io.keyflow.api.connector.Source;
import io.keyflow.api.connector.SplitEnumerator;
import io.keyflow.api.connector.SplitPosition;
import io.keyflow.api.connector.SplitUnavailableException;
import io.keyflow.coordinator.source.OffsetRangeVerifier;
import io.keyflow.coordinator.source.SplitNames;
import io.keyflow.protocol.manifest.SplitId;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeSet;

/** Has the sources verify the positions that an operator gives. Every method blocks. */
final class PositionResolver {
  private static final int MAX_LISTED_SPLIT_COUNT = 8;

  private final RestoreRequest request;
  private final Instant now;
  private final List<io.keyflow.protocol.manifest.SplitPosition> positions = new ArrayList<>();
  private final List<String> skippedInput = new ArrayList<>();
  private final List<String> problems = new ArrayList<>();

  /** No unread record of the partitions so far is older. */
  private Duration maxUnreadAge = Duration.ofSeconds(1);

  private PositionResolver(RestoreRequest request, Instant now) {
    this.request = request;
    this.now = now;
  }

  /** Returns the positions of {@code request}, or throws with every problem that they have. */
  static GivenPositions resolvePositions(
      RestoreRequest request, Map<String, Source> sources, Instant now) throws IOException {
    if (!request.replacesPositions()) {
      return GivenPositions.NONE;
    }
    var resolver = new PositionResolver(request, now);
    request
        .findPositionTime()
        .filter(now::isBefore)
        .ifPresent(
            time ->
                resolver.problems.add(
                    "--positions-at is %s, expected a time up to %s".formatted(time, now)));
    if (RestoreRequest.EARLIEST.equals(request.positionsAt())
        && request.sources() == null
        && sources.size() > 1) {
      resolver.problems.add(
          "earliest would read all of %s again. Name each source that has only new records with --source"
              .formatted(new TreeSet<>(sources.keySet())));
    }
    for (String sourceName : selectSourceNames(request, sources)) {
      Source source = sources.get(sourceName);
      if (source == null) {
        resolver.problems.add(
            "the job has no source '%s', expected one of %s"
                .formatted(sourceName, new TreeSet<>(sources.keySet())));
      } else {
        resolver.resolveSource(sourceName, source);
      }
    }
    if (resolver.problems.isEmpty() && resolver.positions.isEmpty()) {
      resolver.problems.add("no source has a partition with timestamps. Use --positions FILE");
    }
    GivenPositions.refuseProblems(resolver.problems);
    return new GivenPositions(resolver.positions, resolver.skippedInput);
  }

  private static Set<String> selectSourceNames(
      RestoreRequest request, Map<String, Source> sources) {
    List<SplitOffset> offsets = request.positions();
    return new TreeSet<>(
        offsets != null
            ? offsets.stream().map(SplitOffset::source).toList()
            : Objects.<Collection<String>>requireNonNullElse(request.sources(), sources.keySet()));
  }

  private void resolveSource(String sourceName, Source source) throws IOException {
    try (SplitEnumerator enumerator = source.createEnumerator()) {
      List<SplitPosition> splits = enumerator.discoverSplits();
      try (PositionVerifier verifier = OffsetRangeVerifier.openVerifier(source, splits)) {
        List<SplitOffset> offsets = request.positions();
        Map<SplitPosition, Long> offsetsBySplit =
            offsets != null
                ? matchOffsets(sourceName, splits, offsets)
                : findOffsets(sourceName, splits, enumerator, verifier);
        for (var entry : offsetsBySplit.entrySet()) {
          resolveOffset(sourceName, entry.getKey(), entry.getValue(), verifier);
        }
      }
    }
  }

  private Map<SplitPosition, Long> matchOffsets(
      String sourceName, List<SplitPosition> splits, List<SplitOffset> offsets) {
    Map<String, SplitPosition> splitsByName = SplitNames.indexSplits(splits);
    Map<SplitPosition, Long> offsetsBySplit = new LinkedHashMap<>();
    for (SplitOffset offset : offsets) {
      if (!offset.source().equals(sourceName)) {
        continue;
      }
      SplitPosition split = splitsByName.get(offset.partition());
      if (split == null) {
        problems.add(
            "source %s has no partition '%s', expected one of %s%s"
                .formatted(
                    sourceName,
                    offset.partition(),
                    splits.stream()
                        .limit(MAX_LISTED_SPLIT_COUNT)
                        .map(SplitPosition::splitId)
                        .toList(),
                    splits.size() > MAX_LISTED_SPLIT_COUNT ? " and others" : ""));
      } else if (offsetsBySplit.put(split, offset.offset()) != null) {
        problems.add(describeSplit(sourceName, split) + "it is listed twice");
      }
    }
    return offsetsBySplit;
  }

  private Map<SplitPosition, Long> findOffsets(
      String sourceName,
      List<SplitPosition> splits,
      SplitEnumerator enumerator,
      PositionVerifier verifier)
      throws IOException {
    Optional<Instant> time = request.findPositionTime();
    Map<SplitPosition, Long> offsetsBySplit = new LinkedHashMap<>();
    for (SplitPosition split : splits) {
      OptionalLong offset =
          time.isPresent()
              ? verifier.findOffsetAt(split, time.get())
              : OptionalLong.of(split.offset());
      if (offset.isEmpty()) {
        if (request.sources() != null) {
          problems.add("source %s has no timestamps. Use --positions FILE".formatted(sourceName));
        }
        return Map.of();
      }
      offsetsBySplit.put(split, offset.getAsLong());
      if (time.isPresent()
          && offset.getAsLong() == split.offset()
          && enumerator.getFirstOffset(split) < split.offset()) {
        skippedInput.add(
            describeSplit(sourceName, split)
                + "the offsets before %d were deleted, and can have had records since %s"
                    .formatted(split.offset(), time.get()));
      }
    }
    return offsetsBySplit;
  }

  private void resolveOffset(
      String sourceName, SplitPosition split, long offset, PositionVerifier verifier)
      throws IOException {
    try {
      ResumePosition resolved = verifier.resolveOffset(split, offset);
      var position = io.keyflow.protocol.manifest.SplitPosition.newBuilder();
      findUnreadSinceMillis(split, offset, verifier).ifPresent(position::setUnreadSinceMillis);
      positions.add(
          position
              .setId(SplitId.newBuilder().setSource(sourceName).setSplit(split.splitId()))
              .setIdentity(resolved.position().identity())
              .setNextOffset(resolved.position().offset())
              .setFingerprint(resolved.fingerprint())
              .build());
    } catch (SplitUnavailableException e) {
      problems.add(describeSplit(sourceName, split) + e.getMessage());
    }
  }

  /**
   * Returns a time that precedes the timestamp of the record at {@code offset}, from which {@code
   * lag_ms} counts (Q3). The greatest lag of all partitions is reported, so each search continues
   * from the previous one's result, and most take one request.
   */
  private OptionalLong findUnreadSinceMillis(
      SplitPosition split, long offset, PositionVerifier verifier) throws IOException {
    while (true) {
      long timeMillis = Math.max(0, now.minus(maxUnreadAge).toEpochMilli());
      OptionalLong firstOffset = verifier.findOffsetAt(split, Instant.ofEpochMilli(timeMillis));
      if (firstOffset.isEmpty() || (timeMillis == 0 && firstOffset.getAsLong() > offset)) {
        return OptionalLong.empty();
      }
      if (firstOffset.getAsLong() <= offset) {
        return OptionalLong.of(timeMillis);
      }
      maxUnreadAge = maxUnreadAge.plus(maxUnreadAge.dividedBy(4));
    }
  }

  private static String describeSplit(String sourceName, SplitPosition split) {
    return "source %s, split %s: ".formatted(sourceName, split.splitId());
  }
}
