package io.keyflow.runtime.process;

import static org.assertj.core.api.Assertions.assertThat;

import io.keyflow.runtime.CpuContention;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class CpuContentionSamplerTest {
  @TempDir Path procDirectory;

  @Test
  void measuresFractionsSinceThePreviousSampleWithoutNewThreads() throws IOException {
    var sampler = new CpuContentionSampler(procDirectory);
    writeFile("stat", "cpu  100 0 100 500 0 0 0 100 50 0\ncpu0 1 1 1 1 1 1 1 1 1 1");
    writeFile("self/task/1/schedstat", "1000 1000 5");
    writeFile("self/task/1/comm", "query-13-1");
    sampler.measureContention(true, 0);
    writeFile("stat", "cpu  300 0 200 600 0 0 0 500 150 0\ncpu0 1 1 1 1 1 1 1 1 1 1");
    writeFile("self/task/1/schedstat", "1300 1100 9");
    writeFile("self/task/2/schedstat", "1 9000 1");

    assertThat(sampler.measureContention(true, 1000)).isEqualTo(new CpuContention(0.5, 0.25, 0.1));
  }

  @Test
  void reportsNoContentionWithoutTheFiles() {
    assertThat(new CpuContentionSampler(procDirectory).measureContention(true, 0))
        .isEqualTo(CpuContention.NONE);
  }

  private void writeFile(String name, String text) throws IOException {
    Files.createDirectories(procDirectory.resolve(name).getParent());
    Files.writeString(procDirectory.resolve(name), text + "\n");
  }
}
