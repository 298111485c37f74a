package io.keyflow.operators.table;

import static java.util.Objects.requireNonNull;

import java.lang.reflect.Array;
import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Estimates the heap that one decoded row uses, with compressed references. It follows records,
 * arrays and the JDK's containers, and so calls none of the job's code. Any other object counts
 * without its references, which can lead to what all rows share.
 *
 * <p>Thread ownership: each estimate has its own instance.
 */
final class RowSizes {
  private static final int OBJECT_BYTES = 16;
  private static final int REFERENCE_BYTES = 4;
  private static final int CONTAINER_BYTES = 40;
  private static final int ENTRY_BYTES = 40;

  private record Layout(int sizeBytes, List<Field> references) {}

  private static final ClassValue<Layout> LAYOUTS =
      new ClassValue<>() {
        @Override
        protected Layout computeValue(Class<?> type) {
          int sizeBytes = OBJECT_BYTES;
          List<Field> references = new ArrayList<>();
          for (Field field : type.getDeclaredFields()) {
            if (!Modifier.isStatic(field.getModifiers())) {
              sizeBytes += getWidthBytes(field.getType());
              if (!field.getType().isPrimitive() && field.trySetAccessible()) {
                references.add(field);
              }
            }
          }
          return new Layout(sizeBytes, List.copyOf(references));
        }
      };

  private final Deque<Object> pending = new ArrayDeque<>();

  private RowSizes() {}

  /** Returns at most {@code maxBytes}, which also ends the traversal of a cycle. */
  static long estimateBytes(Object value, long maxBytes) {
    var estimate = new RowSizes();
    estimate.addObject(value);
    long totalBytes = 0;
    while (!estimate.pending.isEmpty() && totalBytes < maxBytes) {
      totalBytes += estimate.visitObject(estimate.pending.pop());
    }
    return Math.min(totalBytes, maxBytes);
  }

  /** Returns the object's own size, and adds what it references to {@link #pending}. */
  private long visitObject(Object object) {
    boolean isOfJdk = object.getClass().getClassLoader() == null;
    return switch (object) {
      case String text -> CONTAINER_BYTES + (long) text.length();
      case Enum<?> _, Boolean _ -> 0;
      case Integer _, Long _, Double _, Float _ -> OBJECT_BYTES;
      case Record record -> visitRecord(record);
      case Optional<?> optional -> {
        optional.ifPresent(this::addObject);
        yield OBJECT_BYTES;
      }
      case Collection<?> elements when isOfJdk -> {
        elements.forEach(this::addObject);
        yield CONTAINER_BYTES
            + (long) elements.size() * (elements instanceof List ? REFERENCE_BYTES : ENTRY_BYTES);
      }
      case Map<?, ?> entries when isOfJdk -> {
        entries.forEach(
            (key, value) -> {
              addObject(key);
              addObject(value);
            });
        yield CONTAINER_BYTES + (entries.size() + 1L) * ENTRY_BYTES;
      }
      default -> object.getClass().isArray() ? visitArray(object) : 2 * OBJECT_BYTES;
    };
  }

  private long visitRecord(Record record) {
    Layout layout = LAYOUTS.get(record.getClass());
    for (Field field : layout.references()) {
      try {
        addObject(field.get(record));
      } catch (IllegalAccessException e) {
        throw new LinkageError("The accessible field %s is not readable".formatted(field), e);
      }
    }
    return layout.sizeBytes();
  }

  private long visitArray(Object array) {
    if (array instanceof Object[] elements) {
      for (Object element : elements) {
        addObject(element);
      }
    }
    return OBJECT_BYTES
        + (long) Array.getLength(array)
            * getWidthBytes(requireNonNull(array.getClass().getComponentType()));
  }

  private void addObject(@Nullable Object object) {
    if (object != null) {
      pending.push(object);
    }
  }

  private static int getWidthBytes(Class<?> type) {
    if (type == byte.class || type == boolean.class) {
      return 1;
    }
    return type == long.class || type == double.class ? Long.BYTES : REFERENCE_BYTES;
  }
}
