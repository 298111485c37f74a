package io.keyflow.query.execution;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.keyflow.query.backend.InvalidReadException;
import io.keyflow.query.backend.ReadOptions;
import io.keyflow.routing.InputPosition;
import io.netty.buffer.ByteBuf;
import io.netty.handler.codec.http.QueryStringDecoder;
import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * Parses the options in {@code view[@cursor][?name=value&...]}. As a part of the view's name, they
 * need no command that a stock client lacks. Text is passed in as one character per byte.
 */
final class ReadOptionsParser {
  private static final int MAX_VALUE_COUNT = 64;
  private static final int MAX_TOTAL_BYTES = 16 << 10;
  private static final int MAX_QUOTED_CHARS = 64;
  private static final long MAX_TIMEOUT_MILLIS = 60_000;

  private ReadOptionsParser() {}

  /** Returns the length of the view's name at {@code offset}, without the options. */
  static int getNameLength(ByteBuf buffer, int offset, int length) {
    int endIndex = buffer.forEachByte(offset, length, value -> value != '@' && value != '?');
    return endIndex < 0 ? length : endIndex - offset;
  }

  /**
   * Parses the text after a view's name, and the decoded parameters of an HTTP request.
   *
   * @throws InvalidReadException if they are malformed or exceed a limit
   */
  static ReadOptions parseOptions(String suffix, Map<String, List<String>> httpParameters) {
    int queryIndex = suffix.indexOf('?');
    String cursor = queryIndex < 0 ? suffix : suffix.substring(0, queryIndex);
    if (cursor.length() == 1) {
      throw new InvalidReadException("The view's name has a malformed cursor: nothing follows @.");
    }
    Map<String, List<String>> values = new TreeMap<>(httpParameters);
    if (!cursor.isEmpty()) {
      values.merge(
          ReadOptions.CURSOR, List.of(cursor.substring(1)), ReadOptionsParser::concatenate);
    }
    if (queryIndex >= 0) {
      decodeQuery(suffix.substring(queryIndex + 1))
          .forEach((name, list) -> values.merge(name, list, ReadOptionsParser::concatenate));
    }
    checkSize(values);
    List<InputPosition> positions = new ArrayList<>();
    Map<String, String> parameters = new TreeMap<>();
    values.forEach(
        (name, list) -> {
          if (name.equals("after")) {
            list.forEach(value -> positions.add(parsePosition(decodeText(value))));
          } else if (list.size() > 1) {
            throw new InvalidReadException(
                "The parameter %s occurs %d times; expected once."
                    .formatted(quote(decodeText(name)), list.size()));
          } else {
            parameters.put(decodeText(name), decodeText(list.getFirst()));
          }
        });
    String isolation = parameters.remove("isolation");
    String timeoutMillis = parameters.remove("timeout_ms");
    return new ReadOptions(
        Collections.unmodifiableMap(parameters),
        List.copyOf(positions),
        isolation != null && parseIsolation(isolation),
        timeoutMillis == null ? ReadOptions.NONE.timeout() : parseTimeout(timeoutMillis));
  }

  private static Map<String, List<String>> decodeQuery(String query) {
    try {
      return QueryStringDecoder.builder()
          .charset(ISO_8859_1)
          .semicolonIsNormalChar(true)
          .hasPath(false)
          .build(query.replace("#", "%23"))
          .parameters();
    } catch (IllegalArgumentException _) {
      throw new InvalidReadException(
          "The options %s have a malformed escape. Write a percent sign as %%25."
              .formatted(quote(query)));
    }
  }

  private static List<String> concatenate(List<String> first, List<String> second) {
    List<String> values = new ArrayList<>(first);
    values.addAll(second);
    return values;
  }

  private static void checkSize(Map<String, List<String>> values) {
    int valueCount = 0;
    long totalBytes = 0;
    for (var entry : values.entrySet()) {
      for (String value : entry.getValue()) {
        valueCount++;
        totalBytes += entry.getKey().length() + value.length();
      }
    }
    if (valueCount > MAX_VALUE_COUNT || totalBytes > MAX_TOTAL_BYTES) {
      throw new InvalidReadException(
          "The read's parameters exceed the limit of %d values or %d bytes."
              .formatted(MAX_VALUE_COUNT, MAX_TOTAL_BYTES));
    }
  }

  private static InputPosition parsePosition(String text) {
    return InputPosition.parse(text)
        .orElseThrow(
            () ->
                new InvalidReadException(
                    "after is %s; expected SOURCE:PARTITION:OFFSET with an offset of at least 0."
                        .formatted(quote(text))));
  }

  private static boolean parseIsolation(String text) {
    if (!text.equals("saved") && !text.equals("live")) {
      throw new InvalidReadException(
          "isolation is %s; expected saved or live.".formatted(quote(text)));
    }
    return text.equals("saved");
  }

  private static Duration parseTimeout(String text) {
    long millis = parseNumber(text);
    if (millis < 0 || millis > MAX_TIMEOUT_MILLIS) {
      throw new InvalidReadException(
          "timeout_ms is %s; expected an integer from 0 to %d."
              .formatted(quote(text), MAX_TIMEOUT_MILLIS));
    }
    return Duration.ofMillis(millis);
  }

  /** Returns -1 unless {@code text} is a decimal number. */
  private static long parseNumber(String text) {
    try {
      return Long.parseLong(text);
    } catch (NumberFormatException _) {
      return -1;
    }
  }

  private static String decodeText(String bytes) {
    try {
      return UTF_8.newDecoder().decode(ByteBuffer.wrap(bytes.getBytes(ISO_8859_1))).toString();
    } catch (CharacterCodingException _) {
      throw new InvalidReadException("A parameter is not valid UTF-8.");
    }
  }

  private static String quote(String text) {
    return text.length() > MAX_QUOTED_CHARS
        ? '"' + text.substring(0, MAX_QUOTED_CHARS) + "...\""
        : '"' + text + '"';
  }
}
