package io.keyflow.protocol.assignment;

import static org.assertj.core.api.Assertions.assertThat;

import io.keyflow.protocol.manifest.InputPosition;
import io.keyflow.protocol.manifest.SnapshotTimes;
import io.keyflow.protocol.manifest.SplitPosition;
import io.keyflow.protocol.manifest.StageWatermark;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class JobTimeTest {
  private static final long WALL_MILLIS = 9000;

  @Test
  void startsAtTheWallClockOnlyWithoutState() {
    var input = InputPosition.newBuilder().addSplits(SplitPosition.getDefaultInstance());

    assertThat(JobTime.selectStartMillis(input.build(), WALL_MILLIS)).isEqualTo(WALL_MILLIS);
  }

  @Test
  void continuesFromTheSlowestSplitUntilAJobTimeIsStored() {
    var input =
        InputPosition.newBuilder()
            .addSplits(SplitPosition.newBuilder().setSourceTimeMillis(500))
            .addSplits(SplitPosition.newBuilder().setSourceTimeMillis(8000));
    assertThat(JobTime.selectStartMillis(input.build(), WALL_MILLIS)).isEqualTo(500);

    input.addWatermarks(StageWatermark.newBuilder().setSourceTimeMillis(600));
    assertThat(JobTime.selectStartMillis(input.build(), WALL_MILLIS)).isEqualTo(600);

    input.addWatermarks(StageWatermark.newBuilder().setJobTimeMillis(700));
    assertThat(JobTime.selectStartMillis(input.build(), WALL_MILLIS)).isEqualTo(700);
  }

  @Test
  void mergesToTheTimeOfTheOldestHeldKey() {
    var clocks = StageWatermark.newBuilder();
    StageWatermark none = clocks.setSnapshotTimes(SnapshotTimes.getDefaultInstance()).build();
    StageWatermark older =
        clocks.setSnapshotTimes(SnapshotTimes.newBuilder().setHeldReadUpToMillis(500)).build();
    StageWatermark newer =
        clocks.setSnapshotTimes(SnapshotTimes.newBuilder().setHeldReadUpToMillis(600)).build();

    assertThat(Stream.of(none, older, newer, none).reduce(JobTime::mergeClocks)).contains(older);
  }
}
