package io.keyflow.client;

import io.keyflow.api.codec.Omittable;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.BeanDescription;
import tools.jackson.databind.DeserializationConfig;
import tools.jackson.databind.DeserializationContext;
import tools.jackson.databind.JavaType;
import tools.jackson.databind.ValueDeserializer;
import tools.jackson.databind.ext.jdk8.Jdk8OptionalDeserializer;
import tools.jackson.databind.jsontype.TypeDeserializer;
import tools.jackson.databind.module.SimpleDeserializers;
import tools.jackson.databind.type.ReferenceType;

/** Reads an absent {@code Optional} as empty, where Jackson would wrap its content's null value. */
final class NestedOptionalDeserializer extends Jdk8OptionalDeserializer {
  /** Selects this class for an {@code Optional} of an {@code Optional} or an {@code Omittable}. */
  @SuppressWarnings("serial")
  static final class Factory extends SimpleDeserializers {
    @Override
    public @Nullable ValueDeserializer<?> findReferenceDeserializer(
        ReferenceType type,
        DeserializationConfig config,
        BeanDescription.Supplier description,
        TypeDeserializer variants,
        ValueDeserializer<?> content) {
      JavaType contentType = type.getContentType();
      return type.hasRawClass(Optional.class)
              && (contentType.hasRawClass(Optional.class)
                  || contentType.hasRawClass(Omittable.class))
          ? new NestedOptionalDeserializer(type, variants, content)
          : super.findReferenceDeserializer(type, config, description, variants, content);
    }
  }

  private NestedOptionalDeserializer(
      JavaType type, TypeDeserializer variants, ValueDeserializer<?> content) {
    super(type, null, variants, content);
  }

  @Override
  public Jdk8OptionalDeserializer withResolved(
      TypeDeserializer variants, ValueDeserializer<?> content) {
    return new NestedOptionalDeserializer(getValueType(), variants, content);
  }

  @Override
  public Object getAbsentValue(DeserializationContext context) {
    return Optional.empty();
  }
}
