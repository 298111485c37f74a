package io.keyflow.codec;

import java.lang.reflect.AnnotatedArrayType;
import java.lang.reflect.AnnotatedType;
import org.jspecify.annotations.Nullable;

/** The rule by which codecs and the query client recognize a nullable type. */
public final class NullableTypes {
  private NullableTypes() {}

  public static boolean isNullable(AnnotatedType type) {
    // In "@Nullable byte[]", the annotation is on the element type, which cannot be null.
    return type.isAnnotationPresent(Nullable.class)
        || (type instanceof AnnotatedArrayType array
            && array.getAnnotatedGenericComponentType().isAnnotationPresent(Nullable.class));
  }
}
