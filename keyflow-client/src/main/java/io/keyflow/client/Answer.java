package io.keyflow.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.keyflow.client.router.Envelope;
import java.util.Optional;
import java.util.function.Function;

/** The state of one key in a view, as its owner reported it. Thread-safe. */
public final class Answer<T> {
  private final String key;
  private final Envelope envelope;
  private final Function<Envelope, T> valueDecoder;

  Answer(String key, Envelope envelope, Function<Envelope, T> valueDecoder) {
    this.key = key;
    this.envelope = envelope;
    this.valueDecoder = valueDecoder;
  }

  public String getKey() {
    return key;
  }

  /** Returns the job's attempt number. A higher one than before signals a rollback or a move. */
  public long getAttempt() {
    return envelope.getAttempt();
  }

  /** Returns a number that never decreases for this key within an attempt. */
  public long getVersion() {
    return envelope.getVersion();
  }

  /** Returns an estimate of how far the job is behind its input. */
  public long getLagMillis() {
    return envelope.getLagMillis();
  }

  /**
   * Decodes the value, on each call. The result is empty if the key is absent from the view.
   *
   * @throws KeyflowException if the value does not match the view's Java type
   */
  public Optional<T> getValue() {
    return envelope.hasValue() ? Optional.of(valueDecoder.apply(envelope)) : Optional.empty();
  }

  /** Returns a copy of the whole answer as UTF-8 JSON, as RESP and HTTP clients receive it. */
  public byte[] getEnvelope() {
    return envelope.getBytes().clone();
  }

  /** Returns the whole answer as JSON. */
  @Override
  public String toString() {
    return new String(envelope.getBytes(), UTF_8);
  }
}
