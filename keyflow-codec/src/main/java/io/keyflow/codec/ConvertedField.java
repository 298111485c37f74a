package io.keyflow.codec;

import io.keyflow.api.codec.ConvertWith;
import io.keyflow.api.codec.FieldConverter;
import io.keyflow.api.codec.Omittable;
import java.lang.invoke.MethodType;
import java.lang.reflect.AnnotatedParameterizedType;
import java.lang.reflect.AnnotatedType;
import java.lang.reflect.Constructor;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.RecordComponent;
import java.lang.reflect.Type;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The converter of a component with {@link ConvertWith}, and the type to which it converts. */
public record ConvertedField(FieldConverter<Object, Object> converter, AnnotatedType wireType) {
  /** Returns null if {@code component} has no converter. */
  @SuppressWarnings("unchecked")
  public static @Nullable ConvertedField findConverter(RecordComponent component) {
    ConvertWith annotation = component.getAnnotation(ConvertWith.class);
    if (annotation == null) {
      return null;
    }
    Class<?> type = annotation.value();
    for (AnnotatedType implemented : type.getAnnotatedInterfaces()) {
      if (implemented.getType() instanceof ParameterizedType generic
          && generic.getRawType().equals(FieldConverter.class)
          && isTypeOf(component, generic.getActualTypeArguments()[1])) {
        try {
          Constructor<?> constructor = type.getDeclaredConstructor();
          constructor.setAccessible(true);
          return new ConvertedField(
              (FieldConverter<Object, Object>) constructor.newInstance(),
              ((AnnotatedParameterizedType) implemented).getAnnotatedActualTypeArguments()[0]);
        } catch (ReflectiveOperationException e) {
          throw new IllegalArgumentException(
              "Cannot call the constructor without parameters of " + type.getName(), e);
        }
      }
    }
    throw new IllegalArgumentException(
        "%s must implement FieldConverter<W, %s> directly"
            .formatted(type.getName(), component.getGenericType().getTypeName()));
  }

  public boolean hasWireClass(Class<?> rawType) {
    return wireType.getType() instanceof ParameterizedType type
        && type.getRawType().equals(rawType);
  }

  /**
   * Returns the wire value that a JSON null represents in a nullable component, whose own null is
   * omitted. Returns null if the converter produces no empty wire value.
   */
  public @Nullable Object findEmptyWireValue() {
    return Stream.<Object>of(Optional.empty(), Omittable.of(null), Omittable.absent())
        .filter(wireValue -> hasWireClass(wireValue.getClass()) && canProduce(wireValue))
        .findFirst()
        .orElse(null);
  }

  /** Returns whether the converter returns null as the wire value of a non-null component. */
  public boolean canProduceNull() {
    return NullableTypes.isNullable(wireType) && canProduce(null);
  }

  /** Exact, because {@code fromWire} inverts {@code toWire}. */
  @SuppressWarnings("NullAway") // wireValue is null only if the wire type is nullable.
  private boolean canProduce(@Nullable Object wireValue) {
    try {
      Object value = converter.fromWire(wireValue);
      return value != null && Objects.equals(wireValue, converter.toWire(value));
    } catch (RuntimeException | AssertionError e) {
      return false;
    }
  }

  private static boolean isTypeOf(RecordComponent component, Type type) {
    return type.equals(component.getGenericType())
        || type.equals(MethodType.methodType(component.getType()).wrap().returnType());
  }
}
