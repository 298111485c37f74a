package io.keyflow.runtime.config;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.keyflow.protocol.NodeAddress;
import java.time.Duration;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SettingsTest {
  public record Root(
      ClusterConfig cluster,
      NodeConfig node,
      SecurityConfig security,
      CheckpointConfig checkpoint,
      @Setting(defaultValue = "1.5KiB", description = "") ByteSize bufferSize,
      @Setting(description = "") Map<String, String> kafka) {}

  @Test
  void bindsValuesOverDefaults() {
    Root root =
        Settings.bind(
            Root.class,
            Map.of(
                "checkpoint.uri",
                "s3://bucket",
                "checkpoint.interval",
                "1.5s",
                "cluster.coordinators",
                "a:1, b:2,c:3",
                "kafka.sasl.mechanism",
                "PLAIN"));

    assertThat(root.checkpoint().interval()).isEqualTo(Duration.ofMillis(1500));
    assertThat(root.cluster().coordinators())
        .containsExactly(new NodeAddress("a", 1), new NodeAddress("b", 2), new NodeAddress("c", 3));
    assertThat(root.kafka()).isEqualTo(Map.of("sasl.mechanism", "PLAIN"));
    assertThat(root.bufferSize().bytes()).isEqualTo(1536);
    assertThat(root.node().listenHost()).isEqualTo("127.0.0.1");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
      checkpoint.intervall | 5s           | nearest known key is 'checkpoint.interval'
      checkpoint.interval  | 5            | checkpoint.interval is '5': expected a non-negative number with one of the units
      checkpoint.interval  | 99999999999d | expected a smaller quantity
      node.port            | seven        | node.port is 'seven': expected a number
      node.port            | 70000        | node.port is '70000', expected a port
      node.listen-host     | 0.0.0.0      | node.advertised-host is '0.0.0.0'
      cluster.coordinators | a:1,a:1      | one to five distinct addresses
      cluster.coordinators | a            | expected HOST:PORT
      security.ca-file     | ca.pem       | security section is incomplete
      """)
  void namesTheCauseOfAnInvalidSetting(String key, String value, String expectedMessage) {
    assertThatThrownBy(
            () -> Settings.bind(Root.class, Map.of("checkpoint.uri", "s3://bucket", key, value)))
        .isInstanceOf(ConfigException.class)
        .hasMessageContaining(expectedMessage);
  }
}
