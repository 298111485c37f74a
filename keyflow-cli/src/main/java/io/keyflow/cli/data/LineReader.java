package io.keyflow.cli.data;

import java.io.IOException;
import java.io.InputStream;
import java.util.ArrayDeque;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/** Returns the lines of a {@link LineSplitter} on request. One thread at a time may use it. */
public final class LineReader {
  /** A line that is not blank. {@code text} is null if it exceeds the limit. */
  @SuppressWarnings("ArrayRecordComponent")
  public record Line(long number, byte @Nullable [] text) {}

  private final Queue<Line> lines = new ArrayDeque<>();
  private final LineSplitter splitter;

  public LineReader(InputStream input, int maxLineSizeBytes) {
    splitter =
        new LineSplitter(
            input,
            maxLineSizeBytes,
            new LineSplitter.Listener() {
              @Override
              public void onLine(long lineNumber, byte[] line) {
                lines.add(new Line(lineNumber, line));
              }

              @Override
              public void onOversizedLine(long lineNumber) {
                lines.add(new Line(lineNumber, null));
              }
            });
  }

  /** Returns null at the end of the input. */
  public @Nullable Line readLine() throws IOException {
    boolean hasMoreInput = true;
    while (lines.isEmpty() && hasMoreInput) {
      hasMoreInput = splitter.splitNextChunk();
    }
    return lines.poll();
  }
}
