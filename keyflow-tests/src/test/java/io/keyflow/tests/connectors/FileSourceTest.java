package io.keyflow.tests.connectors;

import io.keyflow.api.connector.Source;
import io.keyflow.connectors.Connectors;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.io.TempDir;

class FileSourceTest implements SourceContract {
  @TempDir Path directory;

  @Override
  public Source getSource() {
    return Connectors.createSource(directory.toString(), Map.of(), false);
  }

  @Override
  public void appendToFirstSplit(List<String> values) throws IOException {
    Files.write(
        directory.resolve("events.jsonl"),
        values,
        StandardOpenOption.CREATE,
        StandardOpenOption.APPEND);
  }
}
