package io.keyflow.coordinator.raft;

import java.lang.reflect.Field;
import java.lang.reflect.Method;
import java.util.Arrays;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Reflective access to what Ratis 3.3.1 offers no method for. An upgrade must check each use. */
final class RatisInternals {
  private RatisInternals() {}

  static Object getField(Object target, String name) {
    return findValue(target, name).orElseThrow();
  }

  /** Returns empty if the field is null. */
  static Optional<Object> findValue(Object target, String name) {
    try {
      return Optional.ofNullable(findField(target, name).get(target));
    } catch (ReflectiveOperationException e) {
      throw createError(name, e);
    }
  }

  static void setField(Object target, String name, Object value) {
    try {
      findField(target, name).set(target, value);
    } catch (ReflectiveOperationException e) {
      throw createError(name, e);
    }
  }

  /** {@code name} must not be overloaded. */
  static @Nullable Object callMethod(Object target, String name, @Nullable Object... arguments) {
    try {
      Method method =
          Arrays.stream(target.getClass().getDeclaredMethods())
              .filter(candidate -> candidate.getName().equals(name))
              .findFirst()
              .orElseThrow(NoSuchMethodException::new);
      method.setAccessible(true);
      return method.invoke(target, arguments);
    } catch (ReflectiveOperationException e) {
      throw createError(name, e);
    }
  }

  private static Field findField(Object target, String name) throws NoSuchFieldException {
    Field field = target.getClass().getDeclaredField(name);
    field.setAccessible(true);
    return field;
  }

  private static LinkageError createError(String name, ReflectiveOperationException cause) {
    return new LinkageError("Cannot use %s of this Ratis version".formatted(name), cause);
  }
}
