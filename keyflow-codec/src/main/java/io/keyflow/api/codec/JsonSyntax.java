package io.keyflow.api.codec;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;
import java.util.HexFormat;
import tools.jackson.core.JacksonException;
import tools.jackson.core.JsonParser;
import tools.jackson.core.ObjectReadContext;
import tools.jackson.core.TokenStreamFactory;
import tools.jackson.core.json.JsonFactory;

/**
 * The parts of JSON that {@link JsonReader} does not read in place: escapes, UTF-8 and arbitrary
 * nesting.
 */
final class JsonSyntax {
  private static final JsonFactory FACTORY =
      JsonFactory.builder().disable(TokenStreamFactory.Feature.CHARSET_DETECTION).build();

  private static final char REPLACEMENT_CHARACTER = 0xFFFD;

  private JsonSyntax() {}

  /** Decodes UTF-8, and rejects malformed bytes instead of replacing them. */
  static String decodeUtf8(byte[] array, int offset, int length) {
    String text = new String(array, offset, length, UTF_8);
    if (text.indexOf(REPLACEMENT_CHARACTER) < 0) {
      return text;
    }
    try {
      return UTF_8.newDecoder().decode(ByteBuffer.wrap(array, offset, length)).toString();
    } catch (CharacterCodingException e) {
      throw new DecodeException("The string is not valid UTF-8", e);
    }
  }

  /**
   * Replaces the escape sequences of {@code text}, which does not end in an unescaped backslash.
   */
  static String unescapeString(String text) {
    char[] characters = text.toCharArray();
    int length = 0;
    for (int index = 0; index < characters.length; length++) {
      char character = characters[index++];
      if (character == '\\') {
        character = parseEscape(text, index);
        index += characters[index] == 'u' ? 5 : 1;
      }
      characters[length] = character;
    }
    return new String(characters, 0, length);
  }

  /** Returns the character of the escape sequence whose backslash precedes {@code index}. */
  private static char parseEscape(String text, int index) {
    if (text.charAt(index) != 'u') {
      int character = decodeShortEscape(text.charAt(index));
      if (character < 0) {
        throw createEscapeError(text.substring(index - 1, index + 1));
      }
      return (char) character;
    }
    try {
      return (char) HexFormat.fromHexDigits(text, index + 1, index + 5);
    } catch (IllegalArgumentException | IndexOutOfBoundsException ignored) {
      throw createEscapeError(text.substring(index - 1, Math.min(index + 5, text.length())));
    }
  }

  /** Returns the character for which a backslash and {@code letter} stand, or -1. */
  static int decodeShortEscape(int letter) {
    return switch (letter) {
      case '"', '\\', '/' -> letter;
      case 'b' -> '\b';
      case 'f' -> '\f';
      case 'n' -> '\n';
      case 'r' -> '\r';
      case 't' -> '\t';
      default -> -1;
    };
  }

  private static DecodeException createEscapeError(String sequence) {
    return new DecodeException(
        "The string has the invalid escape sequence " + DecodeException.quoteText(sequence));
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
