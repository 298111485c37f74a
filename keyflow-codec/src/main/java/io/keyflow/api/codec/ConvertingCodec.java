package io.keyflow.api.codec;

import static java.util.Objects.requireNonNull;

import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Represents the type {@code T} as the type {@code S}.
 *
 * @param converterName empty if {@code T} is an immutable scalar, whose schema includes {@code
 *     typeName}. Otherwise the job has supplied the conversion, and the schema is that of {@code S}
 */
record ConvertingCodec<T, S>(
    String typeName,
    Codec<S> scalarCodec,
    Function<T, S> toScalar,
    Function<S, T> fromScalar,
    String converterName)
    implements Codec<T> {
  @Override
  public boolean hasImmutableValues() {
    return converterName.isEmpty();
  }

  @Override
  public void encode(T value, ByteWriter output) {
    scalarCodec.encode(toScalar.apply(value), output);
  }

  @Override
  public T decode(ByteReader input) {
    return convertScalar(scalarCodec.decode(input));
  }

  @Override
  public void writeJson(T value, JsonWriter output) {
    scalarCodec.writeJson(toScalar.apply(value), output);
  }

  @Override
  public T readJson(JsonReader input) {
    return convertScalar(scalarCodec.readJson(input));
  }

  @Override
  public Schema getSchema() {
    Schema scalar = scalarCodec.getSchema();
    return converterName.isEmpty()
        ? new Schema(scalar.kind(), List.of(typeName), List.of())
        : new Schema(
            scalar.kind(),
            scalar.names(),
            scalar.children(),
            converterName,
            List.of(),
            scalar.isSet());
  }

  /** Returns whether {@code S} is {@link Omittable}. */
  boolean isOmittable() {
    return scalarCodec instanceof OptionalCodec optional && optional.isEmpty(Omittable.absent());
  }

  boolean isAbsent(T value) {
    return toScalar.apply(value) instanceof Omittable<?> wireValue && !wireValue.isPresent();
  }

  /** Requires {@link #isOmittable}. {@code value} is null if the JSON input lacks the field. */
  @SuppressWarnings("unchecked")
  T convertIfAbsent(@Nullable T value) {
    return value != null ? value : convertScalar((S) Omittable.absent());
  }

  private T convertScalar(S scalar) {
    try {
      return requireNonNull(fromScalar.apply(scalar), "the result is null");
    } catch (RuntimeException e) {
      throw new DecodeException(
          "Expected a value of type %s, found %s"
                  .formatted(typeName, DecodeException.quoteText(scalar.toString()))
              + (converterName.isEmpty() ? "" : ": " + e.getMessage()),
          e);
    }
  }
}
