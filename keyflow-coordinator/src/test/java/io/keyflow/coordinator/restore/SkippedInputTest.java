package io.keyflow.coordinator.restore;

import static org.assertj.core.api.Assertions.assertThat;

import io.keyflow.api.connector.Source;
import io.keyflow.api.connector.SourceReader;
import io.keyflow.api.connector.SplitEnumerator;
import io.keyflow.protocol.manifest.InputPosition;
import io.keyflow.protocol.manifest.SplitId;
import io.keyflow.protocol.manifest.SplitPosition;
import io.keyflow.protocol.rejected.ResubmittedRecord;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A line of a.jsonl was rejected, a restore has dropped some file, and only b.jsonl remains. */
class SkippedInputTest {
  /** Identifies data as the file source does. */
  private static final class FileSource implements Source {
    @Override
    public Optional<String> identifyData(String splitId, String identity) {
      return Optional.of(identity);
    }

    @Override
    public SplitEnumerator createEnumerator() {
      return List::of;
    }

    @Override
    public SourceReader createReader() {
      throw new AssertionError("A restore reads no record");
    }
  }

  @Test
  void renamedFileIsReadAgain() {
    assertThat(isSkipped("first line of a")).isFalse();
  }

  @Test
  void droppedFileIsSkipped() {
    assertThat(isSkipped("first line of b")).isTrue();
  }

  /** The record can be one of the first a.jsonl, which is b.jsonl now, or of the deleted second. */
  @ParameterizedTest
  @CsvSource({"'',other line,true", "first line,first line,true", "first line,other line,false"})
  void reusedNameIsAmbiguousUnlessTheIdentityTellsTheFiles(
      String recordIdentity, String deletedIdentity, boolean isAmbiguous) {
    SplitPosition remaining = createSplit("b.jsonl", "first line");
    var skipped =
        new SkippedInput(
            Map.of("input", new FileSource()),
            InputPosition.newBuilder()
                .addSplits(createSplit("a.jsonl", deletedIdentity))
                .addSplits(remaining)
                .build(),
            InputPosition.getDefaultInstance(),
            List.of(remaining.toBuilder().clearNextOffset().build()),
            true,
            0,
            DroppedSplits.NONE,
            false,
            CompactedInput.NONE);
    ResubmittedRecord record =
        ResubmittedRecord.newBuilder()
            .setSource("input")
            .setPartition("a.jsonl")
            .setOffset(5)
            .setSplitIdentity(recordIdentity)
            .build();

    assertThat(skipped.isOriginAmbiguous(record)).isEqualTo(isAmbiguous);
    assertThat(skipped.mayIncludeOrigin(record)).isEqualTo(isAmbiguous);
  }

  @ParameterizedTest
  @CsvSource({"first line,true", "other line,false"})
  void recordIsAmbiguousIfADroppedFileHadTheFirstLineOfTheRemainingOne(
      String droppedIdentity, boolean isAmbiguous) {
    SplitPosition remaining = createSplit("b.jsonl", "first line");
    var skipped =
        new SkippedInput(
            Map.of("input", new FileSource()),
            InputPosition.newBuilder().addSplits(remaining).build(),
            InputPosition.getDefaultInstance(),
            List.of(remaining.toBuilder().clearNextOffset().build()),
            true,
            2,
            new DroppedSplits(2, Set.of(droppedIdentity)),
            false,
            CompactedInput.NONE);
    ResubmittedRecord record =
        ResubmittedRecord.newBuilder()
            .setSource("input")
            .setPartition("a.jsonl")
            .setSplitIdentity("first line")
            .build();

    assertThat(skipped.isOriginAmbiguous(record)).isEqualTo(isAmbiguous);
  }

  private static SplitPosition createSplit(String name, String identity) {
    return SplitPosition.newBuilder()
        .setId(SplitId.newBuilder().setSource("input").setSplit(name))
        .setIdentity(identity)
        .setNextOffset(10)
        .build();
  }

  private static boolean isSkipped(String remainingIdentity) {
    SplitPosition start =
        SplitPosition.newBuilder()
            .setId(SplitId.newBuilder().setSource("input").setSplit("b.jsonl"))
            .setIdentity(remainingIdentity)
            .build();
    InputPosition previous =
        InputPosition.newBuilder().addSplits(start.toBuilder().setNextOffset(10)).build();
    return new SkippedInput(
            Map.of("input", new FileSource()),
            previous,
            InputPosition.getDefaultInstance(),
            List.of(start),
            true,
            2,
            new DroppedSplits(2, Set.of()),
            false,
            CompactedInput.NONE)
        .includesOrigin(
            ResubmittedRecord.newBuilder()
                .setCheckpointId(1)
                .setSource("input")
                .setPartition("a.jsonl")
                .setOffset(5)
                .setSplitIdentity("first line of a")
                .build());
  }
}
