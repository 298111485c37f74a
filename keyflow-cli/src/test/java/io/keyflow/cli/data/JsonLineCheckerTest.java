package io.keyflow.cli.data;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class JsonLineCheckerTest {
  @ParameterizedTest
  @ValueSource(strings = {"{\"a\": [1, {}]}", " \"zoë\" ", "1"})
  void recognizesOneJsonValue(String line) {
    assertThat(JsonLineChecker.isOneJsonValue(line.getBytes(UTF_8))).isTrue();
  }

  @ParameterizedTest
  @ValueSource(strings = {"[", "{},", "{}\r{}", "{\"a\": NaN}", "# comment"})
  void recognizesLinesOfOtherFormats(String line) {
    assertThat(JsonLineChecker.isOneJsonValue(line.getBytes(UTF_8))).isFalse();
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 1500, 3999})
  void reportsOnlyTheFirstInvalidLine(long firstInvalidNumber) {
    byte[] validLine = ("1" + " ".repeat(999)).getBytes(UTF_8);
    byte[] invalidLine = "x".repeat(1000).getBytes(UTF_8);
    List<Long> reportedNumbers = new ArrayList<>();

    try (var checker = new JsonLineChecker(reportedNumbers::add)) {
      for (long number = 1; number <= 4000; number++) {
        checker.addLine(number, number < firstInvalidNumber ? validLine : invalidLine);
      }
    }

    assertThat(reportedNumbers).containsExactly(firstInvalidNumber);
  }
}
