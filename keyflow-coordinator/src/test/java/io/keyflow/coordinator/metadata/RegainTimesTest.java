package io.keyflow.coordinator.metadata;

import static org.assertj.core.api.Assertions.assertThat;

import io.keyflow.protocol.manifest.InputPosition;
import io.keyflow.protocol.manifest.StageWatermark;
import org.junit.jupiter.api.Test;

/** R2. */
class RegainTimesTest {
  @Test
  void keepsTheGreatestEventTimeOfSeveralFallbacksUntilARestore() {
    InputPosition first =
        InputPositions.addRegainTimes(
            InputPosition.getDefaultInstance(), createInput(900), 1, 7000);
    InputPosition second = InputPositions.addRegainTimes(first, createInput(500), 2, 3000);

    assertThat(second.getWatermarks(0).getEventTimeMillis()).isEqualTo(Long.MIN_VALUE);
    assertThat(second.getWatermarks(0).getRegainTimes().getEventTimeMillis()).isEqualTo(900);
    assertThat(second.getWatermarks(0).getRegainTimes().getLostDurationMillis()).isEqualTo(7000);
    assertThat(InputPositions.applyRestore(second, second).getWatermarks(0).hasRegainTimes())
        .isFalse();
  }

  @Test
  void continuesFromTheLostJobTimeSoThatNoNewWriteExpires() {
    InputPosition.Builder restored = createInput(0).toBuilder();
    restored.getWatermarksBuilder(0).setJobTimeMillis(5000);
    for (long expiredMillis : new long[] {4000, 6000}) {
      InputPosition.Builder lost = createInput(0).toBuilder();
      lost.getWatermarksBuilder(0).setMaxExpiredTimeMillis(expiredMillis).setJobTimeMillis(9000);

      InputPosition result = InputPositions.addRegainTimes(restored.build(), lost.build(), 1, 1);

      assertThat(result.getWatermarks(0).getRegainTimes().getMaxExpiredTimeMillis())
          .isEqualTo(expiredMillis);
      assertThat(result.getWatermarks(0).getJobTimeMillis()).isEqualTo(9000);
    }
  }

  private static InputPosition createInput(long eventTimeMillis) {
    return InputPosition.newBuilder()
        .addWatermarks(
            StageWatermark.newBuilder().setStage("stage").setEventTimeMillis(eventTimeMillis))
        .build();
  }
}
