package io.keyflow.operators.record;

import org.jspecify.annotations.Nullable;

/** An event has no valid key, or is too large for the shuffle or a sink. Its input is rejected. */
public final class UnroutableEventException extends RuntimeException {
  private static final long serialVersionUID = 1;

  private final @Nullable String encodedPrefix;

  UnroutableEventException(String message) {
    this(message, null);
  }

  UnroutableEventException(String message, @Nullable String encodedPrefix) {
    super(message, null, false, false);
    this.encodedPrefix = encodedPrefix;
  }

  /** Returns text for an event that caused {@code failure}, without expanding an oversized one. */
  public static String describeEvent(Object event, Exception failure) {
    return failure instanceof UnroutableEventException unroutable
            && unroutable.encodedPrefix != null
        ? unroutable.encodedPrefix
        : String.valueOf(event);
  }
}
