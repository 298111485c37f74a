package io.keyflow.client;

import io.keyflow.api.codec.Codecs;
import io.keyflow.api.codec.DecodeException;
import tools.jackson.databind.DeserializationContext;
import tools.jackson.databind.KeyDeserializer;

/** Reads a map's key with the job's codec. Jackson would merge the keys "01" and "1". */
final class ScalarKeyDeserializer extends KeyDeserializer {
  private final Class<?> type;

  ScalarKeyDeserializer(Class<?> type) {
    this.type = type;
  }

  @Override
  public Object deserializeKey(String key, DeserializationContext context) {
    boolean isNumber = Number.class.isAssignableFrom(type);
    try {
      Object value = ScalarDeserializer.decodeToken(Codecs.of(type), key, !isNumber);
      return isNumber && !value.toString().equals(key)
          ? context.reportInputMismatch(type, "The key \"%s\" would become %s", key, value)
          : value;
    } catch (DecodeException e) {
      return context.reportInputMismatch(
          type, "The key \"%s\" is invalid: %s", key, e.getMessage());
    }
  }
}
