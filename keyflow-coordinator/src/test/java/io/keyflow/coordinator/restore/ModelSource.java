package io.keyflow.coordinator.restore;

import static java.util.Objects.requireNonNull;

import io.keyflow.api.connector.PositionVerifier;
import io.keyflow.api.connector.ResumePosition;
import io.keyflow.api.connector.Source;
import io.keyflow.api.connector.SourceReader;
import io.keyflow.api.connector.SplitComparison;
import io.keyflow.api.connector.SplitEnumerator;
import io.keyflow.api.connector.SplitPosition;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.IntStream;

/** Files or a topic's partitions, which a test renames, deletes and recreates. */
final class ModelSource implements Source {
  /** An event's offset is its index. */
  static final class Split {
    final String identity;
    final List<Integer> eventIds = new ArrayList<>();
    final Set<Long> compactedOffsets = new HashSet<>();
    int startOffset;

    Split(String identity) {
      this.identity = identity;
    }
  }

  final Map<String, Split> splitsByName = new TreeMap<>();
  final boolean hasFiles;

  /** Whether the length of a completely read file stands in for its fingerprint. */
  boolean matchesFilesByLength;

  boolean hasCompactPolicy;

  ModelSource(boolean hasFiles) {
    this.hasFiles = hasFiles;
  }

  Split getSplit(String name) {
    return requireNonNull(splitsByName.get(name), name);
  }

  @Override
  public Optional<String> identifyData(String splitId, String identity) {
    return Optional.of(hasFiles ? identity : splitId);
  }

  @Override
  public SplitEnumerator createEnumerator() {
    return new SplitEnumerator() {
      @Override
      public List<SplitPosition> discoverSplits() {
        return splitsByName.keySet().stream().map(name -> getStart(name)).toList();
      }

      @Override
      public Optional<SplitComparison> compareSplits(List<ResumePosition> positions) {
        return matchesFilesByLength ? Optional.of(compareLengths(positions)) : Optional.empty();
      }

      @Override
      public long getFirstOffset(SplitPosition discovered) {
        return 0;
      }
    };
  }

  @Override
  public PositionVerifier createPositionVerifier() {
    return new PositionVerifier() {
      // A record's timestamp is its event's ID, in seconds.
      @Override
      public OptionalLong findOffsetAt(SplitPosition discovered, Instant time) {
        List<Integer> eventIds = getSplit(discovered.splitId()).eventIds;
        return hasFiles
            ? OptionalLong.empty()
            : OptionalLong.of(
                IntStream.range((int) discovered.offset(), eventIds.size())
                    .filter(offset -> eventIds.get(offset) >= time.getEpochSecond())
                    .findFirst()
                    .orElse(eventIds.size()));
      }

      @Override
      public boolean mayBeCompacted(ResumePosition start) {
        return hasCompactPolicy;
      }

      @Override
      public long[] findCompactedOffsets(ResumePosition start, long[] offsets) {
        return Arrays.stream(offsets)
            .filter(getSplit(start.position().splitId()).compactedOffsets::contains)
            .toArray();
      }

      @Override
      public Optional<Repair> verifyPosition(ResumePosition resume) {
        SplitPosition start = getStart(resume.position().splitId());
        int endOffset = getSplit(start.splitId()).eventIds.size();
        if (start.identity().equals(resume.position().identity())
            && resume.position().offset() > endOffset) {
          return Optional.of(
              new PositionVerifier.Repair(start.withOffset(endOffset), "it was truncated"));
        }
        return start.identity().equals(resume.position().identity())
                && start.offset() <= resume.position().offset()
            ? Optional.empty()
            : Optional.of(new PositionVerifier.Repair(start, "its input is gone"));
      }
    };
  }

  @Override
  public SourceReader createReader() {
    throw new UnsupportedOperationException("ModelJob reads splitsByName directly");
  }

  private SplitComparison compareLengths(List<ResumePosition> positions) {
    Map<Integer, String> namesByPosition = new TreeMap<>();
    for (int index = 0; index < positions.size(); index++) {
      for (var file : splitsByName.entrySet()) {
        if (file.getValue().eventIds.size() == positions.get(index).position().offset()) {
          namesByPosition.put(index, file.getKey());
        }
      }
    }
    return new SplitComparison(namesByPosition, Set.of(), Map.of(), Map.of(), Map.of(), false);
  }

  private SplitPosition getStart(String name) {
    return new SplitPosition(name, getSplit(name).identity, getSplit(name).startOffset);
  }
}
