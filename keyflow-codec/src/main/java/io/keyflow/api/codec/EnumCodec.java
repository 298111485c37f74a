package io.keyflow.api.codec;

import static java.util.Objects.requireNonNull;

import io.keyflow.codec.JsonNames;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Stores a constant's ordinal and renders its name. */
final class EnumCodec<T> implements ImmutableValueCodec<T> {
  private final List<T> constants;
  private final List<String> names;
  private final Map<String, T> constantsByName = new HashMap<>();
  private final @Nullable T fallback;

  EnumCodec(Class<T> type) {
    constants = List.of(requireNonNull(type.getEnumConstants()));
    names = constants.stream().map(constant -> JsonNames.getName((Enum<?>) constant)).toList();
    int fallbackOrdinal = JsonNames.findFallbackOrdinal(type);
    fallback = fallbackOrdinal < 0 ? null : constants.get(fallbackOrdinal);
    constants.forEach(constant -> constantsByName.put(names.get(getOrdinal(constant)), constant));
  }

  @Override
  public void encode(T value, ByteWriter output) {
    output.writeVarInt(getOrdinal(value));
  }

  @Override
  public T decode(ByteReader input) {
    int ordinal = input.readVarInt();
    if (ordinal < 0 || ordinal >= constants.size()) {
      throw new DecodeException("Expected an ordinal of %s, found %d".formatted(names, ordinal));
    }
    return constants.get(ordinal);
  }

  @Override
  public void writeJson(T value, JsonWriter output) {
    output.writeString(names.get(getOrdinal(value)));
  }

  @Override
  public T readJson(JsonReader input) {
    String name = input.readString();
    T constant = constantsByName.get(name);
    if (constant == null) {
      if (fallback != null) {
        input.markFallback();
        return fallback;
      }
      throw new DecodeException(
          "Expected one of %s, found %s".formatted(names, DecodeException.quoteText(name)));
    }
    return constant;
  }

  @Override
  public Schema getSchema() {
    return new Schema(Schema.Kind.ENUM, names, List.of());
  }

  // Ordinals are safe to store: the schema lists the names, and a migration maps them by name.
  @SuppressWarnings("EnumOrdinal")
  private static int getOrdinal(Object constant) {
    return ((Enum<?>) constant).ordinal();
  }
}
