package io.keyflow.api.codec;

import java.util.List;
import java.util.Map;

/**
 * Any JSON value, as a {@code Map}, {@code List}, {@code String}, {@code Boolean}, {@link
 * JsonNumber} or null. It also writes any {@code Number}, which is read back as a {@link
 * JsonNumber}. The binary form is the length and the bytes of the JSON text.
 */
// Codec<T> has no nullable form; only containers that accept null elements set acceptsNull.
@SuppressWarnings("NullAway")
record FreeFormCodec(boolean acceptsNull) implements Codec<Object> {
  private static final Codec<Object> ELEMENT = new FreeFormCodec(true);
  private static final Codec<List<Object>> ARRAY = Codecs.listOf(ELEMENT);
  private static final Codec<Map<String, Object>> OBJECT = Codecs.mapOf(ELEMENT);

  /** Returns the codec for elements of a list or a map. */
  static Codec<?> acceptNull(Codec<?> codec) {
    return codec instanceof FreeFormCodec ? ELEMENT : codec;
  }

  @Override
  public void encode(Object value, ByteWriter output) {
    int textOffset = output.reserve(Integer.BYTES) + Integer.BYTES;
    writeJson(value, new JsonWriter(output));
    int length = output.getPosition() - textOffset;
    output.setInt(textOffset - Integer.BYTES, length);
    if (length > 2 * JsonReader.MAX_NESTING_DEPTH) {
      // A value that is nested too deeply to be read must not be stored.
      new JsonReader().readDocument(this, output.getArray(), textOffset, length);
    }
  }

  @Override
  public Object decode(ByteReader input) {
    int length = input.readInt();
    return new JsonReader()
        .readDocument(ELEMENT, input.getArray(), input.skipBytes(length), length);
  }

  @Override
  @SuppressWarnings({"unchecked", "IfChainToSwitch"}) // Java 17 has no pattern switch.
  public void writeJson(Object value, JsonWriter output) {
    if (value == null) {
      output.writeNull();
    } else if (value instanceof String text) {
      output.writeString(text);
    } else if (value instanceof Boolean flag) {
      output.writeBoolean(flag);
    } else if (value instanceof JsonNumber number) {
      JsonNumber.CODEC.writeJson(number, output);
    } else if (value instanceof Number) {
      writeJson(JsonNumber.parse(value.toString()), output);
    } else if (value instanceof List) {
      ARRAY.writeJson((List<Object>) value, output);
    } else if (value instanceof Map) {
      OBJECT.writeJson((Map<String, Object>) value, output);
    } else {
      throw new IllegalArgumentException(
          "An Object component holds a %s, expected a Map, List, String, Boolean, Number or JsonNumber"
              .formatted(value.getClass().getName()));
    }
  }

  @Override
  public Object readJson(JsonReader input) {
    if (input.tryReadNull()) {
      if (acceptsNull) {
        return null;
      }
      throw new DecodeException("Expected a value, found null");
    }
    return switch (input.peekToken()) {
      case '{' -> OBJECT.readJson(input);
      case '[' -> ARRAY.readJson(input);
      case '"' -> input.readString();
      case 't', 'f' -> input.readBoolean();
      default -> input.readNumber();
    };
  }

  /** Its lists and maps can be modified. */
  @Override
  public boolean hasImmutableValues() {
    return false;
  }

  @Override
  public Schema getSchema() {
    return Schema.of(Schema.Kind.JSON);
  }
}
