package io.keyflow.coordinator.source;

import static java.util.Objects.requireNonNull;

import io.keyflow.api.connector.PositionVerifier;
import io.keyflow.api.connector.ResumePosition;
import io.keyflow.api.connector.Source;
import io.keyflow.api.connector.SourceReader;
import io.keyflow.api.connector.SplitPosition;
import io.keyflow.api.connector.SplitUnavailableException;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** Verifies the positions of a source that has no verifier, by its splits' identities and ends. */
public final class OffsetRangeVerifier implements PositionVerifier {
  private record AvailableRange(SplitPosition start, long endOffset) {}

  private final Map<String, AvailableRange> rangesBySplitId = new HashMap<>();

  /** Fetches the end offsets of {@code starts}, which are all splits that may be verified. */
  public OffsetRangeVerifier(Source source, List<SplitPosition> starts) throws IOException {
    try (SourceReader reader = source.createReader()) {
      reader.assignSplits(starts);
      long[] endOffsets = reader.fetchEndOffsets();
      for (int index = 0; index < endOffsets.length; index++) {
        SplitPosition start = starts.get(index);
        rangesBySplitId.put(start.splitId(), new AvailableRange(start, endOffsets[index]));
      }
    }
  }

  /** Returns the verifier of {@code source}, whose splits are {@code starts}. Blocks. */
  public static PositionVerifier openVerifier(Source source, List<SplitPosition> starts)
      throws IOException {
    PositionVerifier verifier = source.createPositionVerifier();
    return verifier == null ? new OffsetRangeVerifier(source, starts) : verifier;
  }

  @Override
  public ResumePosition resolveOffset(SplitPosition discovered, long offset) throws IOException {
    long endOffset = requireNonNull(rangesBySplitId.get(discovered.splitId())).endOffset();
    if (offset < discovered.offset() || offset > endOffset) {
      throw new SplitUnavailableException(
          "the offset is %d, expected %d to %d".formatted(offset, discovered.offset(), endOffset));
    }
    return ResumePosition.of(discovered.withOffset(offset));
  }

  @Override
  public Optional<Repair> verifyPosition(ResumePosition stored) {
    long offset = stored.position().offset();
    AvailableRange range = requireNonNull(rangesBySplitId.get(stored.position().splitId()));
    SplitPosition start = range.start();
    if (!start.identity().equals(stored.position().identity())) {
      return Optional.of(
          new Repair(
              start,
              "it was recreated: its identity is %s, expected %s, which was read up to offset %d"
                  .formatted(start.identity(), stored.position().identity(), offset)));
    }
    if (offset < start.offset()) {
      return Optional.of(
          new Repair(start, "offsets %d to %d were deleted".formatted(offset, start.offset() - 1)));
    }
    if (offset > range.endOffset()) {
      return Optional.of(
          new Repair(
              start.withOffset(range.endOffset()),
              "it was truncated from offset %d to %d".formatted(offset, range.endOffset())));
    }
    return Optional.empty();
  }
}
