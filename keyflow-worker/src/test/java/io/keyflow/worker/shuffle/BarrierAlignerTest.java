package io.keyflow.worker.shuffle;

import static org.assertj.core.api.Assertions.assertThat;

import io.keyflow.protocol.id.CheckpointId;
import org.junit.jupiter.api.Test;

class BarrierAlignerTest {
  private final BarrierAligner aligner = new BarrierAligner(2);

  @Test
  void blocksAnInputUntilTheLastBarrierAndMergesSourceTime() {
    assertThat(aligner.addBarrier(0, createBarrier(5, 100))).isNull();
    assertThat(aligner.isBlocked(0)).isTrue();
    assertThat(aligner.isBlocked(1)).isFalse();

    assertThat(aligner.addBarrier(1, createBarrier(5, 200))).isEqualTo(createBarrier(5, 100));
    assertThat(aligner.isBlocked(0)).isFalse();
  }

  @Test
  void abandonsAnAlignmentForAHigherBarrier() {
    aligner.addBarrier(0, createBarrier(5, 100));

    assertThat(aligner.addBarrier(1, createBarrier(6, 200))).isNull();
    assertThat(aligner.isBlocked(0)).isFalse();
    assertThat(aligner.addBarrier(0, createBarrier(6, 300))).isEqualTo(createBarrier(6, 200));
  }

  @Test
  void ignoresALowerBarrier() {
    aligner.addBarrier(0, createBarrier(6, 0));

    assertThat(aligner.addBarrier(1, createBarrier(5, 0))).isNull();
    assertThat(aligner.isBlocked(0)).isTrue();
    assertThat(aligner.isBlocked(1)).isFalse();
  }

  @Test
  void ignoresABarrierThatArrivesAfterItsAbort() {
    aligner.endAlignmentsUpTo(new CheckpointId(5));

    assertThat(aligner.addBarrier(0, createBarrier(5, 0))).isNull();
    assertThat(aligner.isBlocked(0)).isFalse();
  }

  private static Barrier createBarrier(long checkpointId, long sourceTimeMillis) {
    return new Barrier(new CheckpointId(checkpointId), SavePlan.NONE, sourceTimeMillis);
  }
}
