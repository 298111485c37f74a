package io.keyflow.bench.fault;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class CpuNoiseTest {
  private final Random random = new Random(1);

  @Test
  void selectsAFifthOfTheMachinesRoundedUp() {
    assertThat(CpuNoise.selectMachines(listMachines(4), random)).hasSize(1);
    assertThat(CpuNoise.selectMachines(listMachines(25), random))
        .hasSize(5)
        .doesNotHaveDuplicates();
  }

  @Test
  void burstsSpanTheDocumentedRange() {
    LongSummaryStatistics millis =
        LongStream.generate(() -> CpuNoise.sampleBurstLength(random).toMillis())
            .limit(1_000)
            .summaryStatistics();

    assertThat(millis.getMin()).isBetween(10L, 11L);
    assertThat(millis.getMax()).isBetween(240L, 250L);
  }

  private static List<Integer> listMachines(int machineCount) {
    return IntStream.range(0, machineCount).boxed().toList();
  }
}
