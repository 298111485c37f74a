package io.keyflow.api.evolution;

import static io.keyflow.api.codec.DecodeException.quoteText;

import io.keyflow.api.codec.ByteWriter;
import io.keyflow.api.codec.Codec;
import io.keyflow.api.codec.Codecs;
import io.keyflow.api.codec.DecodeException;
import io.keyflow.api.codec.JsonReader;
import io.keyflow.api.codec.JsonWriter;
import io.keyflow.api.codec.Schema;
import java.util.Arrays;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Converts the JSON of {@link StoredValues#renderExactJson} back to the binary form. Unlike a
 * source's decoder it refuses unknown fields, whose contents would be lost.
 */
final class StoredJsonParser {
  private static final Codec<Object> ANY_VALUE = Codecs.of(Object.class);

  private StoredJsonParser() {}

  static void parseValue(Schema schema, JsonReader input, ByteWriter output) {
    switch (schema.kind()) {
      case ENUM -> output.writeVarInt(findName(schema.names(), input.readString()));
      case RECORD -> {
        input.beginObject();
        parseFields(schema, input, output);
      }
      case UNION -> parseUnion(schema, input, output);
      case OPTIONAL -> parseOptional(schema, input, output);
      case LIST -> parseList(schema.children().getFirst(), input, output);
      case MAP -> parseMap(schema, input, output);
      case JSON -> encodeAnyValue(readAnyValue(input), output);
      case DOUBLE, FLOAT -> parseFloatingPoint(schema.kind(), input, output);
      case INT -> parseScalar(Codecs.INT, input, output);
      default -> parseScalar(StoredValues.getScalarCodec(schema.kind()), input, output);
    }
  }

  private static void parseOptional(Schema schema, JsonReader input, ByteWriter output) {
    if (input.tryReadNull()) {
      output.writeBoolean(false);
      return;
    }
    int levelCount = NullMarkers.countLevels(schema);
    String text = levelCount > 1 && input.isAtString() ? input.readString() : null;
    int markedCount = text == null ? 0 : NullMarkers.parseMarker(text);
    if (markedCount >= levelCount) {
      throw new DecodeException(
          "The type has %d optional levels, found %s"
              .formatted(levelCount, NullMarkers.formatMarker(markedCount)));
    }
    for (int level = 0; level < (markedCount > 0 ? markedCount : levelCount); level++) {
      output.writeBoolean(true);
    }
    Schema content = NullMarkers.removeLevels(schema);
    if (markedCount > 0) {
      output.writeBoolean(false);
    } else if (text == null) {
      parseValue(content, input, output);
    } else {
      parseAgain(content, NullMarkers.unescapeText(text), output);
    }
  }

  /** Parses a {@code value} that had to be read before its type was known. */
  private static void parseAgain(Schema schema, Object value, ByteWriter output) {
    var text = new ByteWriter();
    ANY_VALUE.writeJson(value, new JsonWriter(text));
    new JsonReader().readDocument(text.toByteArray(), input -> parseValue(schema, input, output));
  }

  /** Parses the remaining members of an object, in any order. */
  private static void parseFields(Schema schema, JsonReader input, ByteWriter output) {
    List<String> names = schema.names();
    int recordStart = output.getPosition();
    int[] starts = new int[names.size()];
    int[] ends = new int[names.size()];
    Arrays.fill(starts, -1);
    int orderedCount = 0;
    for (int count = 0; input.advanceToMember(); count++) {
      String name = input.readName();
      int index = names.indexOf(name);
      if (index < 0) {
        throw new DecodeException(
            "Unknown field %s, expected one of %s".formatted(quoteText(name), names));
      }
      if (starts[index] >= 0) {
        throw new DecodeException("Field '%s' appears more than once".formatted(name));
      }
      orderedCount += index == count ? 1 : 0;
      starts[index] = output.getPosition();
      try {
        parseField(schema.children().get(index), input, output);
      } catch (DecodeException e) {
        throw addLocation("Field '" + name + "'", e);
      }
      ends[index] = output.getPosition();
    }
    if (orderedCount == names.size()) {
      return;
    }
    byte[] fields = takeBytes(output, recordStart);
    for (int index = 0; index < names.size(); index++) {
      if (starts[index] >= 0) {
        output.writeBytes(fields, starts[index] - recordStart, ends[index] - starts[index]);
      } else if (schema.children().get(index).kind() == Schema.Kind.OPTIONAL) {
        output.writeBoolean(false);
      } else {
        throw new DecodeException("Required field '%s' is missing".formatted(names.get(index)));
      }
    }
  }

  /** A field with two optional levels tells null from absence. */
  private static void parseField(Schema schema, JsonReader input, ByteWriter output) {
    if (schema.kind() == Schema.Kind.OPTIONAL
        && schema.children().getFirst().kind() == Schema.Kind.OPTIONAL) {
      output.writeBoolean(true);
      parseValue(schema.children().getFirst(), input, output);
    } else {
      parseValue(schema, input, output);
    }
  }

  private static void parseUnion(Schema schema, JsonReader input, ByteWriter output) {
    String discriminator = schema.names().getLast();
    Map<String, @Nullable Object> earlierFields = new LinkedHashMap<>();
    int variantIndex = -1;
    input.beginObject();
    while (input.advanceToMember()) {
      String name = input.readName();
      if (earlierFields.containsKey(name) || (variantIndex >= 0 && name.equals(discriminator))) {
        throw new DecodeException("Field %s appears more than once".formatted(quoteText(name)));
      }
      if (!name.equals(discriminator)) {
        earlierFields.put(name, readAnyValue(input));
        continue;
      }
      variantIndex =
          findName(schema.names().subList(0, schema.children().size()), input.readString());
      output.writeVarInt(variantIndex);
      if (earlierFields.isEmpty()) {
        parseFields(schema.children().get(variantIndex), input, output);
        return;
      }
    }
    if (variantIndex < 0) {
      throw new DecodeException("Required field '%s' is missing".formatted(discriminator));
    }
    parseAgain(schema.children().get(variantIndex), earlierFields, output);
  }

  private static void parseList(Schema element, JsonReader input, ByteWriter output) {
    int start = output.getPosition();
    int count = 0;
    input.beginArray();
    for (; input.advanceToElement(); count++) {
      try {
        parseValue(element, input, output);
      } catch (DecodeException e) {
        throw addLocation("Element " + count, e);
      }
    }
    insertCount(output, start, count);
  }

  private static void parseMap(Schema schema, JsonReader input, ByteWriter output) {
    int start = output.getPosition();
    Set<String> names = new HashSet<>();
    input.beginObject();
    while (input.advanceToMember()) {
      String name = input.readName();
      try {
        if (!names.add(name)) {
          throw new DecodeException("The key appears more than once");
        }
        encodeMapKey(schema.children().getFirst(), name, output);
        parseValue(schema.children().getLast(), input, output);
      } catch (DecodeException e) {
        throw addLocation("Key " + quoteText(name), e);
      }
    }
    insertCount(output, start, names.size());
  }

  private static void encodeMapKey(Schema schema, String name, ByteWriter output) {
    switch (schema.kind()) {
      case ENUM -> output.writeVarInt(findName(schema.names(), name));
      case INT, LONG -> {
        if (!name.matches("0|-?[1-9][0-9]*")) {
          throw new DecodeException("Expected an integer without leading zeros");
        }
        var text = new ByteWriter();
        name.chars().forEach(text::writeByte);
        new JsonReader()
            .readDocument(text.toByteArray(), number -> parseValue(schema, number, output));
      }
      default -> Codecs.STRING.encode(name, output);
    }
  }

  /** JSON has no number for the values that are not finite, so they are rendered as strings. */
  private static void parseFloatingPoint(Schema.Kind kind, JsonReader input, ByteWriter output) {
    if (!input.isAtString()) {
      parseScalar(StoredValues.getScalarCodec(kind), input, output);
      return;
    }
    String text = input.readString();
    if (!List.of("NaN", "Infinity", "-Infinity").contains(text)) {
      throw new DecodeException("Expected a number, found the string " + quoteText(text));
    }
    if (kind == Schema.Kind.DOUBLE) {
      Codecs.DOUBLE.encode(Double.valueOf(text), output);
    } else {
      Codecs.of(Float.class).encode(Float.valueOf(text), output);
    }
  }

  private static <T> void parseScalar(Codec<T> codec, JsonReader input, ByteWriter output) {
    codec.encode(codec.readJson(input), output);
  }

  private static @Nullable Object readAnyValue(JsonReader input) {
    return input.tryReadNull() ? null : ANY_VALUE.readJson(input);
  }

  @SuppressWarnings("NullAway") // This codec stores null, as an element of a collection.
  private static void encodeAnyValue(@Nullable Object value, ByteWriter output) {
    ANY_VALUE.encode(value, output);
  }

  private static int findName(List<String> names, String name) {
    int index = names.indexOf(name);
    if (index < 0) {
      throw new DecodeException("Expected one of %s, found %s".formatted(names, quoteText(name)));
    }
    return index;
  }

  private static void insertCount(ByteWriter output, int start, int count) {
    byte[] elements = takeBytes(output, start);
    output.writeVarInt(count);
    output.writeBytes(elements);
  }

  private static byte[] takeBytes(ByteWriter output, int start) {
    byte[] bytes = Arrays.copyOfRange(output.getArray(), start, output.getPosition());
    output.setPosition(start);
    return bytes;
  }

  private static DecodeException addLocation(String location, DecodeException failure) {
    return new DecodeException(location + ": " + failure.getMessage());
  }
}
