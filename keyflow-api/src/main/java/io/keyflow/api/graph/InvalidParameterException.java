package io.keyflow.api.graph;

import io.keyflow.api.codec.DecodeException;
import java.util.Collection;

/** A query's cursor or parameter is invalid. The client receives the message. */
public final class InvalidParameterException extends IllegalArgumentException {
  private static final long serialVersionUID = 1L;

  public InvalidParameterException(String message) {
    super(message);
  }

  /** Throws unless each of {@code actualNames} is among {@code expectedNames}. */
  public static void checkNames(Collection<String> actualNames, Collection<String> expectedNames) {
    for (String name : actualNames) {
      if (!expectedNames.contains(name)) {
        throw new InvalidParameterException(
            "Unknown parameter %s. The view takes %s."
                .formatted(
                    DecodeException.quoteText(name),
                    expectedNames.isEmpty() ? "none" : String.join(", ", expectedNames)));
      }
    }
  }
}
