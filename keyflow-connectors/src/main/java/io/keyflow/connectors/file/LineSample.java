package io.keyflow.connectors.file;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.IOException;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * The lines at the start of a file, without blank ones and the first, which may be a header.
 *
 * @param uniqueLines the index of each that occurs once. A repeated line is likely in unrelated
 *     files too
 */
record LineSample(
    long leadingBlankLineCount,
    String firstLine,
    List<String> lines,
    Map<String, Integer> uniqueLines) {
  /** An edit that changes the first line may add or remove this many lines, such as a header. */
  private static final int MAX_HEADER_LINE_COUNT = 4;

  /** Unrelated files may share this many lines after the first. */
  static final int MAX_PREAMBLE_LINE_COUNT = 16;

  /** Long lines can start alike, so the last one ends with a hash of its remaining bytes. */
  static LineSample readLines(JsonLinesFile file) throws IOException {
    long sampleEnd = Math.min(file.getSize(), FileFingerprint.MAX_PREFIX_BYTES);
    long lineEnd =
        Math.min(file.findLineEnd(Math.max(0, sampleEnd - 1)), JsonLinesFile.MAX_LINE_BYTES);
    String text = new String(file.readRange(0, sampleEnd), ISO_8859_1);
    if (file.findNonBlank(sampleEnd) < lineEnd) {
      text += Arrays.hashCode(file.readRange(sampleEnd, lineEnd));
    }
    List<String> lines = text.lines().filter(line -> !line.isBlank()).skip(1).toList();
    return new LineSample(
        text.lines().takeWhile(String::isBlank).count(),
        text.lines().dropWhile(String::isBlank).findFirst().orElse(""),
        lines,
        indexUniqueLines(lines));
  }

  static Map<String, Integer> indexUniqueLines(List<String> lines) {
    Map<String, Integer> indexesByLine = new HashMap<>();
    for (int index = 0; index < lines.size(); index++) {
      indexesByLine.merge(lines.get(index), index, (_, _) -> -1);
    }
    indexesByLine.values().removeIf(index -> index < 0);
    return indexesByLine;
  }

  /**
   * Returns whether over half of the lines of the shorter sample are unique lines of both, because
   * the other file can have grown. Lines that can be a header must be over half of each sample. If
   * the first lines differ, a line counts only near its own index, because events without an ID
   * recur in unrelated files.
   */
  boolean sharesMostLines(LineSample other) {
    int maxShift = firstLine.equals(other.firstLine) ? Integer.MAX_VALUE : MAX_HEADER_LINE_COUNT;
    int sharedCount = 0;
    for (var line : uniqueLines.entrySet()) {
      Integer otherIndex = other.uniqueLines.get(line.getKey());
      if (otherIndex != null && Math.abs(otherIndex - line.getValue()) <= maxShift) {
        sharedCount++;
      }
    }
    int comparedCount =
        sharedCount > MAX_PREAMBLE_LINE_COUNT
            ? Math.min(lines.size(), other.lines.size())
            : Math.max(lines.size(), other.lines.size());
    return 2 * sharedCount > comparedCount && !sharesOnlyPreamble(other);
  }

  /**
   * Returns whether the samples start with a few equal lines, and then have only different ones.
   */
  private boolean sharesOnlyPreamble(LineSample other) {
    int equalCount = Arrays.mismatch(lines.toArray(), other.lines.toArray());
    return equalCount >= 0
        && equalCount <= MAX_PREAMBLE_LINE_COUNT
        && equalCount < Math.min(lines.size(), other.lines.size())
        && lines.stream().skip(equalCount).noneMatch(other.uniqueLines::containsKey);
  }
}
