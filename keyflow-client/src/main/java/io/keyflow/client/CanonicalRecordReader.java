package io.keyflow.client;

import static java.util.Objects.requireNonNull;

import io.keyflow.api.codec.Omittable;
import io.keyflow.codec.ConvertedField;
import io.keyflow.codec.JsonNames;
import io.keyflow.codec.NullableTypes;
import java.lang.reflect.AnnotatedType;
import java.lang.reflect.Constructor;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.RecordComponent;
import java.lang.reflect.TypeVariable;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;
import tools.jackson.databind.DeserializationContext;
import tools.jackson.databind.JavaType;
import tools.jackson.databind.ValueDeserializer;
import tools.jackson.databind.type.TypeFactory;

/** Reads a record as its job does: by its components, without Jackson's annotations. Immutable. */
final class CanonicalRecordReader {
  private record Component(
      JavaType type, boolean isOptional, @Nullable ValueDeserializer<Object> converter) {
    ValueDeserializer<Object> findDeserializer(DeserializationContext context) {
      return converter != null ? converter : context.findRootValueDeserializer(type);
    }
  }

  private final List<String> names;
  private final List<Component> components;
  private final Constructor<?> constructor;

  /**
   * Creates a reader of {@code type}.
   *
   * @param isJobRecord whether the job has this class, and so omits a generic component only if its
   *     type argument is optional. Reflection does not show a {@code Nullable} on that argument
   */
  CanonicalRecordReader(JavaType type, TypeFactory types, boolean isJobRecord) {
    List<RecordComponent> declared =
        List.of(requireNonNull(type.getRawClass().getRecordComponents()));
    names = declared.stream().map(JsonNames::getName).toList();
    components =
        declared.stream()
            .map(
                component ->
                    new Component(
                        types.resolveMemberType(component.getGenericType(), type.getBindings()),
                        isOptional(component)
                            || (isJobRecord
                                && component.getGenericType() instanceof TypeVariable<?>),
                        CodecAnnotations.findWireConverter(component)))
            .toList();
    try {
      constructor =
          type.getRawClass()
              .getDeclaredConstructor(
                  declared.stream().map(RecordComponent::getType).toArray(Class<?>[]::new));
    } catch (NoSuchMethodException e) {
      throw new IllegalStateException(type + " has no canonical constructor", e);
    }
    constructor.setAccessible(true);
  }

  /** Returns whether a job omits {@code component} if it is empty. */
  static boolean isOptional(RecordComponent component) {
    ConvertedField field = ConvertedField.findConverter(component);
    return field == null
        ? isOptionalType(component.getAnnotatedType())
        : NullableTypes.isNullable(component.getAnnotatedType())
            || field.hasWireClass(Omittable.class);
  }

  /** Returns whether JSON null is a value of {@code component} other than its absent value. */
  static boolean distinguishesNullFromAbsent(RecordComponent component) {
    ConvertedField field = ConvertedField.findConverter(component);
    return field == null
        ? component.getType() == Omittable.class
        : isOptionalType(field.wireType());
  }

  static boolean isOptionalType(AnnotatedType type) {
    return NullableTypes.isNullable(type)
        || (type.getType() instanceof ParameterizedType generic
            && (generic.getRawType().equals(Optional.class)
                || generic.getRawType().equals(Omittable.class)));
  }

  boolean hasComponent(String name) {
    return names.contains(name);
  }

  boolean hasRequiredComponents(Set<String> presentNames) {
    return IntStream.range(0, names.size())
        .allMatch(
            index -> components.get(index).isOptional() || presentNames.contains(names.get(index)));
  }

  /** Reads the object at whose start {@code parser} is. */
  Object readRecord(JsonParser parser, DeserializationContext context) {
    @Nullable Object[] values = new Object[names.size()];
    var isPresent = new boolean[names.size()];
    for (String name = parser.nextName(); name != null; name = parser.nextName()) {
      int index = names.indexOf(name);
      boolean isNull = parser.nextToken() == JsonToken.VALUE_NULL;
      if (index < 0) {
        parser.skipChildren();
      } else {
        ValueDeserializer<Object> reader = components.get(index).findDeserializer(context);
        values[index] = isNull ? reader.getNullValue(context) : reader.deserialize(parser, context);
        isPresent[index] = true;
      }
    }
    for (int index = 0; index < values.length; index++) {
      if (!isPresent[index]) {
        values[index] = components.get(index).findDeserializer(context).getAbsentValue(context);
      }
    }
    try {
      return constructor.newInstance(values);
    } catch (ReflectiveOperationException e) {
      throw context.instantiationException(
          constructor.getDeclaringClass(),
          e instanceof InvocationTargetException ? e.getCause() : e);
    }
  }
}
