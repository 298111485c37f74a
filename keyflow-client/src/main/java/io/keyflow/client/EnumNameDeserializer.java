package io.keyflow.client;

import static java.util.Objects.requireNonNull;

import io.keyflow.codec.JsonNames;
import java.util.HashMap;
import java.util.Map;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;
import tools.jackson.databind.DeserializationContext;
import tools.jackson.databind.KeyDeserializer;
import tools.jackson.databind.ValueDeserializer;
import tools.jackson.databind.deser.std.DelegatingDeserializer;

/** Reads the names that a job writes, and passes only other values to an enum's creator. */
final class EnumNameDeserializer extends DelegatingDeserializer {
  private final Class<?> type;
  private final Map<String, Object> constantsByName;

  EnumNameDeserializer(Class<?> type, ValueDeserializer<?> creator) {
    super(creator);
    this.type = type;
    constantsByName = indexConstants(type);
  }

  /** Returns the same rule for the keys of a map. */
  static KeyDeserializer wrapKeyDeserializer(Class<?> type, KeyDeserializer creator) {
    Map<String, Object> constantsByName = indexConstants(type);
    return new KeyDeserializer() {
      @Override
      public Object deserializeKey(String key, DeserializationContext context) {
        Object constant = constantsByName.get(key);
        return constant == null ? creator.deserializeKey(key, context) : constant;
      }
    };
  }

  private static Map<String, Object> indexConstants(Class<?> type) {
    Map<String, Object> constants = new HashMap<>();
    for (Object constant : requireNonNull(type.getEnumConstants())) {
      constants.put(JsonNames.getName((Enum<?>) constant), constant);
    }
    return constants;
  }

  @Override
  protected ValueDeserializer<?> newDelegatingInstance(ValueDeserializer<?> creator) {
    return new EnumNameDeserializer(type, creator);
  }

  @Override
  public Object deserialize(JsonParser parser, DeserializationContext context) {
    Object constant =
        parser.hasToken(JsonToken.VALUE_STRING) ? constantsByName.get(parser.getString()) : null;
    return constant == null ? super.deserialize(parser, context) : constant;
  }
}
