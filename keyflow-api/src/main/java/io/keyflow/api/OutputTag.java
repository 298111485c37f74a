package io.keyflow.api;

import java.lang.invoke.MethodType;
import org.jspecify.annotations.Nullable;

/**
 * Names a side output of a stage. A function writes to it with {@link
 * io.keyflow.api.function.KeyedContext#output}, and {@link Stage#getSideOutput} returns its stream.
 * Tags with the same name are equal. Immutable.
 */
public class OutputTag<T> {
  private final String name;
  private final Class<?> type;

  public OutputTag(String name) {
    this.name = checkName(name);
    this.type = Object.class;
  }

  /** Creates a tag whose stream also checks at run time that each value is a {@code type}. */
  public OutputTag(String name, Class<T> type) {
    this.name = checkName(name);
    this.type = MethodType.methodType(type).wrap().returnType();
  }

  public final String getName() {
    return name;
  }

  /** Returns {@code Object.class} if the tag was created without a type. */
  public final Class<?> getType() {
    return type;
  }

  @Override
  public final boolean equals(@Nullable Object other) {
    return other instanceof OutputTag<?> tag && name.equals(tag.name);
  }

  @Override
  public final int hashCode() {
    return name.hashCode();
  }

  @Override
  public final String toString() {
    return "OutputTag(" + name + ")";
  }

  private static String checkName(String name) {
    if (!name.matches("[A-Za-z0-9._-]{1,64}")) {
      throw new IllegalArgumentException(
          "The name of the OutputTag is '%s', expected 1 to 64 letters, digits and the characters ._-"
              .formatted(name));
    }
    return name;
  }
}
