package io.keyflow.client;

import com.fasterxml.jackson.annotation.JsonCreator;
import io.keyflow.api.codec.JsonNumber;
import io.keyflow.api.codec.Omittable;
import io.keyflow.codec.JsonNames;
import java.lang.annotation.Annotation;
import java.util.OptionalDouble;
import java.util.OptionalInt;
import java.util.OptionalLong;
import java.util.Set;
import java.util.stream.Stream;
import tools.jackson.core.StreamReadConstraints;
import tools.jackson.core.json.JsonFactory;
import tools.jackson.databind.BeanDescription;
import tools.jackson.databind.DeserializationConfig;
import tools.jackson.databind.DeserializationFeature;
import tools.jackson.databind.JavaType;
import tools.jackson.databind.KeyDeserializer;
import tools.jackson.databind.PropertyNamingStrategy;
import tools.jackson.databind.ValueDeserializer;
import tools.jackson.databind.cfg.CoercionAction;
import tools.jackson.databind.cfg.CoercionInputShape;
import tools.jackson.databind.cfg.DateTimeFeature;
import tools.jackson.databind.cfg.EnumFeature;
import tools.jackson.databind.cfg.MapperConfig;
import tools.jackson.databind.cfg.MutableCoercionConfig;
import tools.jackson.databind.deser.ValueDeserializerModifier;
import tools.jackson.databind.deser.bean.BeanDeserializerBase;
import tools.jackson.databind.deser.jdk.EnumDeserializer;
import tools.jackson.databind.ext.jdk8.OptionalDoubleDeserializer;
import tools.jackson.databind.ext.jdk8.OptionalIntDeserializer;
import tools.jackson.databind.ext.jdk8.OptionalLongDeserializer;
import tools.jackson.databind.introspect.AnnotatedField;
import tools.jackson.databind.introspect.AnnotatedMethod;
import tools.jackson.databind.introspect.AnnotatedParameter;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.module.SimpleModule;
import tools.jackson.databind.type.ArrayType;
import tools.jackson.databind.type.CollectionType;
import tools.jackson.databind.type.LogicalType;

/**
 * Configures Jackson with the names and the scalar rules of the job's codecs. Jackson binds the
 * structure, so a client may also use classes that have no codec.
 */
final class CodecRules {
  private CodecRules() {}

  static JsonMapper createMapper(Set<String> jobRecords) {
    // A value is already in memory, and its size is limited by the server.
    StreamReadConstraints constraints =
        StreamReadConstraints.builder()
            .maxStringLength(Integer.MAX_VALUE)
            .maxNameLength(Integer.MAX_VALUE)
            .build();
    SimpleModule module =
        new SimpleModule()
            .setDeserializers(new NestedOptionalDeserializer.Factory())
            .addDeserializer(JsonNumber.class, new ScalarDeserializer.OfJsonNumber())
            .addDeserializer(Omittable.class, new OmittableDeserializer(null))
            .setDeserializerModifier(new Modifier(jobRecords));
    // Jackson passes these types to no modifier.
    addScalar(module, OptionalInt.class, new OptionalIntDeserializer());
    addScalar(module, OptionalLong.class, new OptionalLongDeserializer());
    addScalar(module, OptionalDouble.class, new OptionalDoubleDeserializer());
    return new SealedTypeMapperBuilder(
            JsonFactory.builder().streamReadConstraints(constraints).build())
        .propertyNamingStrategy(new PropertyNames())
        .annotationIntrospector(new CodecAnnotations(jobRecords))
        .addModule(module)
        .addHandler(new RecordShapeHandler())
        .disable(DeserializationFeature.FAIL_ON_UNKNOWN_PROPERTIES)
        .disable(DeserializationFeature.ACCEPT_FLOAT_AS_INT)
        .disable(DateTimeFeature.ADJUST_DATES_TO_CONTEXT_TIME_ZONE)
        .disable(EnumFeature.READ_ENUMS_USING_TO_STRING)
        .enable(EnumFeature.FAIL_ON_NUMBERS_FOR_ENUMS)
        .enable(EnumFeature.READ_UNKNOWN_ENUM_VALUES_USING_DEFAULT_VALUE)
        .withCoercionConfig(LogicalType.Boolean, CodecRules::refuseIntegers)
        .withCoercionConfig(char.class, CodecRules::refuseIntegers)
        .withCoercionConfig(Character.class, CodecRules::refuseIntegers)
        .withCoercionConfig(
            Number.class,
            config -> config.setCoercion(CoercionInputShape.String, CoercionAction.Fail))
        .withCoercionConfigDefaults(
            config -> config.setCoercion(CoercionInputShape.EmptyString, CoercionAction.Fail))
        .build();
  }

  @SuppressWarnings("unchecked")
  private static <T> void addScalar(
      SimpleModule module, Class<T> type, ValueDeserializer<T> deserializer) {
    module.addDeserializer(
        type, (ValueDeserializer<T>) ScalarDeserializer.wrapIfScalar(type, deserializer));
  }

  private static void refuseIntegers(MutableCoercionConfig config) {
    config.setCoercion(CoercionInputShape.Integer, CoercionAction.Fail);
  }

  /** The annotations of Jackson 2's databind package are not among them. */
  private static boolean isHonouredByJackson(Annotation annotation) {
    String packageName = annotation.annotationType().getPackageName();
    return packageName.equals("com.fasterxml.jackson.annotation")
        || packageName.startsWith("tools.jackson.");
  }

  private static final class SealedTypeMapperBuilder extends JsonMapper.Builder {
    SealedTypeMapperBuilder(JsonFactory factory) {
      super(factory);
      typeResolverProvider(new SealedTypeResolverProvider());
    }
  }

  private static final class PropertyNames extends PropertyNamingStrategy {
    @Override
    public String nameForField(MapperConfig<?> config, AnnotatedField field, String name) {
      return JsonNames.getName(field.getDeclaringClass(), name);
    }

    @Override
    public String nameForGetterMethod(MapperConfig<?> config, AnnotatedMethod method, String name) {
      return JsonNames.getName(method.getDeclaringClass(), name);
    }

    @Override
    public String nameForSetterMethod(MapperConfig<?> config, AnnotatedMethod method, String name) {
      return JsonNames.getName(method.getDeclaringClass(), name);
    }

    @Override
    public String nameForConstructorParameter(
        MapperConfig<?> config, AnnotatedParameter parameter, String name) {
      return JsonNames.getName(parameter.getDeclaringClass(), name);
    }
  }

  private static final class Modifier extends ValueDeserializerModifier {
    private final Set<String> jobRecords;

    Modifier(Set<String> jobRecords) {
      this.jobRecords = jobRecords;
    }

    @Override
    public ValueDeserializer<?> modifyDeserializer(
        DeserializationConfig config,
        BeanDescription.Supplier description,
        ValueDeserializer<?> deserializer) {
      if (deserializer instanceof BeanDeserializerBase) {
        for (Class<?> type = description.getBeanClass();
            type != null;
            type = type.getSuperclass()) {
          JsonNames.checkNames(type, CodecRules::isHonouredByJackson);
        }
      }
      return ScalarDeserializer.wrapIfScalar(
          description.getBeanClass(),
          HiddenComponentDeserializer.wrapIfHiding(
              description.getType(), config.getTypeFactory(), jobRecords, deserializer));
    }

    @Override
    public ValueDeserializer<?> modifyArrayDeserializer(
        DeserializationConfig config,
        ArrayType type,
        BeanDescription.Supplier description,
        ValueDeserializer<?> deserializer) {
      Class<?> elementType = type.getContentType().getRawClass();
      return elementType.isPrimitive()
          ? new PrimitiveArrayDeserializer(elementType, deserializer)
          : deserializer;
    }

    @Override
    public KeyDeserializer modifyKeyDeserializer(
        DeserializationConfig config, JavaType type, KeyDeserializer deserializer) {
      if (type.isEnumType()
          && Stream.of(type.getRawClass().getDeclaredMethods())
              .anyMatch(method -> method.isAnnotationPresent(JsonCreator.class))) {
        return EnumNameDeserializer.wrapKeyDeserializer(type.getRawClass(), deserializer);
      }
      return ScalarDeserializer.hasCodec(type.getRawClass()) && !type.hasRawClass(Boolean.class)
          ? new ScalarKeyDeserializer(type.getRawClass())
          : deserializer;
    }

    @Override
    public ValueDeserializer<?> modifyEnumDeserializer(
        DeserializationConfig config,
        JavaType type,
        BeanDescription.Supplier description,
        ValueDeserializer<?> deserializer) {
      JsonNames.checkNames(type.getRawClass(), CodecRules::isHonouredByJackson);
      return deserializer instanceof EnumDeserializer
          ? deserializer
          : new EnumNameDeserializer(type.getRawClass(), deserializer);
    }

    @Override
    public ValueDeserializer<?> modifyCollectionDeserializer(
        DeserializationConfig config,
        CollectionType type,
        BeanDescription.Supplier description,
        ValueDeserializer<?> deserializer) {
      return type.isTypeOrSubTypeOf(Set.class) ? new SetDeserializer(deserializer) : deserializer;
    }
  }
}
