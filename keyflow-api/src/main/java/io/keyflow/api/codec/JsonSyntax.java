package io.keyflow.api.codec;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;
import tools.jackson.core.JacksonException;
import tools.jackson.core.JsonParser;
import tools.jackson.core.ObjectReadContext;
import tools.jackson.core.TokenStreamFactory;
import tools.jackson.core.json.JsonFactory;

/**
 * The parts of JSON that {@link JsonReader} leaves to Jackson and the JDK: escapes, UTF-8 and
 * arbitrary nesting.
 */
final class JsonSyntax {
  private static final JsonFactory FACTORY =
      JsonFactory.builder().disable(TokenStreamFactory.Feature.CHARSET_DETECTION).build();

  private JsonSyntax() {}

  /** Decodes UTF-8, and rejects malformed bytes instead of replacing them. */
  static String decodeUtf8(byte[] array, int offset, int length) {
    try {
      return UTF_8.newDecoder().decode(ByteBuffer.wrap(array, offset, length)).toString();
    } catch (CharacterCodingException e) {
      throw new DecodeException("The string is not valid UTF-8", e);
    }
  }

  /** Returns the value of a quoted string literal. */
  static String unescapeString(String literal) {
    try (JsonParser parser = FACTORY.createParser(ObjectReadContext.empty(), literal)) {
      parser.nextToken();
      return parser.getString();
    } catch (JacksonException e) {
      throw new DecodeException(e.getOriginalMessage(), e);
    }
  }

  /**
   * Validates the object or array that starts at {@code offset}, and returns its length in bytes.
   */
  static int measureContainer(byte[] array, int offset, int maxLength) {
    try (JsonParser parser =
        FACTORY.createParser(ObjectReadContext.empty(), array, offset, maxLength)) {
      parser.nextToken();
      parser.skipChildren();
      return (int) parser.currentLocation().getByteOffset();
    } catch (JacksonException e) {
      throw new DecodeException(e.getOriginalMessage(), e);
    }
  }
}
