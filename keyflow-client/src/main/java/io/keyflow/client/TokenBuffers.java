package io.keyflow.client;

import java.io.IOException;
import java.io.UncheckedIOException;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;
import tools.jackson.databind.util.TokenBuffer;

final class TokenBuffers {
  private TokenBuffers() {}

  /** Copies the value at which {@code parser} is. Jackson's own copy turns -0 into 0. */
  static void copyValue(JsonParser parser, TokenBuffer buffer) {
    int depth = 0;
    do {
      JsonToken token = parser.currentToken();
      if (token == JsonToken.VALUE_NUMBER_INT && parser.getString().equals("-0")) {
        try {
          buffer.writeNumber("-0", /* isInteger= */ true);
        } catch (IOException e) {
          throw new UncheckedIOException(e);
        }
      } else {
        buffer.copyCurrentEvent(parser);
      }
      depth += token.isStructStart() ? 1 : token.isStructEnd() ? -1 : 0;
    } while (depth > 0 && parser.nextToken() != null);
  }
}
