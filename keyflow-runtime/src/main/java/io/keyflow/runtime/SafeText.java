package io.keyflow.runtime;

import java.io.PrintWriter;
import java.io.StringWriter;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Makes text that may contain users' keys, values or settings safe for a log or a terminal. Every
 * function is idempotent.
 */
public final class SafeText {
  /** Control characters, line and paragraph separators, and bidirectional overrides. */
  private static final Pattern CONTROL_CHARACTER =
      Pattern.compile("[\\p{Cc}\\x{2028}-\\x{202e}\\x{2066}-\\x{2069}&&[^\\n]]");

  private static final Pattern URI_CREDENTIALS =
      Pattern.compile("(?<=\\w:)(//?)[^\\s/:@\"']{0,256}:[^\\s\"]{1,2048}@");

  /** A parameter of a URI or of a JAAS configuration. */
  private static final Pattern SECRET_PARAMETER =
      Pattern.compile(
          "(?i)(password|secret|secret[-_]?access[-_]?key|token|signature)=(\"[^\"]{0,2048}\"|[^\\s&;\"']+)");

  private SafeText() {}

  /** Returns a message as one line, without secrets and control characters. */
  public static String escapeLine(String message) {
    return escapeControls(maskSecrets(message)).replace("\n", "\\n");
  }

  /**
   * Replaces control characters other than the line feed by their Unicode escapes. That does not
   * change the meaning of JSON that is indented with spaces.
   */
  public static String escapeControls(String text) {
    return CONTROL_CHARACTER
        .matcher(text)
        .replaceAll(match -> "\\\\u%04x".formatted((int) text.charAt(match.start())));
  }

  /**
   * Masks the credentials of URIs and parameters such as {@code password=}. Not for users' data.
   */
  public static String maskSecrets(String message) {
    String masked =
        message.indexOf('@') < 0 ? message : URI_CREDENTIALS.matcher(message).replaceAll("$1***@");
    return masked.indexOf('=') < 0 ? masked : SECRET_PARAMETER.matcher(masked).replaceAll("$1=***");
  }

  /** Returns the usual stack trace, with {@link #escapeLine} applied to each message and frame. */
  public static String formatStackTrace(Throwable failure) {
    var trace = new StringWriter();
    failure.printStackTrace(
        new PrintWriter(trace) {
          @Override
          public void println(@Nullable Object line) {
            String text = String.valueOf(line);
            int indentLength = (int) text.chars().takeWhile(character -> character == '\t').count();
            print(
                text.substring(0, indentLength) + escapeLine(text.substring(indentLength)) + "\n");
          }
        });
    return trace.toString().stripTrailing();
  }
}
