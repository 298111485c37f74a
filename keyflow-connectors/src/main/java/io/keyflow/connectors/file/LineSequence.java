package io.keyflow.connectors.file;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * The lines of a file that are not blank, for finding those that an edit has kept at any offset. A
 * rotation's new file repeats at most the header and the footer of the old one.
 *
 * @param uniqueLines see {@link LineSample#uniqueLines}
 */
record LineSequence(List<String> lines, Map<String, Integer> uniqueLines) {
  /** Fewer events without an ID can recur in the same order by chance. */
  static final int MIN_RUN_LENGTH = 4;

  private static final int MAX_HEADER_LINE_COUNT = LineSample.MAX_PREAMBLE_LINE_COUNT + 1;

  /** The lines of two files' headers can differ in index by this many. */
  private static final int MAX_HEADER_SHIFT = 4;

  /** A run of twice this size contains a probe and the lines that confirm it. */
  static final int PROBE_INTERVAL_BYTES = 512 << 10;

  /** A probe may start with this many recurring lines. */
  private static final int MAX_SKIPPED_LINE_COUNT = 2;

  private static final Pattern FIELD_NAME = Pattern.compile("\"[^\"]*+\"(?=\\s*+:)");

  /**
   * Reads the whole lines in the first {@code headBytes} and the last {@code tailBytes} of {@code
   * file}.
   */
  static LineSequence readLines(JsonLinesFile file, int headBytes, int tailBytes)
      throws IOException {
    long endOffset = file.findReadableEnd();
    long headEnd = Math.min(endOffset, headBytes);
    long tailStart = Math.max(headEnd, endOffset - tailBytes);
    String head = new String(file.readRange(0, headEnd), ISO_8859_1);
    String tail = new String(file.readRange(tailStart, endOffset), ISO_8859_1);
    String text =
        headEnd == tailStart
            ? head + tail
            : head.substring(0, head.lastIndexOf('\n') + 1)
                + tail.substring(tail.indexOf('\n') + 1);
    List<String> lines = text.lines().filter(line -> !line.isBlank()).toList();
    return new LineSequence(lines, LineSample.indexUniqueLines(lines));
  }

  /** Returns whether {@code edited} has a run of these lines that is no header or footer. */
  boolean hasEventsIn(LineSequence edited) {
    // Lines that are appended later must not change the result.
    int comparedLineCount = 0;
    int runLength = 0;
    int runStartIndex = 0;
    int previousIndex = -1;
    for (int index = 0; index < lines.size(); index++) {
      String line = lines.get(index);
      int editedIndex =
          uniqueLines.containsKey(line) ? edited.uniqueLines.getOrDefault(line, -1) : -1;
      if (editedIndex < 0 && runLength > 0 && edited.hasLine(previousIndex + 1, line)) {
        previousIndex++; // A recurring line, such as a heartbeat, neither counts nor ends the run.
        continue;
      }
      if (editedIndex < 0) {
        runLength = 0;
      } else {
        runLength = editedIndex == previousIndex + 1 ? runLength + 1 : 1;
      }
      previousIndex = editedIndex;
      runStartIndex = runLength <= 1 ? index : runStartIndex;
      boolean mayBeHeader =
          runStartIndex < MAX_HEADER_LINE_COUNT
              && Math.abs(index - editedIndex) <= MAX_HEADER_SHIFT;
      boolean isLong = runLength > MAX_HEADER_LINE_COUNT;
      if (isLong && !mayBeHeader) {
        return true;
      }
      if (comparedLineCount == 0
          && (isLong
              || (runLength >= MIN_RUN_LENGTH
                  && (2 * runLength > lines.size() || index == lines.size() - 1)))) {
        comparedLineCount = 1 + (mayBeHeader ? lines.size() + MAX_HEADER_SHIFT : editedIndex);
      }
    }
    return comparedLineCount > 0 && haveSameFields(edited.lines.stream().limit(comparedLineCount));
  }

  /**
   * Returns whether a run of these lines that is longer than a header starts at a multiple of
   * {@link #PROBE_INTERVAL_BYTES} in {@code file}. Most probes read three lines.
   */
  boolean hasRunAtProbe(JsonLinesFile file) throws IOException {
    for (long offset = PROBE_INTERVAL_BYTES;
        offset < file.getSize();
        offset += PROBE_INTERVAL_BYTES) {
      long lineEnd = file.findLineEnd(offset);
      if (hasRunAfter(file, lineEnd)) {
        return true;
      }
      offset += (lineEnd - offset) / PROBE_INTERVAL_BYTES * PROBE_INTERVAL_BYTES;
    }
    return false;
  }

  private boolean hasRunAfter(JsonLinesFile file, long previousLineEnd) throws IOException {
    long lineEnd = previousLineEnd;
    int previousIndex = -1;
    int skippedCount = 0;
    for (int runLength = 0; runLength <= MAX_HEADER_LINE_COUNT; ) {
      long lineStart = lineEnd + 1;
      lineEnd = file.findLineEnd(lineStart);
      if (lineEnd == file.getSize() || lineEnd - lineStart > PROBE_INTERVAL_BYTES) {
        return false;
      }
      String line =
          new String(file.readRange(lineStart, lineEnd), ISO_8859_1).lines().findFirst().orElse("");
      if (!line.isBlank()) {
        int index = uniqueLines.getOrDefault(line, -1);
        if (runLength > 0
            ? !hasLine(previousIndex + 1, line)
            : index < 0 && ++skippedCount > MAX_SKIPPED_LINE_COUNT) {
          return false;
        }
        previousIndex = runLength > 0 ? previousIndex + 1 : index;
        runLength += index < 0 ? 0 : 1;
      }
    }
    return true;
  }

  private boolean hasLine(int index, String line) {
    return index < lines.size() && lines.get(index).equals(line);
  }

  /**
   * Returns whether no line after the first differs from the others as a header or footer would.
   */
  private boolean haveSameFields(Stream<String> otherLines) {
    List<String> expectedNames = listFieldNames(lines.getLast());
    return Stream.concat(lines.stream().skip(1), otherLines.skip(1))
        .allMatch(line -> listFieldNames(line).equals(expectedNames));
  }

  private static List<String> listFieldNames(String line) {
    return FIELD_NAME.matcher(line).results().map(MatchResult::group).toList();
  }
}
