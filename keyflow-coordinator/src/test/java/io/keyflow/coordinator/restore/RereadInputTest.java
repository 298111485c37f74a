package io.keyflow.coordinator.restore;

import static org.assertj.core.api.Assertions.assertThat;

import io.keyflow.protocol.manifest.InputPosition;
import io.keyflow.protocol.manifest.SplitId;
import io.keyflow.protocol.manifest.SplitPosition;
import org.junit.jupiter.api.Test;

class RereadInputTest {
  @Test
  void listsOnlyTheSplitsThatMoveBackwards() {
    var previous =
        InputPosition.newBuilder()
            .addSplits(createPosition("a", 200))
            .addSplits(createPosition("b", 7))
            .addSplits(createPosition("c", 50));
    var restored =
        InputPosition.newBuilder()
            .addSplits(createPosition("a", 100).setCatchUpOffset(200))
            .addSplits(createPosition("b", 7));

    assertThat(RereadInput.listRanges(previous.build(), restored.build()))
        .containsExactly(
            "source events, split a: offsets 100 to 199",
            "source events, split c: all remaining offsets up to 49");
  }

  @Test
  void needsNoCatchUpOffsetForASplitOfTheSameIdentity() {
    var previous =
        InputPosition.newBuilder()
            .addSplits(createPosition("a", 200))
            .addSplits(createPosition("b", 200));
    var restored =
        InputPosition.newBuilder()
            .addSplits(createPosition("a", 100))
            .addSplits(createPosition("b", 100).setIdentity("recreated"));

    assertThat(RereadInput.listRanges(previous.build(), restored.build()))
        .containsExactly("source events, split a: offsets 100 to 199");
  }

  private static SplitPosition.Builder createPosition(String split, long offset) {
    return SplitPosition.newBuilder()
        .setId(SplitId.newBuilder().setSource("events").setSplit(split))
        .setNextOffset(offset);
  }
}
