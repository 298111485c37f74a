package io.keyflow.coordinator.ownership;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ResidentLimitTest {
  @ParameterizedTest
  @CsvSource({
    "a:1200, 1, 0",
    "a:1200 b:1200, 1, 0",
    "a:1200 b:600, 1, 300",
    "a:1200 a:600, 1, 300",
    "a:1200 b:1200 c:60, 1, 0", // The large workers back each other up.
    "a:1200 b:1200 c:60, 2, 20",
    "a:1200 b:300 c:300, 1, 300",
    "a:1200 a:1200 b:1200, 1, 400",
    "a:1200 b:0, 1, 0"
  })
  void limitsOnlyStateThatTheOtherMachinesCannotBackUp(
      String memoryByWorker, int backupCount, long expectedBytes) {
    List<ResidentLimit.Worker> workers =
        Arrays.stream(memoryByWorker.split(" "))
            .map(
                text ->
                    new ResidentLimit.Worker(
                        text.substring(0, 1), Long.parseLong(text.substring(2))))
            .toList();

    assertThat(ResidentLimit.computeLimitBytes(workers, backupCount)).isEqualTo(expectedBytes);
  }
}
