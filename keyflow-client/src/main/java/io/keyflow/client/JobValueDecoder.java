package io.keyflow.client;

import io.keyflow.client.router.Envelope;
import java.lang.reflect.Type;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;

/** Binds an envelope's value by the rules of the job whose worker has sent it. Thread-safe. */
final class JobValueDecoder<T> implements Function<Envelope, T> {
  private final Type valueType;
  private final JsonValueDecoder<T> defaultDecoder;

  /** Has one entry for each version of the job that has records with creators. */
  private final Map<Set<String>, JsonValueDecoder<T>> decodersByJobRecords =
      new ConcurrentHashMap<>();

  JobValueDecoder(Type valueType) {
    this.valueType = valueType;
    defaultDecoder = new JsonValueDecoder<>(JsonValueDecoder.createReader(valueType));
  }

  @Override
  public T apply(Envelope envelope) {
    return envelope.getJobRecords().isEmpty()
        ? defaultDecoder.apply(envelope)
        : decodersByJobRecords
            .computeIfAbsent(
                envelope.getJobRecords(),
                records ->
                    new JsonValueDecoder<>(JsonValueDecoder.createReader(valueType, records)))
            .apply(envelope);
  }
}
