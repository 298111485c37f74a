package io.keyflow.routing;

import java.util.Optional;

/** The record at {@code offset} in a partition of one of the job's sources. */
public record InputPosition(String source, String partition, long offset) {
  /** Parses {@link #toString}. A source's name has no colon, but a partition's may. */
  public static Optional<InputPosition> parse(String text) {
    int sourceEnd = text.indexOf(':');
    int partitionEnd = text.lastIndexOf(':');
    if (sourceEnd < 1 || partitionEnd < sourceEnd + 2) {
      return Optional.empty();
    }
    try {
      return Optional.of(
              new InputPosition(
                  text.substring(0, sourceEnd),
                  text.substring(sourceEnd + 1, partitionEnd),
                  Long.parseLong(text.substring(partitionEnd + 1))))
          .filter(position -> position.offset >= 0);
    } catch (NumberFormatException e) {
      return Optional.empty();
    }
  }

  /** Returns {@code SOURCE:PARTITION:OFFSET}, the value of a read's option {@code after}. */
  @Override
  public String toString() {
    return source + ":" + partition + ":" + offset;
  }
}
