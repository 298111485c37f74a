package io.keyflow.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.net.URLEncoder;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;

/**
 * A view's name with the options of its reads: {@code name[@cursor][?name=value&...]}.
 *
 * @param options percent-encoded, each as {@code name=value}
 */
record ViewSelector(String nameAndCursor, List<String> options) {
  /** Parses {@code text}, in which a caller may have written options itself. */
  static ViewSelector parse(String text) {
    String[] parts = text.split("\\?", 2);
    return new ViewSelector(
        parts[0], parts.length == 1 ? List.of() : List.of(parts[1].split("&", -1)));
  }

  ViewSelector withCursor(String cursor) {
    Objects.requireNonNull(cursor, "cursor must not be null; the last page has no next one");
    if (cursor.contains("?")) {
      throw new IllegalArgumentException("The cursor is not the nextCursor of a page: " + cursor);
    }
    return new ViewSelector(nameAndCursor.split("@", 2)[0] + "@" + cursor, options);
  }

  /** Replaces the values of the option {@code name}. */
  ViewSelector withParameter(String name, String value) {
    String prefix = URLEncoder.encode(name, UTF_8) + "=";
    List<String> others = options.stream().filter(option -> !option.startsWith(prefix)).toList();
    return new ViewSelector(nameAndCursor, others).addOption(name, value);
  }

  ViewSelector addOption(String name, String value) {
    List<String> extended = new ArrayList<>(options);
    extended.add(URLEncoder.encode(name, UTF_8) + "=" + URLEncoder.encode(value, UTF_8));
    return new ViewSelector(nameAndCursor, extended);
  }

  /** Returns the options for which a read waits. */
  List<String> listConditions() {
    return options.stream()
        .filter(option -> option.startsWith("after=") || option.equals("isolation=saved"))
        .map(option -> option.replace("%3A", ":"))
        .toList();
  }

  @Override
  public String toString() {
    return options.isEmpty() ? nameAndCursor : nameAndCursor + "?" + String.join("&", options);
  }
}
