package io.keyflow.cli.logging;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.PrintStream;
import org.junit.jupiter.api.Test;

class EscapingLogProviderTest {
  @Test
  void keepsArgumentsAndExceptionMessagesOnTheirLines() {
    var provider = new EscapingLogProvider();
    provider.initialize();
    var output = new ByteArrayOutputStream();
    PrintStream standardError = System.err;
    System.setErr(new PrintStream(output, true, UTF_8));
    try {
      provider
          .getLoggerFactory()
          .getLogger("library")
          .error(
              "Key '{}' at {}", "{}\nforged", "s3://ID:SECRET@bucket", new IOException("\nforged"));
    } finally {
      System.setErr(standardError);
    }

    assertThat(output.toString(UTF_8))
        .contains(
            "ERROR library - Key '{}\\nforged' at s3://***@bucket\njava.io.IOException: \\nforged\n\tat ");
  }
}
