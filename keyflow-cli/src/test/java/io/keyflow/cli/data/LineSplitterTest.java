package io.keyflow.cli.data;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class LineSplitterTest {
  @Test
  void ignoresByteOrderMarkCarriageReturnsAndBlankLines() throws IOException {
    assertThat(splitText("\uFEFF{é}\r\n\r\n \t\n{}")).containsExactly("1: {é}", "4: {}");
  }

  @Test
  void reportsAnOversizedLineAndContinues() throws IOException {
    assertThat(splitText("a\n" + "x".repeat(200_000) + "\nb\n"))
        .containsExactly("1: a", "2 is oversized", "3: b");
  }

  private static List<String> splitText(String text) throws IOException {
    var events = new ArrayList<String>();
    LineSplitter.splitLines(
        new ByteArrayInputStream(text.getBytes(UTF_8)),
        100,
        new LineSplitter.Listener() {
          @Override
          public void onLine(long lineNumber, byte[] line) {
            events.add(lineNumber + ": " + new String(line, UTF_8));
          }

          @Override
          public void onOversizedLine(long lineNumber) {
            events.add(lineNumber + " is oversized");
          }
        });
    return events;
  }
}
