package io.keyflow.runtime.events;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

class FileEventLogTest {
  @ParameterizedTest
  @Timeout(60)
  @ValueSource(strings = {"", "\0\0\0\0", "{\"time_ms\":17", "{\"time\0\0"})
  void removesTheIncompleteLineOfAPowerLoss(String tail, @TempDir Path dataDirectory)
      throws Exception {
    Path eventFile = dataDirectory.resolve(FileEventLog.FILE_NAME);
    Files.writeString(eventFile, "{}\n" + tail);

    new FileEventLog(dataDirectory, "node").recordEvent("node_started", Map.of());

    while (!Files.readString(eventFile).endsWith("node_started\"}\n")) {
      Thread.sleep(5);
    }
    assertThat(Files.readString(eventFile)).matches("\\{}\n\\{\"time_ms\":\\d+,[^{\0]+\n");
  }

  @Test
  @Timeout(60)
  void escapesControlsAndMasksSecretsAlsoInNestedStrings(@TempDir Path dataDirectory)
      throws Exception {
    Path eventFile = Files.createFile(dataDirectory.resolve(FileEventLog.FILE_NAME));
    String text = "key\nforged\u001b[2J\u009b db://user:SECRET@host";

    new FileEventLog(dataDirectory, "node")
        .recordEvent("attempt_failed", Map.of("cause", text, "workers", List.of(text)));

    while (!Files.readString(eventFile).endsWith("\n")) {
      Thread.sleep(5);
    }
    JsonNode event = JsonMapper.shared().readTree(Files.readString(eventFile));
    assertThat(List.of(event.at("/cause").asString(), event.at("/workers/0").asString()))
        .allSatisfy(
            decoded ->
                assertThat(decoded)
                    .startsWith("key\\nforged")
                    .endsWith("@host")
                    .doesNotContain("\n", "\u001b", "\u009b", "SECRET"));
  }
}
