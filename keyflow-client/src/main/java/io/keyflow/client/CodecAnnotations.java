package io.keyflow.client;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.annotation.JacksonInject;
import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonIgnoreProperties;
import com.fasterxml.jackson.annotation.JsonIncludeProperties;
import com.fasterxml.jackson.annotation.JsonProperty;
import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.JsonSubTypes;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import com.fasterxml.jackson.annotation.Nulls;
import io.keyflow.api.codec.JsonName;
import io.keyflow.api.codec.Omittable;
import io.keyflow.codec.ConvertedField;
import io.keyflow.codec.CreatorParameters;
import io.keyflow.codec.JobRecords;
import io.keyflow.codec.JsonNames;
import io.keyflow.codec.NullableTypes;
import io.keyflow.codec.SealedType;
import java.lang.invoke.MethodType;
import java.lang.reflect.AnnotatedParameterizedType;
import java.lang.reflect.AnnotatedType;
import java.lang.reflect.AnnotatedTypeVariable;
import java.lang.reflect.Executable;
import java.lang.reflect.RecordComponent;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.core.JsonParser;
import tools.jackson.databind.DeserializationContext;
import tools.jackson.databind.JavaType;
import tools.jackson.databind.ValueDeserializer;
import tools.jackson.databind.annotation.JsonDeserialize;
import tools.jackson.databind.cfg.MapperConfig;
import tools.jackson.databind.introspect.Annotated;
import tools.jackson.databind.introspect.AnnotatedClass;
import tools.jackson.databind.introspect.AnnotatedField;
import tools.jackson.databind.introspect.AnnotatedMember;
import tools.jackson.databind.introspect.AnnotatedMethod;
import tools.jackson.databind.introspect.AnnotatedParameter;
import tools.jackson.databind.introspect.JacksonAnnotationIntrospector;
import tools.jackson.databind.introspect.ObjectIdInfo;
import tools.jackson.databind.jsontype.NamedType;
import tools.jackson.databind.jsontype.TypeDeserializer;

/** Presents the codecs' annotations to Jackson. A constant's {@code toString} is a further name. */
@SuppressWarnings("serial")
final class CodecAnnotations extends JacksonAnnotationIntrospector {
  /** Whether Jackson can build a deserializer for a class with all of its creators enabled. */
  private static final ClassValue<Boolean> IS_ACCEPTED_BY_JACKSON =
      new ClassValue<>() {
        @Override
        protected Boolean computeValue(Class<?> type) {
          try {
            // This reader has no jobRecords, so it does not reenter this method.
            JsonValueDecoder.createReader(type).readValue("null");
            return true;
          } catch (JacksonException | IllegalArgumentException e) {
            return false;
          }
        }
      };

  private final Set<String> jobRecords;

  CodecAnnotations(Set<String> jobRecords) {
    this.jobRecords = jobRecords;
  }

  /** The job's record must be readable even if Jackson would refuse its creators. */
  @Override
  public JsonCreator.@Nullable Mode findCreatorAnnotation(
      MapperConfig<?> config, Annotated annotated) {
    if (annotated.getAnnotated() instanceof Executable creator
        && creator.getDeclaringClass().isRecord()
        && jobRecords.contains(JobRecords.formatSignature(creator.getDeclaringClass()))
        && !IS_ACCEPTED_BY_JACKSON.get(creator.getDeclaringClass())) {
      return CreatorParameters.isCanonical(creator) ? null : JsonCreator.Mode.DISABLED;
    }
    return super.findCreatorAnnotation(config, annotated);
  }

  @Override
  public String[] findEnumValues(
      MapperConfig<?> config, AnnotatedClass type, Enum<?>[] constants, String[] names) {
    String[] result = super.findEnumValues(config, type, constants, names);
    for (int index = 0; index < constants.length; index++) {
      String name = JsonNames.getName(constants[index]);
      if (!name.equals(constants[index].name())) {
        result[index] = name;
      }
    }
    return result;
  }

  @Override
  public void findEnumAliases(
      MapperConfig<?> config, AnnotatedClass type, Enum<?>[] constants, String[][] aliases) {
    super.findEnumAliases(config, type, constants, aliases);
    Arrays.setAll(
        aliases,
        index ->
            aliases[index] == null ? new String[] {constants[index].toString()} : aliases[index]);
  }

  @Override
  public @Nullable Enum<?> findDefaultEnumValue(
      MapperConfig<?> config, AnnotatedClass type, Enum<?>[] constants) {
    int ordinal = JsonNames.findFallbackOrdinal(type.getRawType());
    return ordinal < 0 ? null : constants[ordinal];
  }

  @Override
  public JsonTypeInfo.@Nullable Value findPolymorphicTypeInfo(
      MapperConfig<?> config, Annotated annotated) {
    SealedType type = findSealedType(annotated);
    if (type == null) {
      JsonTypeInfo.Value typeInfo = super.findPolymorphicTypeInfo(config, annotated);
      if (typeInfo != null
          && isRecordProperty(annotated)
          && annotated.getRawType() == Object.class
          && (typeInfo.getIdType() == JsonTypeInfo.Id.CLASS
              || typeInfo.getIdType() == JsonTypeInfo.Id.MINIMAL_CLASS)) {
        return null; // A job writes no class name, and Jackson refuses one for Object.
      }
      if (typeInfo == null || !annotated.getRawType().isRecord()) {
        return typeInfo;
      }
      // A job writes no discriminator if the declared type is a record.
      return typeInfo.getIdType() == JsonTypeInfo.Id.DEDUCTION
          ? null
          : typeInfo.withRequireTypeIdForSubtypes(false);
    }
    return JsonTypeInfo.Value.construct(
        JsonTypeInfo.Id.NAME,
        JsonTypeInfo.As.PROPERTY,
        type.discriminator(),
        type.fallbackIndex() < 0 ? null : type.variants().get(type.fallbackIndex()),
        false,
        null,
        null);
  }

  @Override
  public @Nullable List<NamedType> findSubtypes(MapperConfig<?> config, Annotated annotated) {
    SealedType type = findSealedType(annotated);
    List<NamedType> listed = super.findSubtypes(config, annotated);
    JsonTypeInfo typeInfo = annotated.getAnnotation(JsonTypeInfo.class);
    if (annotated instanceof AnnotatedClass
        && !annotated.hasAnnotation(JsonSubTypes.class)
        && typeInfo != null
        && typeInfo.use() == JsonTypeInfo.Id.NAME
        && listed != null
        && SealedType.isSupported(annotated.getRawType())) {
      // Jackson's default names differ from the job's.
      return Stream.concat(listed.stream(), listed.stream().map(CodecAnnotations::applyJobName))
          .toList();
    }
    return type == null
        ? listed
        : IntStream.range(0, type.variants().size())
            .mapToObj(index -> new NamedType(type.variants().get(index), type.names().get(index)))
            .toList();
  }

  private static NamedType applyJobName(NamedType subtype) {
    JsonName name = subtype.getType().getAnnotation(JsonName.class);
    return new NamedType(
        subtype.getType(), name == null ? subtype.getType().getSimpleName() : name.value());
  }

  @Override
  public @Nullable Object findDeserializer(MapperConfig<?> config, Annotated annotated) {
    RecordComponent component =
        annotated instanceof AnnotatedParameter ? findComponent(annotated) : null;
    ValueDeserializer<Object> converter =
        (component == null || !receivesConvertedValue(config, annotated, component))
            ? null
            : findWireConverter(component);
    return converter != null ? converter : super.findDeserializer(config, annotated);
  }

  /** A parameter whose type is a supertype of both forms receives the wire value. */
  private static boolean receivesConvertedValue(
      MapperConfig<?> config, Annotated parameter, RecordComponent component) {
    ConvertedField field = ConvertedField.findConverter(component);
    Class<?> parameterType = wrapPrimitive(parameter.getRawType());
    Class<?> componentType = wrapPrimitive(component.getType());
    return field != null
        && parameterType.isAssignableFrom(componentType)
        && (parameterType == componentType
            || !config
                .getTypeFactory()
                .constructType(field.wireType().getType())
                .isTypeOrSubTypeOf(parameterType));
  }

  private static boolean hasOptionalElements(AnnotatedType type) {
    return type instanceof AnnotatedParameterizedType generic
        && Stream.of(generic.getAnnotatedActualTypeArguments())
            .anyMatch(
                element ->
                    CanonicalRecordReader.isOptionalType(element)
                        || element.getType().equals(Object.class)
                        || element instanceof AnnotatedTypeVariable
                        || hasOptionalElements(element));
  }

  private static Class<?> wrapPrimitive(Class<?> type) {
    return MethodType.methodType(type).wrap().returnType();
  }

  static @Nullable ValueDeserializer<Object> findWireConverter(RecordComponent component) {
    ConvertedField field = ConvertedField.findConverter(component);
    return field == null
        ? null
        : new WireConverter(field, NullableTypes.isNullable(component.getAnnotatedType()));
  }

  /** The job omits an empty component, whatever other libraries are told to require. */
  @Override
  public @Nullable Boolean hasRequiredMarker(MapperConfig<?> config, AnnotatedMember member) {
    RecordComponent component = findComponent(member);
    return (component != null && CanonicalRecordReader.isOptional(component))
        ? null
        : super.hasRequiredMarker(config, member);
  }

  /** A null is a value where the component's type allows it, as a type argument may. */
  @Override
  public JsonSetter.Value findSetterInfo(MapperConfig<?> config, Annotated annotated) {
    JsonSetter.Value setter = super.findSetterInfo(config, annotated);
    RecordComponent component = findComponent(annotated);
    if (component == null || setter.equals(JsonSetter.Value.empty())) {
      return setter;
    }
    return JsonSetter.Value.construct(
        (CanonicalRecordReader.isOptional(component)
                || component.getAnnotatedType() instanceof AnnotatedTypeVariable)
            ? Nulls.DEFAULT
            : setter.getValueNulls(),
        hasOptionalElements(component.getAnnotatedType())
            ? Nulls.DEFAULT
            : setter.getContentNulls());
  }

  /** Returns the component of a record's field, accessor or creator parameter, or null. */
  private static @Nullable RecordComponent findComponent(Annotated annotated) {
    if (!isRecordProperty(annotated)) {
      return null;
    }
    if (annotated instanceof AnnotatedParameter parameter) {
      return CreatorParameters.findComponent(
          (Executable) parameter.getMember(), parameter.getIndex());
    }
    return Stream.of(
            requireNonNull(((AnnotatedMember) annotated).getDeclaringClass().getRecordComponents()))
        .filter(component -> component.getName().equals(annotated.getName()))
        .findFirst()
        .orElse(null);
  }

  /** The job writes every component of a record, whatever other libraries are told to omit. */
  @Override
  public boolean hasIgnoreMarker(MapperConfig<?> config, AnnotatedMember member) {
    return !isRecordProperty(member) && super.hasIgnoreMarker(config, member);
  }

  /** The mapper has no values to inject. */
  @Override
  public JacksonInject.@Nullable Value findInjectableValue(
      MapperConfig<?> config, AnnotatedMember member) {
    return findComponent(member) != null ? null : super.findInjectableValue(config, member);
  }

  /** The job writes each occurrence of a record in full. */
  @Override
  public @Nullable ObjectIdInfo findObjectIdInfo(MapperConfig<?> config, Annotated annotated) {
    return annotated.getRawType().isRecord() ? null : super.findObjectIdInfo(config, annotated);
  }

  @Override
  public JsonProperty.@Nullable Access findPropertyAccess(
      MapperConfig<?> config, Annotated annotated) {
    return isRecordProperty(annotated) ? null : super.findPropertyAccess(config, annotated);
  }

  @Override
  public @Nullable ReferenceProperty findReferenceType(
      MapperConfig<?> config, AnnotatedMember member) {
    return isRecordProperty(member) ? null : super.findReferenceType(config, member);
  }

  @Override
  public JsonIgnoreProperties.Value findPropertyIgnoralByName(
      MapperConfig<?> config, Annotated annotated) {
    return requiresAllProperties(annotated)
        ? JsonIgnoreProperties.Value.empty()
        : super.findPropertyIgnoralByName(config, annotated);
  }

  @Override
  public JsonIncludeProperties.Value findPropertyInclusionByName(
      MapperConfig<?> config, Annotated annotated) {
    return requiresAllProperties(annotated)
        ? JsonIncludeProperties.Value.all()
        : super.findPropertyInclusionByName(config, annotated);
  }

  /** Includes bean getters, whose annotations Jackson merges with those of the component. */
  private static boolean isRecordProperty(Annotated annotated) {
    return annotated instanceof AnnotatedMember member
        && member.getDeclaringClass().isRecord()
        && (member instanceof AnnotatedField
            || member instanceof AnnotatedParameter
            || (member instanceof AnnotatedMethod method && method.getParameterCount() == 0));
  }

  /** Returns whether a filter on {@code annotated} would apply to a record or to a record's map. */
  private static boolean requiresAllProperties(Annotated annotated) {
    for (JavaType type = annotated.getType();
        type != null;
        type = type.hasRawClass(Omittable.class) ? type.containedType(0) : type.getContentType()) {
      if (type.isRecordType()
          || SealedType.isSupported(type.getRawClass())
          || (type.isMapLikeType() && isRecordProperty(annotated))) {
        return true;
      }
    }
    return annotated.getRawType().isRecord();
  }

  /** Jackson's own annotations take precedence. */
  private static @Nullable SealedType findSealedType(Annotated annotated) {
    JsonTypeInfo typeInfo = annotated.getAnnotation(JsonTypeInfo.class);
    return annotated instanceof AnnotatedClass
            && (typeInfo == null || typeInfo.use() == JsonTypeInfo.Id.NONE)
            && !annotated.hasAnnotation(JsonDeserialize.class)
            && SealedType.isSupported(annotated.getRawType())
        ? SealedType.of(annotated.getRawType())
        : null;
  }

  private static final class WireConverter extends ValueDeserializer<Object> {
    private final ConvertedField field;
    private final boolean isNullable;

    WireConverter(ConvertedField field, boolean isNullable) {
      this.isNullable = isNullable;
      this.field = field;
    }

    @Override
    public Object deserialize(JsonParser parser, DeserializationContext context) {
      return field.converter().fromWire(context.readValue(parser, getWireType(context)));
    }

    /** A job writes an empty value as an absent property. */
    @Override
    public @Nullable Object getAbsentValue(DeserializationContext context) {
      if (isNullable) {
        return null;
      }
      return field.hasWireClass(Omittable.class)
          ? field.converter().fromWire(Omittable.absent())
          : getNullValue(context);
    }

    @Override
    @SuppressWarnings("NullAway") // The converter has declared its wire type as nullable.
    public @Nullable Object getNullValue(DeserializationContext context) {
      if (isNullable ? field.canProduceNull() : NullableTypes.isNullable(field.wireType())) {
        return field.converter().fromWire(null);
      }
      Object emptyValue =
          isNullable
              ? field.findEmptyWireValue()
              : context.findRootValueDeserializer(getWireType(context)).getNullValue(context);
      return emptyValue == null ? null : field.converter().fromWire(emptyValue);
    }

    private JavaType getWireType(DeserializationContext context) {
      return context.getTypeFactory().constructType(field.wireType().getType());
    }

    /** The wire form has no discriminator of the component's own type. */
    @Override
    public Object deserializeWithType(
        JsonParser parser, DeserializationContext context, TypeDeserializer typeDeserializer) {
      return deserialize(parser, context);
    }
  }
}
