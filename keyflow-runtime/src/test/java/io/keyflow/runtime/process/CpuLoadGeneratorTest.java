package io.keyflow.runtime.process;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

class CpuLoadGeneratorTest {
  @Test
  void runsOneThreadForEachStartedCoreUntilTheLoadIsReplaced() throws InterruptedException {
    var generator = new CpuLoadGenerator();

    generator.setLoad(1.1, Duration.ofMinutes(5));
    List<Thread> threads =
        Thread.getAllStackTraces().keySet().stream()
            .filter(thread -> thread.getName().equals("probing-load"))
            .toList();
    generator.setLoad(1.1, Duration.ZERO);

    assertThat(threads).hasSize(2);
    for (Thread thread : threads) {
      assertThat(thread.join(Duration.ofMinutes(1))).isTrue();
    }
  }
}
