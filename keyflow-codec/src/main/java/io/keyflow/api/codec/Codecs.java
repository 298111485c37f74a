package io.keyflow.api.codec;

import java.math.BigDecimal;
import java.time.Instant;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * Codecs for records and common types.
 *
 * <p>A record's components may be booleans, numbers, {@link String}, {@code byte[]}, {@link
 * JsonNumber}, {@link BigDecimal}, {@link Instant} and other {@code java.time} types, {@link UUID},
 * enums, records, sealed interfaces of records, {@link Object} for any JSON value, and {@link
 * List}, {@link Set} or {@link Map} of these. {@link ConvertWith} admits any other type. A
 * component is required unless it is {@link Nullable}, an {@link Optional} or an {@link Omittable}.
 * Its JSON name is its snake_case name, or its {@link JsonName}.
 */
public final class Codecs {
  public static final Codec<Boolean> BOOLEAN = new ScalarCodecs.BooleanCodec();
  public static final Codec<Integer> INT = new ScalarCodecs.IntCodec();
  public static final Codec<Long> LONG = new ScalarCodecs.LongCodec();
  public static final Codec<Double> DOUBLE = new ScalarCodecs.DoubleCodec();
  public static final Codec<String> STRING = new ScalarCodecs.StringCodec();

  private static final ClassValue<Codec<?>> CODECS_BY_CLASS =
      new ClassValue<>() {
        @Override
        protected Codec<?> computeValue(Class<?> type) {
          return new CodecResolver().resolveClass(type, List.of());
        }
      };

  private Codecs() {}

  /**
   * Returns the codec of {@code type}; always the same instance.
   *
   * @throws IllegalArgumentException if {@code type} or one of its components is unsupported
   */
  @SuppressWarnings("unchecked")
  public static <T> Codec<T> of(Class<T> type) {
    return (Codec<T>) CODECS_BY_CLASS.get(type);
  }

  /** Returns a codec of a generic record, given a codec for each of its type parameters. */
  @SuppressWarnings("unchecked")
  public static <T> Codec<T> ofGeneric(Class<? super T> type, Codec<?>... typeArguments) {
    return (Codec<T>) new CodecResolver().resolveClass(type, List.of(typeArguments));
  }

  public static <T> Codec<List<T>> listOf(Codec<T> elementCodec) {
    return new CollectionCodec<T, List<T>>(elementCodec, ArrayList::new);
  }

  public static <T> Codec<Set<T>> setOf(Codec<T> elementCodec) {
    return new CollectionCodec<T, Set<T>>(elementCodec, LinkedHashSet::new);
  }

  /** Returns a codec of maps, whose JSON form is an object. */
  public static <V> Codec<Map<String, V>> mapOf(Codec<V> valueCodec) {
    return new MapCodec<>(STRING, valueCodec);
  }
}
