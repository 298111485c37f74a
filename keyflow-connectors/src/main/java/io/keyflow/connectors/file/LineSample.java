package io.keyflow.connectors.file;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * The lines at the start of a file, without blank ones and the first, which may be a header.
 *
 * @param uniqueLines those that occur once. A repeated line is likely in unrelated files too
 */
record LineSample(long leadingBlankLineCount, int lineCount, Set<String> uniqueLines) {
  /** Unrelated files may share this many lines after the first, as a header. */
  private static final int MAX_HEADER_LINE_COUNT = 4;

  static LineSample parseLines(byte[] firstBytes) {
    String text = new String(firstBytes, ISO_8859_1);
    List<String> lines = text.lines().filter(line -> !line.isBlank()).skip(1).toList();
    Map<String, Integer> countsByLine = new HashMap<>();
    lines.forEach(line -> countsByLine.merge(line, 1, Integer::sum));
    countsByLine.values().removeIf(count -> count > 1);
    return new LineSample(
        text.lines().takeWhile(String::isBlank).count(), lines.size(), countsByLine.keySet());
  }

  /**
   * Returns whether over half of the lines of the shorter sample are unique lines of both, because
   * the other file can have grown. Lines that can be a header must be over half of each sample.
   */
  boolean sharesMostLines(LineSample other) {
    long sharedCount = uniqueLines.stream().filter(other.uniqueLines::contains).count();
    int comparedCount =
        sharedCount > MAX_HEADER_LINE_COUNT
            ? Math.min(lineCount, other.lineCount)
            : Math.max(lineCount, other.lineCount);
    return 2 * sharedCount > comparedCount;
  }
}
