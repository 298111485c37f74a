package io.keyflow.api.graph;

import io.keyflow.api.codec.ByteWriter;
import io.keyflow.api.codec.Codec;
import io.keyflow.api.codec.DecodeException;
import io.keyflow.api.codec.JsonNumber;
import io.keyflow.api.codec.JsonReader;
import io.keyflow.api.codec.JsonWriter;
import io.keyflow.api.codec.Schema;

/** Parses the text of a query's parameter, which is a scalar's JSON form without quotes. */
public final class ParameterText {
  private ParameterText() {}

  /**
   * Returns the value of {@code text}.
   *
   * @throws DecodeException if it is not of the scalar type of {@code codec}
   */
  public static <T> T parseValue(Codec<T> codec, String text) {
    var json = new ByteWriter();
    writeJson(codec.getSchema(), text, new JsonWriter(json));
    return new JsonReader().readDocument(codec, json.getArray(), 0, json.getPosition());
  }

  static boolean isScalar(Schema type) {
    return switch (type.kind()) {
      case BOOLEAN, INT, LONG, FLOAT, DOUBLE, NUMBER, STRING, BYTES, ENUM -> true;
      case OPTIONAL -> isScalar(type.children().getFirst());
      case RECORD, LIST, MAP, OPAQUE, JSON, UNION -> false;
    };
  }

  static void writeJson(Schema type, String text, JsonWriter json) {
    switch (type.kind()) {
      case OPTIONAL -> writeJson(type.children().getFirst(), text, json);
      case BOOLEAN -> {
        if (!text.equals("true") && !text.equals("false")) {
          throw new DecodeException(
              "Expected true or false, found " + DecodeException.quoteText(text));
        }
        json.writeBoolean(text.equals("true"));
      }
      case INT, LONG, FLOAT, DOUBLE, NUMBER -> json.getOutput().writeUtf8(checkNumber(text));
      default -> json.writeString(text);
    }
  }

  private static String checkNumber(String text) {
    try {
      return JsonNumber.parse(text).toString();
    } catch (DecodeException | IllegalArgumentException e) {
      throw new DecodeException("Expected a number, found " + DecodeException.quoteText(text), e);
    }
  }
}
