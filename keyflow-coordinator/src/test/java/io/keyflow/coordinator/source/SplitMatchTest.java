package io.keyflow.coordinator.source;

import static org.assertj.core.api.Assertions.assertThat;

import io.keyflow.api.connector.Source;
import io.keyflow.api.connector.SourceReader;
import io.keyflow.api.connector.SplitEnumerator;
import io.keyflow.coordinator.metadata.MetadataQueries;
import io.keyflow.protocol.manifest.InputPosition;
import io.keyflow.protocol.manifest.SplitId;
import io.keyflow.protocol.manifest.SplitPosition;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BiFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** A position is written as {@code source/split/identity/offset}. */
class SplitMatchTest {
  private static final Source TOPIC = new NamingSource((splitId, _) -> Optional.of(splitId));
  private static final Source FILES = new NamingSource((_, identity) -> Optional.of(identity));
  private static final Source CUSTOM = new NamingSource((_, _) -> Optional.empty());

  private record NamingSource(BiFunction<String, String, Optional<String>> naming)
      implements Source {
    @Override
    public Optional<String> identifyData(String splitId, String identity) {
      return naming.apply(splitId, identity);
    }

    @Override
    public SplitEnumerator createEnumerator() {
      throw new AssertionError("A match performs no I/O");
    }

    @Override
    public SourceReader createReader() {
      throw new AssertionError("A match performs no I/O");
    }
  }

  @Test
  void movesPositionsToARenamedSourceAndStartsItsNewPartition() {
    assertThat(applyMatch("a/t-0/id/70", Map.of("b", TOPIC), "b/t-0/id/0 b/t-1/id/0"))
        .isEqualTo(parsePositions("b/t-0/id/70 b/t-1/id/0"));
  }

  @Test
  void startsAnAddedPartitionAtItsFirstOffsetOnlyInTheSourceThatContinuesItsTopic() {
    SplitMatch match =
        createMatch(
            "a/t-0/x/70", Map.of("a", TOPIC, "b", TOPIC), "a/u-0/y/15 b/t-0/x/15 b/t-1/x/15");
    Map<SplitId, Long> firstOffsets =
        match.getChanges().getAddedList().stream()
            .collect(Collectors.toMap(SplitPosition::getId, _ -> 0L));

    assertThat(match.getChanges(firstOffsets).getAddedList())
        .isEqualTo(parsePositions("a/u-0/y/15 b/t-1/x/0"));
  }

  @Test
  void swapsPositionsWithSwappedBindings() {
    assertThat(
            applyMatch(
                "a/t-0/x/70 b/u-0/y/5", Map.of("a", TOPIC, "b", TOPIC), "a/u-0/y/0 b/t-0/x/0"))
        .containsExactlyInAnyOrderElementsOf(parsePositions("a/u-0/y/5 b/t-0/x/70"));
  }

  @Test
  void keepsThePositionOfARemovedSourceUntilItsDataReturns() {
    assertThat(applyMatch("a/t-0/x/70 b/u-0/y/5", Map.of("b", TOPIC), "b/u-0/y/0"))
        .isEqualTo(parsePositions("a/t-0/x/70 b/u-0/y/5"));
    assertThat(
            applyMatch(
                "a/t-0/x/70 b/u-0/y/9", Map.of("b", TOPIC, "c", TOPIC), "b/u-0/y/0 c/t-0/x/0"))
        .isEqualTo(parsePositions("b/u-0/y/9 c/t-0/x/70"));
  }

  @Test
  void startsASecondSourceOfTheSameTopicAtItsFirstOffset() {
    assertThat(applyMatch("a/t-0/x/70", Map.of("a", TOPIC, "b", TOPIC), "a/t-0/x/0 b/t-0/x/0"))
        .isEqualTo(parsePositions("a/t-0/x/70 b/t-0/x/0"));
  }

  @Test
  void leavesTheIdentityOfARecreatedTopicForTheReaderToReport() {
    assertThat(applyMatch("a/t-0/old/70", Map.of("b", TOPIC), "b/t-0/new/0"))
        .isEqualTo(parsePositions("b/t-0/old/70"));
  }

  @Test
  void givesAFurtherPartitionOfARecreatedTopicTheFormerIdentity() {
    assertThat(applyMatch("a/t-0/old/70", Map.of("a", TOPIC), "a/t-0/new/0 a/t-1/new/0"))
        .isEqualTo(parsePositions("a/t-0/old/70 a/t-1/old/0"));
  }

  @Test
  void followsRotatedFiles() {
    assertThat(
            applyMatch(
                "a/log/y/70 a/log.1/x/900",
                Map.of("a", FILES),
                "a/log/z/0 a/log.1/y/0 a/log.2/x/0"))
        .containsExactlyInAnyOrderElementsOf(
            parsePositions("a/log/z/0 a/log.1/y/70 a/log.2/x/900"));
  }

  @Test
  void tellsFilesWithEqualFirstLinesApartByName() {
    assertThat(applyMatch("a/one/x/70 a/two/x/5", Map.of("b", FILES), "b/one/x/0 b/two/x/0"))
        .isEqualTo(parsePositions("b/one/x/70 b/two/x/5"));
  }

  @Test
  void reportsASourceThatIsBoundToOtherData() {
    assertThat(createMatch("a/t-0/x/70", Map.of("a", TOPIC), "a/u-0/y/0").describeReboundSources())
        .singleElement()
        .asString()
        .contains("t-0", "offset 70");
    assertThat(createMatch("a/log/x/70", Map.of("a", FILES), "a/log/y/0").describeReboundSources())
        .hasSize(1);
  }

  @Test
  void reportsASourceThatIsBoundToTheDataOfARemovedSource() {
    assertThat(
            createMatch("a/t-0/x/70 b/u-0/y/5", Map.of("a", TOPIC), "a/u-0/y/0")
                .describeReboundSources())
        .singleElement()
        .asString()
        .contains("t-0");
  }

  @Test
  void reportsAmbiguousMatchesAndChangesNothingForThem() {
    for (SplitMatch match :
        List.of(
            createMatch("a/t-0/x/70 b/t-0/x/5", Map.of("c", TOPIC), "c/t-0/x/0"),
            createMatch("a/t-0/x/70", Map.of("b", TOPIC, "c", TOPIC), "b/t-0/x/0 c/t-0/x/0"),
            createMatch("a/0/v1/70", Map.of("b", CUSTOM), "b/0/v1/0"))) {
      assertThat(match.getConflicts())
          .first()
          .asString()
          .contains("from offset 0", "up to offset 70");
      assertThat(match.getChanges().getMovesList()).isEmpty();
      assertThat(match.getChanges().getAddedList()).isEmpty();
    }
  }

  @Test
  void keepsThePositionOfAReplacedFileForItsReaderToReport() {
    assertThat(applyMatch("a/one/x/70 a/two/y/5", Map.of("a", FILES), "a/two/x/0"))
        .extracting(position -> position.getId().getSplit() + "@" + position.getNextOffset())
        .containsExactly("two@70", "two (replaced 1)@5");
  }

  @Test
  void acceptsNewSplitsOfACustomSourceWhoseOldOnesHaveEnded() {
    assertThat(applyMatch("a/0/v1/70", Map.of("a", CUSTOM), "a/1/v1/0"))
        .isEqualTo(parsePositions("a/0/v1/70 a/1/v1/0"));
  }

  @Test
  void doesNotCompareEachNewFileWithEachDeletedOne() {
    var callCount = new AtomicInteger();
    Source files =
        new NamingSource(
            (_, identity) -> {
              callCount.incrementAndGet();
              return Optional.of(identity);
            });

    SplitMatch match =
        createMatch(listFiles("old", 1_000), Map.of("a", files), listFiles("new", 1_000));

    assertThat(match.getChanges().getAddedCount()).isEqualTo(1_000);
    assertThat(callCount).hasValueLessThan(10_000);
  }

  private static String listFiles(String prefix, int fileCount) {
    return IntStream.range(0, fileCount)
        .mapToObj(index -> "a/%1$s/%1$s/0".formatted(prefix + index))
        .collect(Collectors.joining(" "));
  }

  private static List<SplitPosition> applyMatch(
      String stored, Map<String, Source> sources, String discovered) {
    SplitMatch match = createMatch(stored, sources, discovered);
    assertThat(match.getConflicts()).isEmpty();
    assertThat(match.describeReboundSources()).isEmpty();
    return MetadataQueries.applySplitChanges(
            InputPosition.newBuilder().addAllSplits(parsePositions(stored)).build(),
            match.getChanges())
        .getSplitsList();
  }

  private static SplitMatch createMatch(
      String stored, Map<String, Source> sources, String discovered) {
    return new SplitMatch(parsePositions(stored), sources, parsePositions(discovered), List.of());
  }

  private static List<SplitPosition> parsePositions(String text) {
    return Stream.of(text.split(" "))
        .map(position -> position.split("/"))
        .map(
            fields ->
                SplitPosition.newBuilder()
                    .setId(SplitId.newBuilder().setSource(fields[0]).setSplit(fields[1]))
                    .setIdentity(fields[2])
                    .setNextOffset(Long.parseLong(fields[3]))
                    .build())
        .toList();
  }
}
