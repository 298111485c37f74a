package io.keyflow.client;

import static java.util.Objects.requireNonNull;

import io.keyflow.api.codec.Omittable;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JsonParser;
import tools.jackson.databind.BeanProperty;
import tools.jackson.databind.DeserializationContext;
import tools.jackson.databind.JavaType;
import tools.jackson.databind.ValueDeserializer;
import tools.jackson.databind.deser.impl.TypeWrappedDeserializer;
import tools.jackson.databind.jsontype.TypeDeserializer;

/** Keeps an absent property and an explicit null apart. */
final class OmittableDeserializer extends ValueDeserializer<Omittable<?>> {
  /** Null until {@link #createContextual} has found the type argument. */
  private final @Nullable ValueDeserializer<?> content;

  OmittableDeserializer(@Nullable ValueDeserializer<?> content) {
    this.content = content;
  }

  @Override
  public ValueDeserializer<?> createContextual(
      DeserializationContext context, BeanProperty property) {
    JavaType contentType = context.getContextualType().containedTypeOrUnknown(0);
    ValueDeserializer<?> value = context.findContextualValueDeserializer(contentType, property);
    TypeDeserializer variants = context.findTypeDeserializer(contentType);
    return new OmittableDeserializer(
        variants == null
            ? value
            : new TypeWrappedDeserializer(variants.forProperty(property), value));
  }

  @Override
  public Omittable<?> deserialize(JsonParser parser, DeserializationContext context) {
    return Omittable.of(requireNonNull(content).deserialize(parser, context));
  }

  @Override
  public Object getNullValue(DeserializationContext context) {
    return Omittable.of(null);
  }

  @Override
  public Object getAbsentValue(DeserializationContext context) {
    return Omittable.absent();
  }
}
