package io.keyflow.runtime.events;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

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
}
