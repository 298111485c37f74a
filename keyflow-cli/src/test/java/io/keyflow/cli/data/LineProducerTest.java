package io.keyflow.cli.data;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class LineProducerTest {
  @ParameterizedTest
  @ValueSource(strings = {"{\"a\": [1, {}]}", " \"zoë\" ", "1"})
  void recognizesOneJsonValue(String line) {
    assertThat(LineProducer.isOneJsonValue(line.getBytes(UTF_8))).isTrue();
  }

  @ParameterizedTest
  @ValueSource(strings = {"[", "{},", "{}\r{}", "{\"a\": NaN}", "# comment"})
  void recognizesLinesOfOtherFormats(String line) {
    assertThat(LineProducer.isOneJsonValue(line.getBytes(UTF_8))).isFalse();
  }
}
