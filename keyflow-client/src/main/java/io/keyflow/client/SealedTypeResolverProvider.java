package io.keyflow.client;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.annotation.JsonTypeInfo;
import io.keyflow.codec.SealedType;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;
import tools.jackson.databind.BeanProperty;
import tools.jackson.databind.DeserializationContext;
import tools.jackson.databind.JavaType;
import tools.jackson.databind.introspect.AnnotatedClass;
import tools.jackson.databind.jsontype.TypeDeserializer;
import tools.jackson.databind.jsontype.TypeIdResolver;
import tools.jackson.databind.jsontype.TypeResolverProvider;
import tools.jackson.databind.util.TokenBuffer;

/**
 * Selects the record of a sealed interface by the job's discriminator, even if {@link JsonTypeInfo}
 * asks for deduction or for class names. That annotation applies to all other values.
 */
@SuppressWarnings("serial")
final class SealedTypeResolverProvider extends TypeResolverProvider {
  @Override
  public @Nullable TypeDeserializer findTypeDeserializer(
      DeserializationContext context, JavaType baseType, AnnotatedClass classInfo) {
    JsonTypeInfo typeInfo = classInfo.getAnnotation(JsonTypeInfo.class);
    SealedType type =
        typeInfo == null
                || typeInfo.use() == JsonTypeInfo.Id.NAME
                || typeInfo.use() == JsonTypeInfo.Id.NONE
            ? null
            : findJobType(baseType.getRawClass());
    return type == null
        ? super.findTypeDeserializer(context, baseType, classInfo)
        : new DiscriminatorDeserializer(
            type, current -> super.findTypeDeserializer(current, baseType, classInfo));
  }

  /** Returns null if no job can use {@code type}. */
  private static @Nullable SealedType findJobType(Class<?> type) {
    try {
      return SealedType.isSupported(type) ? SealedType.of(type) : null;
    } catch (IllegalArgumentException e) {
      return null;
    }
  }

  private static final class DiscriminatorDeserializer extends TypeDeserializer {
    private final SealedType type;
    private final Function<DeserializationContext, TypeDeserializer> fallbackFactory;

    /** Created on demand, because deduction refuses two records with equal component names. */
    private volatile @Nullable TypeDeserializer fallback;

    DiscriminatorDeserializer(
        SealedType type, Function<DeserializationContext, TypeDeserializer> fallbackFactory) {
      this.type = type;
      this.fallbackFactory = fallbackFactory;
    }

    @Override
    public Object deserializeTypedFromObject(JsonParser parser, DeserializationContext context) {
      JsonToken token =
          parser.isExpectedStartObjectToken() ? parser.nextToken() : parser.currentToken();
      if (token != JsonToken.PROPERTY_NAME && token != JsonToken.END_OBJECT) {
        return getFallback(context).deserializeTypedFromObject(parser, context);
      }
      TokenBuffer object = context.bufferForInputBuffering(parser);
      int index = extractVariantIndex(parser, object);
      try (JsonParser values = object.asParserOnFirstToken(context)) {
        return index < 0
            ? getFallback(context).deserializeTypedFromObject(values, context)
            : context
                .findContextualValueDeserializer(
                    context.constructType(type.variants().get(index)), null)
                .deserialize(values, context);
      }
    }

    @Override
    public Object deserializeTypedFromArray(JsonParser parser, DeserializationContext context) {
      return getFallback(context).deserializeTypedFromArray(parser, context);
    }

    @Override
    public Object deserializeTypedFromScalar(JsonParser parser, DeserializationContext context) {
      return getFallback(context).deserializeTypedFromScalar(parser, context);
    }

    @Override
    public Object deserializeTypedFromAny(JsonParser parser, DeserializationContext context) {
      return parser.hasToken(JsonToken.START_OBJECT)
          ? deserializeTypedFromObject(parser, context)
          : getFallback(context).deserializeTypedFromAny(parser, context);
    }

    @Override
    public TypeDeserializer forProperty(BeanProperty property) {
      return this;
    }

    @Override
    public JsonTypeInfo.As getTypeInclusion() {
      return JsonTypeInfo.As.PROPERTY;
    }

    @Override
    public String getPropertyName() {
      return type.discriminator();
    }

    @Override
    public @Nullable TypeIdResolver getTypeIdResolver() {
      return null;
    }

    @Override
    public @Nullable Class<?> getDefaultImpl() {
      return null;
    }

    /**
     * Copies the remaining members to {@code object}, except for a discriminator with one of the
     * job's names. Returns the index of that name, or -1.
     */
    private int extractVariantIndex(JsonParser parser, TokenBuffer object) {
      int index = -1;
      object.writeStartObject();
      for (; parser.hasToken(JsonToken.PROPERTY_NAME); parser.nextToken()) {
        String name = parser.currentName();
        if (parser.nextToken() == JsonToken.VALUE_STRING
            && name.equals(type.discriminator())
            && type.names().contains(parser.getString())) {
          index = type.names().indexOf(parser.getString());
        } else {
          object.writeName(name);
          TokenBuffers.copyValue(parser, object);
        }
      }
      object.writeEndObject();
      return index;
    }

    private TypeDeserializer getFallback(DeserializationContext context) {
      TypeDeserializer result = fallback;
      if (result == null) {
        result = requireNonNull(fallbackFactory.apply(context));
        fallback = result;
      }
      return result;
    }
  }
}
