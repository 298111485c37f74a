package io.keyflow.api.codec;

/**
 * Converts values to and from a compact binary form, and renders them as JSON.
 *
 * <p>Thread ownership: implementations are immutable and shared by all threads.
 *
 * <p>Invariants: an encoding is self-delimiting; decoding it gives an equal value.
 */
public interface Codec<T> {
  /** Appends the binary form of {@code value} to {@code output}. */
  void encode(T value, ByteWriter output);

  /**
   * Reads one value. The result does not refer to the array of {@code input}.
   *
   * @throws DecodeException if the input is truncated or invalid
   */
  T decode(ByteReader input);

  /** Appends {@code value} to {@code output} as one JSON value. */
  void writeJson(T value, JsonWriter output);

  /**
   * Reads one JSON value. A custom codec needs this as the format of a source, and for a replay of
   * the events that its stage has rejected.
   *
   * @throws DecodeException if the input is not valid JSON of this type
   */
  default T readJson(JsonReader input) {
    throw new UnsupportedOperationException(getClass().getName() + " does not implement readJson");
  }

  /** Describes the binary form, so that stored state can be migrated when the type changes. */
  Schema getSchema();

  /**
   * Returns true if values can never change. An event that is stored in state as it arrived is then
   * copied in its binary form instead of being encoded again.
   */
  default boolean hasImmutableValues() {
    return false;
  }
}
