package io.keyflow.client;

import io.keyflow.client.router.Envelope;
import java.util.function.Function;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.DeserializationFeature;
import tools.jackson.databind.ObjectReader;
import tools.jackson.databind.PropertyNamingStrategies;
import tools.jackson.databind.json.JsonMapper;

/** Binds an envelope's value to a Java type. Thread-safe. */
final class JsonValueDecoder<T> implements Function<Envelope, T> {
  private static final JsonMapper MAPPER =
      JsonMapper.builder()
          .propertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE)
          .disable(DeserializationFeature.FAIL_ON_UNKNOWN_PROPERTIES)
          .build();

  private final ObjectReader reader;

  JsonValueDecoder(ObjectReader reader) {
    this.reader = reader;
  }

  static ObjectReader createReader(Class<?> valueType) {
    return MAPPER.readerFor(valueType);
  }

  @Override
  public T apply(Envelope envelope) {
    try {
      return reader.readValue(
          envelope.getBytes(), envelope.getValueOffset(), envelope.getValueLength());
    } catch (JacksonException e) {
      throw new KeyflowException(
          "Cannot decode the value as %s: %s".formatted(reader.getValueType(), e.getMessage()), e);
    }
  }
}
