package io.keyflow.api.codec;

import java.util.Objects;
import java.util.Optional;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Stores a presence flag and, if it is set, the content. An empty value is rendered as null, or
 * omitted if it is a record's component.
 *
 * @param emptyValue the Java representation of an empty value
 * @param isJsonNullEmpty false if the content codec itself represents JSON null
 */
// Codec<T> has no nullable form; only containers that accept null elements call this codec.
@SuppressWarnings("NullAway")
record OptionalCodec(
    Codec<Object> contentCodec,
    @Nullable Object emptyValue,
    UnaryOperator<Object> wrapper,
    UnaryOperator<Object> unwrapper,
    boolean isJsonNullEmpty)
    implements Codec<Object> {
  static OptionalCodec forNullable(Codec<Object> contentCodec) {
    return new OptionalCodec(contentCodec, null, value -> value, value -> value, true);
  }

  static OptionalCodec forOptional(Codec<Object> contentCodec) {
    return new OptionalCodec(
        contentCodec,
        Optional.empty(),
        Optional::of,
        value -> ((Optional<?>) value).orElseThrow(),
        true);
  }

  static OptionalCodec forOmittable(Codec<Object> contentCodec) {
    return new OptionalCodec(
        forNullable(contentCodec),
        Omittable.absent(),
        Omittable::of,
        value -> ((Omittable<?>) value).value(),
        false);
  }

  OptionalCodec withJsonNullAsEmpty() {
    return new OptionalCodec(contentCodec, emptyValue, wrapper, unwrapper, true);
  }

  /** Returns whether a record's JSON object lacks a component with {@code value}. */
  boolean isOmitted(@Nullable Object value) {
    return isEmpty(value)
        || (contentCodec instanceof OptionalCodec content
            && !content.isJsonNullEmpty
            && content.isEmpty(unwrapper.apply(value)));
  }

  boolean isOmittedUnlessInView(@Nullable Object value, JsonWriter output) {
    return !output.isForView() && isOmitted(value);
  }

  /** Returns whether JSON null can represent a value other than {@code emptyValue}. */
  boolean distinguishesNullFromAbsent() {
    return !isJsonNullEmpty
        || (contentCodec instanceof OptionalCodec content && content.distinguishesNullFromAbsent())
        || (contentCodec instanceof ConvertingCodec<?, ?> converting
            && converting.scalarCodec() instanceof OptionalCodec);
  }

  /** Returns whether the Java type is {@link Optional}. */
  boolean isOptionalClass() {
    return emptyValue instanceof Optional;
  }

  boolean isEmpty(@Nullable Object value) {
    return Objects.equals(emptyValue, value);
  }

  @Override
  public void encode(Object value, ByteWriter output) {
    boolean isPresent = !isEmpty(value);
    output.writeBoolean(isPresent);
    if (isPresent) {
      contentCodec.encode(unwrapper.apply(value), output);
    }
  }

  @Override
  public Object decode(ByteReader input) {
    return input.readBoolean() ? wrapper.apply(contentCodec.decode(input)) : emptyValue;
  }

  @Override
  public void writeJson(Object value, JsonWriter output) {
    if (!isEmpty(value)) {
      contentCodec.writeJson(unwrapper.apply(value), output);
    } else if (isJsonNullEmpty) {
      output.writeNull();
    } else {
      throw new IllegalArgumentException(
          "Omittable.absent() has no JSON form in a collection, or as the wire value of a @Nullable"
              + " component whose converter also returns Omittable.of(null). Remove the element or"
              + " that @Nullable.");
    }
  }

  @Override
  public Object readJson(JsonReader input) {
    return isJsonNullEmpty && input.tryReadNull()
        ? emptyValue
        : wrapper.apply(contentCodec.readJson(input));
  }

  @Override
  public boolean hasImmutableValues() {
    return contentCodec.hasImmutableValues();
  }

  @Override
  public Schema getSchema() {
    return Schema.of(Schema.Kind.OPTIONAL, contentCodec.getSchema());
  }
}
