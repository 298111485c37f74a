package io.keyflow.connectors.file;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;
import static java.util.stream.Collectors.joining;

import io.keyflow.api.connector.SplitUnavailableException;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * What a reader has recorded about one file. Its text is the fingerprint of a stored position.
 * Formats v1 and v2 have only the checksums.
 *
 * @param fingerprint ends after the position if the lines up to there were seen but not processed,
 *     as at the discovery of the file or behind a blocking record
 * @param isAtEnd whether nothing followed {@code fingerprint} when the file was last intact
 * @param nameChecksums of the names under which the file was read, oldest first
 */
record FileProgress(
    FileFingerprint fingerprint, boolean isAtEnd, State state, List<Integer> nameChecksums) {
  /** What the reader last found under the file's name. */
  enum State {
    INTACT,
    /** Other content. */
    CHANGED,
    /** No file, after it had been read to its end. It may have been renamed. */
    DELETED
  }

  private static final int MAX_NAME_COUNT = 4;
  private static final int CHECKSUM_DIGIT_COUNT = 8;
  private static final Pattern FORMAT =
      Pattern.compile(
          "v[123] end=(?<end>\\d{1,18}) head=(?<head>\\p{XDigit}{1,16}) tail=(?<tail>\\p{XDigit}{1,8})"
              + "(?: line=\\p{XDigit}{1,8})?(?: prefixes=(?<prefixes>(?:\\p{XDigit}{8}){0,9}))?"
              + "(?: start=(?<start>(?:\\p{XDigit}{8})?) read=(?<read>all|part) state=(?<state>intact|changed|deleted)"
              + " names=(?<names>(?:\\p{XDigit}{8})*))?");

  /** Returns the progress of a file that no reader has opened at this position yet. */
  static FileProgress createStart(String splitId, FileFingerprint fingerprint) {
    return new FileProgress(fingerprint, false, State.INTACT, List.of(hashName(splitId)));
  }

  static FileProgress parseProgress(String splitId, String text) throws SplitUnavailableException {
    if (text.isEmpty()) {
      return createStart(splitId, FileFingerprint.EMPTY);
    }
    Matcher fields = FORMAT.matcher(text);
    if (!fields.matches()) {
      throw new SplitUnavailableException(
          "The fingerprint of file '%s' is '%s', expected format v1, v2 or v3"
              .formatted(splitId, text));
    }
    return new FileProgress(
        new FileFingerprint(
            Long.parseLong(requireNonNull(fields.group("end"))),
            Long.parseUnsignedLong(requireNonNull(fields.group("head")), 16),
            Integer.parseUnsignedInt(requireNonNull(fields.group("tail")), 16),
            parseChecksums(fields.group("prefixes")),
            parseChecksums(fields.group("start")).stream().mapToInt(Integer::intValue).findFirst()),
        "all".equals(fields.group("read")),
        State.valueOf(requireNonNullElse(fields.group("state"), "intact").toUpperCase(Locale.ROOT)),
        parseChecksums(fields.group("names")));
  }

  static int hashName(String splitId) {
    byte[] bytes = splitId.getBytes(UTF_8);
    return FileFingerprint.computeCrc(bytes, 0, bytes.length);
  }

  /** Returns {@code names} with {@code splitId} as the last one. The first one always stays. */
  static List<Integer> addName(List<Integer> names, String splitId) {
    Integer checksum = hashName(splitId);
    if (!names.isEmpty() && names.getLast().equals(checksum)) {
      return names;
    }
    List<Integer> extended = new ArrayList<>(names);
    extended.add(checksum);
    if (extended.size() > MAX_NAME_COUNT) {
      extended.remove(/* index */ 1);
    }
    return List.copyOf(extended);
  }

  /** Returns whether a position at {@code offset} follows all that its file was seen to have. */
  boolean isReadToEnd(long offset) {
    return isAtEnd && fingerprint.endOffset() == offset;
  }

  /** Returns whether the file was renamed to {@code splitId}, and read to its end there. */
  boolean hasEndedAfterRename(String splitId, long offset) {
    return isReadToEnd(offset)
        && nameChecksums.size() > 1
        && nameChecksums.getLast() == hashName(splitId);
  }

  String formatProgress() {
    return "v3 end="
        + fingerprint.endOffset()
        + " head="
        + Long.toHexString(fingerprint.headChecksum())
        + " tail="
        + Integer.toHexString(fingerprint.tailChecksum())
        + " prefixes="
        + formatChecksums(fingerprint.prefixChecksums())
        + " start="
        + formatChecksums(fingerprint.twoLineChecksum().stream().boxed().toList())
        + (isAtEnd ? " read=all" : " read=part")
        + " state="
        + state.name().toLowerCase(Locale.ROOT)
        + " names="
        + formatChecksums(nameChecksums);
  }

  private static String formatChecksums(List<Integer> checksums) {
    return checksums.stream()
        .map(checksum -> HexFormat.of().toHexDigits(checksum.intValue()))
        .collect(joining());
  }

  private static List<Integer> parseChecksums(@Nullable String text) {
    String digits = requireNonNullElse(text, "");
    return IntStream.iterate(
            0, index -> index < digits.length(), index -> index + CHECKSUM_DIGIT_COUNT)
        .mapToObj(index -> HexFormat.fromHexDigits(digits, index, index + CHECKSUM_DIGIT_COUNT))
        .toList();
  }
}
