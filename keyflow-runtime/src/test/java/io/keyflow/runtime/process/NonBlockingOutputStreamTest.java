package io.keyflow.runtime.process;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.io.PipedInputStream;
import java.io.PipedOutputStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

class NonBlockingOutputStreamTest {
  /** S1. */
  @Test
  @Timeout(60)
  void dropsAndCountsWhatAFullPipeDoesNotAccept() throws IOException {
    var pipe = new PipedInputStream(1 << 16);
    var stream = new NonBlockingOutputStream("writer", new PipedOutputStream(pipe));
    String line = "x".repeat(999);
    int lineCount = 3000;

    for (int lineIndex = 0; lineIndex < lineCount; lineIndex++) {
      stream.write((line + "\n").getBytes(UTF_8));
    }

    var reader = new BufferedReader(new InputStreamReader(pipe, UTF_8));
    int writtenCount = 0;
    String lastLine = reader.readLine();
    for (; lastLine.equals(line); lastLine = reader.readLine()) {
      writtenCount++;
    }
    assertThat(writtenCount).isBetween(1000, 1100);
    assertThat(lastLine)
        .startsWith((lineCount - writtenCount) * 1000 + " bytes of output were dropped");
  }
}
