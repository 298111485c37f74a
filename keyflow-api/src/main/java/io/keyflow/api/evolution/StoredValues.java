package io.keyflow.api.evolution;

import io.keyflow.api.codec.ByteReader;
import io.keyflow.api.codec.ByteWriter;
import io.keyflow.api.codec.Codec;
import io.keyflow.api.codec.Codecs;
import io.keyflow.api.codec.DecodeException;
import io.keyflow.api.codec.JsonNumber;
import io.keyflow.api.codec.JsonReader;
import io.keyflow.api.codec.JsonWriter;
import io.keyflow.api.codec.Schema;
import java.util.Base64;

/**
 * Reads stored values by their schema alone, so that a checkpoint can be exported without the job's
 * classes.
 */
public final class StoredValues {
  private StoredValues() {}

  /**
   * Renders the value in {@code input} as its codec would. A value that contains a custom codec's
   * bytes becomes one Base64 string of all remaining input.
   */
  public static void renderJson(Schema schema, ByteReader input, JsonWriter output) {
    renderRoot(schema, input, output, /* isExact= */ false);
  }

  /** Like {@link #renderJson}, but distinguishes the empty values of nested optional types. */
  public static void renderExactJson(Schema schema, ByteReader input, JsonWriter output) {
    renderRoot(schema, input, output, /* isExact= */ true);
  }

  private static void renderRoot(
      Schema schema, ByteReader input, JsonWriter output, boolean isExact) {
    if (containsOpaqueType(schema)) {
      output.writeString(Base64.getEncoder().encodeToString(input.readBytes(input.getRemaining())));
    } else {
      renderValue(schema, input, output, isExact);
    }
  }

  /**
   * Appends the binary form of the next value of {@code input}, which is JSON as {@link
   * #renderExactJson} writes it. Only the type's codec can tell whether the result is a valid
   * value.
   *
   * @throws DecodeException if the JSON does not fit {@code schema}, or has an unknown field
   */
  public static void parseJson(Schema schema, JsonReader input, ByteWriter output) {
    if (containsOpaqueType(schema)) {
      output.writeBytes(Codecs.of(byte[].class).readJson(input));
    } else {
      StoredJsonParser.parseValue(schema, input, output);
    }
  }

  static Codec<?> getScalarCodec(Schema.Kind kind) {
    return switch (kind) {
      case BOOLEAN -> Codecs.BOOLEAN;
      case INT, LONG -> Codecs.LONG;
      case DOUBLE -> Codecs.DOUBLE;
      case STRING -> Codecs.STRING;
      case NUMBER -> Codecs.of(JsonNumber.class);
      case FLOAT -> Codecs.of(Float.class);
      case BYTES -> Codecs.of(byte[].class);
      case JSON -> Codecs.of(Object.class);
      default -> throw new IllegalArgumentException(kind + " is not a scalar type");
    };
  }

  /** Returns whether values of {@code schema} can contain a custom codec's bytes. */
  public static boolean containsOpaqueType(Schema schema) {
    return schema.kind() == Schema.Kind.OPAQUE
        || schema.children().stream().anyMatch(StoredValues::containsOpaqueType);
  }

  private static void renderValue(
      Schema schema, ByteReader input, JsonWriter output, boolean isExact) {
    switch (schema.kind()) {
      case ENUM -> output.writeString(schema.names().get(input.readVarInt()));
      case RECORD -> renderRecord(schema, input, output, isExact);
      case UNION -> {
        int index = input.readVarInt();
        output.writeObjectWithField(
            schema.names().getLast(),
            schema.names().get(index),
            () -> renderValue(schema.children().get(index), input, output, isExact));
      }
      case OPTIONAL -> {
        if (isExact && NullMarkers.countLevels(schema) > 1) {
          renderNestedOptional(schema, input, output);
        } else if (input.readBoolean()) {
          renderValue(schema.children().getFirst(), input, output, isExact);
        } else {
          output.writeNull();
        }
      }
      case LIST -> {
        output.beginArray();
        for (int remainingCount = input.readVarInt(); remainingCount > 0; remainingCount--) {
          output.beginElement();
          renderValue(schema.children().getFirst(), input, output, isExact);
        }
        output.endArray();
      }
      case MAP -> {
        output.beginObject();
        for (int remainingCount = input.readVarInt(); remainingCount > 0; remainingCount--) {
          Schema key = schema.children().getFirst();
          output.writeName(
              key.kind() == Schema.Kind.ENUM
                  ? key.names().get(input.readVarInt())
                  : String.valueOf(getScalarCodec(key.kind()).decode(input)));
          renderValue(schema.children().getLast(), input, output, isExact);
        }
        output.endObject();
      }
      default -> renderScalar(getScalarCodec(schema.kind()), input, output);
    }
  }

  private static void renderNestedOptional(Schema schema, ByteReader input, JsonWriter output) {
    int levelCount = NullMarkers.countLevels(schema);
    int presentCount = 0;
    while (presentCount < levelCount && input.readBoolean()) {
      presentCount++;
    }
    Schema content = NullMarkers.removeLevels(schema);
    if (presentCount == 0) {
      output.writeNull();
    } else if (presentCount < levelCount) {
      output.writeString(NullMarkers.formatMarker(presentCount));
    } else if (content.kind() == Schema.Kind.STRING || content.kind() == Schema.Kind.JSON) {
      Object value = getScalarCodec(content.kind()).decode(input);
      Codecs.of(Object.class)
          .writeJson(value instanceof String text ? NullMarkers.escapeText(text) : value, output);
    } else {
      renderValue(content, input, output, /* isExact= */ true);
    }
  }

  private static void renderRecord(
      Schema schema, ByteReader input, JsonWriter output, boolean isExact) {
    output.beginObject();
    for (int index = 0; index < schema.names().size(); index++) {
      Schema field = schema.children().get(index);
      boolean isOptional = field.kind() == Schema.Kind.OPTIONAL;
      if (!isOptional || input.readBoolean()) {
        output.writeName(schema.names().get(index));
        renderValue(isOptional ? field.children().getFirst() : field, input, output, isExact);
      }
    }
    output.endObject();
  }

  private static <T> void renderScalar(Codec<T> codec, ByteReader input, JsonWriter output) {
    codec.writeJson(codec.decode(input), output);
  }
}
