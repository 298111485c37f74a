package io.keyflow.client;

import io.keyflow.client.router.Envelope;
import java.lang.reflect.Type;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.ObjectReader;
import tools.jackson.databind.json.JsonMapper;

/** Binds an envelope's value to a Java type. Thread-safe. */
final class JsonValueDecoder<T> implements Function<Envelope, T> {
  private static final Map<Set<String>, JsonMapper> MAPPERS_BY_JOB_RECORDS =
      new ConcurrentHashMap<>();

  private final ObjectReader reader;

  JsonValueDecoder(ObjectReader reader) {
    this.reader = reader;
  }

  static ObjectReader createReader(Type valueType) {
    return createReader(valueType, Set.of());
  }

  /** Returns a reader that ignores the creators of {@code jobRecords}, as their job does. */
  static ObjectReader createReader(Type valueType, Set<String> jobRecords) {
    JsonMapper mapper =
        MAPPERS_BY_JOB_RECORDS.computeIfAbsent(jobRecords, CodecRules::createMapper);
    return mapper.readerFor(mapper.constructType(valueType));
  }

  @Override
  public T apply(Envelope envelope) {
    return decodeValue(envelope.getBytes(), envelope.getValueOffset(), envelope.getValueLength());
  }

  T decodeValue(byte[] array, int offset, int length) {
    try {
      return reader.readValue(array, offset, length);
    } catch (JacksonException | IllegalArgumentException e) {
      throw new KeyflowException(
          "Cannot decode the value as %s: %s".formatted(reader.getValueType(), e.getMessage()), e);
    }
  }
}
