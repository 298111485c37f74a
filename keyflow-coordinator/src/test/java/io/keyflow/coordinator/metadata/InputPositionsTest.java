package io.keyflow.coordinator.metadata;

import static org.assertj.core.api.Assertions.assertThat;

import io.keyflow.protocol.manifest.InputPosition;
import io.keyflow.protocol.manifest.SplitId;
import org.junit.jupiter.api.Test;

class InputPositionsTest {
  @Test
  void addsASplitThatNoDurableCheckpointHasYet() {
    assertThat(InputPositions.addDiscoveredSplits(createInput("a"), createInput("a", "b")))
        .isEqualTo(createInput("a", "b"));
  }

  @Test
  void doesNotListARenamedSplitTwice() {
    assertThat(InputPositions.addDiscoveredSplits(createInput("a"), createInput("a.1")))
        .isEqualTo(createInput("a.1"));
  }

  @Test
  void doesNotGiveTheOffsetOfARenamedSplitToTheNewSplitWithItsName() {
    InputPosition.Builder durable = createInput("a").toBuilder();
    durable.getSplitsBuilder(0).setNextOffset(70);
    InputPosition.Builder logged = createInput("a.1", "a").toBuilder();
    logged.getSplitsBuilder(0).setNextOffset(70);

    assertThat(InputPositions.addDiscoveredSplits(durable.build(), logged.build()))
        .isEqualTo(logged.build());
  }

  private static InputPosition createInput(String... splitNames) {
    InputPosition.Builder input = InputPosition.newBuilder();
    for (String name : splitNames) {
      input.addSplitsBuilder().setId(SplitId.newBuilder().setSource("events").setSplit(name));
    }
    return input.build();
  }
}
