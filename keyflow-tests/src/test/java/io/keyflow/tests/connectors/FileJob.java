package io.keyflow.tests.connectors;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.keyflow.api.connector.RecordHandler;
import io.keyflow.api.connector.ResumePosition;
import io.keyflow.api.connector.Source;
import io.keyflow.api.connector.SourceReader;
import io.keyflow.connectors.file.JsonLinesSource;
import io.keyflow.coordinator.metadata.MetadataQueries;
import io.keyflow.coordinator.source.ComparedSplits;
import io.keyflow.coordinator.source.SplitMatch;
import io.keyflow.protocol.manifest.InputPosition;
import io.keyflow.protocol.manifest.SplitId;
import io.keyflow.protocol.manifest.SplitPosition;
import io.keyflow.protocol.metadata.SplitChanges;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/** The leader's comparison and the file reader, with each of their steps under a test's control. */
final class FileJob implements RecordHandler {
  private final Source source;
  private final List<String> readLines = new ArrayList<>();
  private final List<String> leaderCauses = new ArrayList<>();
  private SourceReader reader;
  private InputPosition input = InputPosition.getDefaultInstance();
  private InputPosition savedInput = InputPosition.getDefaultInstance();
  private int savedLineCount;

  FileJob(Path directory, boolean followsRotation) throws IOException {
    source = new JsonLinesSource(directory, followsRotation);
    reader = source.createReader();
  }

  /** Returns the lines that the job's state reflects. */
  List<String> getReadLines() {
    return readLines;
  }

  List<SplitPosition> getSavedPositions() {
    return savedInput.getSplitsList();
  }

  /** Returns what status would show. */
  List<String> listWaitCauses() {
    List<String> causes = new ArrayList<>(leaderCauses);
    for (int index = 0; index < input.getSplitsCount(); index++) {
      IOException failure = reader.getSplitFailure(index);
      if (failure != null) {
        causes.add(String.valueOf(failure.getMessage()));
      }
    }
    return causes;
  }

  /** Runs until every rename is followed and every readable line is saved. */
  void runUntilIdle() throws IOException {
    List<SplitPosition> previous;
    int idleRoundCount = 0;
    do {
      previous = getSavedPositions();
      readAllFiles();
      discoverSplits();
      readAllFiles();
      saveCheckpoint();
      idleRoundCount = previous.equals(getSavedPositions()) ? idleRoundCount + 1 : 0;
    } while (idleRoundCount < 2);
  }

  void assertEventsAreReadOnce(InputDirectory files, String... expectedCauses) throws IOException {
    runUntilIdle();
    assertThat(InputDirectory.selectEvents(readLines).stream().sorted().toList())
        .as("events with the wait causes %s", listWaitCauses())
        .isEqualTo(files.getWrittenEvents().stream().sorted().toList());
    assertThat(listWaitCauses())
        .zipSatisfy(
            List.of(expectedCauses), (actual, expected) -> assertThat(actual).contains(expected));
  }

  void readAllFiles() throws IOException {
    InputPosition previous;
    do {
      previous = input;
      // A poll that only extends a fingerprint can leave the positions unchanged.
      for (int index = 0; index < Math.min(8, input.getSplitsCount()); index++) {
        pollFiles(Long.MAX_VALUE);
      }
    } while (!previous.equals(input));
  }

  void pollFiles(long maxBytes) throws IOException {
    reader.limitPollSize(maxBytes);
    try {
      reader.poll(Duration.ZERO, this);
    } catch (IOException e) {
      if (IntStream.range(0, input.getSplitsCount())
          .mapToObj(reader::getSplitFailure)
          .noneMatch(e::equals)) {
        throw e;
      }
    }
    InputPosition.Builder next = input.toBuilder();
    for (int index = 0; index < next.getSplitsCount(); index++) {
      SplitPosition.Builder split = next.getSplitsBuilder(index);
      split
          .setNextOffset(reader.getPosition(index))
          .setFingerprint(requireNonNull(reader.getResumePosition(index)).fingerprint());
      if (split.getNextOffset() >= split.getCatchUpOffset()) {
        split.clearCatchUpOffset().clearCatchUpFingerprint();
      }
    }
    input = next.build();
  }

  /** Like the leader, it moves positions only once they are saved, and adds splits afterwards. */
  void discoverSplits() throws IOException {
    Map<String, Source> sources = Map.of("events", source);
    ComparedSplits compared = ComparedSplits.listSplits(sources, "events", input.getSplitsList());
    var match =
        new SplitMatch(
            input.getSplitsList(), sources, compared.listReadableSplits(), List.of(compared));
    leaderCauses.clear();
    leaderCauses.addAll(match.getConflicts());
    leaderCauses.addAll(compared.describeChanges());
    leaderCauses.addAll(compared.describeWaitingSplits());
    compared.describeMissingSplit().ifPresent(leaderCauses::add);
    SplitChanges changes = compared.selectChanges(match.getChanges());
    if (!match.getConflicts().isEmpty() || changes.equals(SplitChanges.getDefaultInstance())) {
      return;
    }
    if (changes.getMovesCount() + changes.getRemovedCount() > 0) {
      saveCheckpoint();
      changes = changes.toBuilder().clearAdded().build();
    }
    input = MetadataQueries.applySplitChanges(input, changes);
    savedInput = MetadataQueries.applySplitChanges(savedInput, changes);
    resumeSplits();
  }

  void saveCheckpoint() {
    savedInput = input;
    savedLineCount = readLines.size();
  }

  /** Loses what is not saved. A fallback remembers how far the job had read, unlike a restart. */
  void restoreCheckpoint(boolean isFallback) throws IOException {
    InputPosition.Builder restored = savedInput.toBuilder();
    for (int index = 0; isFallback && index < restored.getSplitsCount(); index++) {
      SplitPosition lost = input.getSplits(index);
      if (lost.getNextOffset() > restored.getSplits(index).getNextOffset()) {
        restored
            .getSplitsBuilder(index)
            .setCatchUpOffset(Math.max(lost.getNextOffset(), lost.getCatchUpOffset()))
            .setCatchUpFingerprint(
                lost.hasCatchUpOffset() ? lost.getCatchUpFingerprint() : lost.getFingerprint());
      }
    }
    input = restored.build();
    savedInput = input;
    readLines.subList(savedLineCount, readLines.size()).clear();
    resumeSplits();
  }

  /** Restarts with other saved positions. */
  void replacePositions(Consumer<SplitPosition.Builder> change) throws IOException {
    InputPosition.Builder changed = savedInput.toBuilder();
    changed.getSplitsBuilderList().forEach(change);
    savedInput = changed.build();
    restoreCheckpoint(false);
  }

  /** Gives a file a position, as {@code keyflow restore --positions} does. */
  void restorePosition(String name, long offset) throws IOException {
    Map<String, Source> sources = Map.of("events", source);
    ComparedSplits compared = ComparedSplits.listSplits(sources, "events", getSavedPositions());
    SplitChanges moves =
        new SplitMatch(
                getSavedPositions(), sources, compared.listRestorableSplits(), List.of(compared))
            .getChanges().toBuilder().clearAdded().build();
    Map<SplitId, SplitPosition> positions =
        MetadataQueries.indexBySplit(MetadataQueries.applySplitChanges(savedInput, moves));
    ResumePosition given =
        requireNonNull(source.createPositionVerifier())
            .resolveOffset(new io.keyflow.api.connector.SplitPosition(name, "", 0), offset);
    SplitId id = SplitId.newBuilder().setSource("events").setSplit(name).build();
    positions.put(
        id,
        SplitPosition.newBuilder()
            .setId(id)
            .setIdentity(given.position().identity())
            .setNextOffset(offset)
            .setFingerprint(given.fingerprint())
            .build());
    savedInput = InputPosition.newBuilder().addAllSplits(positions.values()).build();
    restoreCheckpoint(false);
  }

  @Override
  public void onRecord(
      int splitIndex, long offset, long timestamp, byte[] array, int arrayOffset, int length) {
    readLines.add(new String(array, arrayOffset, length, UTF_8));
  }

  @Override
  public void onInvalidRecord(int splitIndex, long offset, byte[] prefix, String cause) {
    throw new AssertionError(cause);
  }

  private void resumeSplits() throws IOException {
    reader = source.createReader();
    reader.resumeSplits(
        input.getSplitsList().stream()
            .map(
                split ->
                    new ResumePosition(
                        new io.keyflow.api.connector.SplitPosition(
                            split.getId().getSplit(), split.getIdentity(), split.getNextOffset()),
                        split.getFingerprint(),
                        split.getCatchUpFingerprint()))
            .toList());
  }
}
