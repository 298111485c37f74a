package io.keyflow.api.codec;

import static java.util.Objects.requireNonNull;

import java.lang.reflect.AnnotatedParameterizedType;
import java.lang.reflect.AnnotatedType;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.RecordComponent;
import java.lang.reflect.Type;
import java.lang.reflect.TypeVariable;
import java.math.BigDecimal;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Derives the codec of one Java type by reflection, when a job is built. */
final class CodecResolver {
  private static final Map<Class<?>, Codec<?>> SCALAR_CODECS =
      Map.ofEntries(
          Map.entry(boolean.class, Codecs.BOOLEAN),
          Map.entry(Boolean.class, Codecs.BOOLEAN),
          Map.entry(int.class, Codecs.INT),
          Map.entry(Integer.class, Codecs.INT),
          Map.entry(long.class, Codecs.LONG),
          Map.entry(Long.class, Codecs.LONG),
          Map.entry(double.class, Codecs.DOUBLE),
          Map.entry(Double.class, Codecs.DOUBLE),
          Map.entry(String.class, Codecs.STRING),
          Map.entry(JsonNumber.class, JsonNumber.CODEC),
          Map.entry(
              BigDecimal.class,
              new ConvertingCodec<BigDecimal, JsonNumber>(
                  "decimal",
                  JsonNumber.CODEC,
                  value -> JsonNumber.parse(value.toString()),
                  JsonNumber::toBigDecimal)),
          Map.entry(
              Instant.class,
              new ConvertingCodec<Instant, String>(
                  "instant", Codecs.STRING, InstantText::formatInstant, InstantText::parseInstant)),
          Map.entry(
              UUID.class,
              new ConvertingCodec<UUID, String>(
                  "uuid", Codecs.STRING, UUID::toString, UUID::fromString)));

  private final Set<Class<?>> enclosingRecords = new HashSet<>();

  Codec<?> resolveClass(Class<?> type, List<Codec<?>> typeArguments) {
    Codec<?> scalarCodec = SCALAR_CODECS.get(type);
    if (scalarCodec != null) {
      return scalarCodec;
    }
    if (typeArguments.size() != type.getTypeParameters().length) {
      throw new IllegalArgumentException(
          "%s has %d type parameters, but %d type arguments were given"
              .formatted(type.getName(), type.getTypeParameters().length, typeArguments.size()));
    }
    if (type.isEnum()) {
      return new EnumCodec<>(type);
    } else if (type == List.class) {
      return Codecs.listOf(typeArguments.getFirst());
    } else if (type == Set.class) {
      return Codecs.setOf(typeArguments.getFirst());
    } else if (type == Map.class && typeArguments.getFirst().equals(Codecs.STRING)) {
      return Codecs.mapOf(typeArguments.getLast());
    } else if (type == Optional.class) {
      return OptionalCodec.forOptional(eraseType(typeArguments.getFirst()));
    } else if (type == Omittable.class) {
      return OptionalCodec.forOmittable(eraseType(typeArguments.getFirst()));
    } else if (type.isRecord()) {
      return resolveRecord(type, typeArguments);
    }
    throw createUnsupportedTypeError(type);
  }

  private Codec<?> resolveRecord(Class<?> type, List<Codec<?>> typeArguments) {
    if (!enclosingRecords.add(type)) {
      throw new IllegalArgumentException(
          "Recursive record " + type.getName() + " is unsupported. Implement Codec for it.");
    }
    List<RecordField> fields = new ArrayList<>();
    for (RecordComponent component : requireNonNull(type.getRecordComponents())) {
      try {
        Codec<?> codec =
            resolveType(
                component.getAnnotatedType(),
                variable -> typeArguments.get(List.of(type.getTypeParameters()).indexOf(variable)));
        fields.add(new RecordField(component, eraseType(codec)));
      } catch (IllegalArgumentException e) {
        throw new IllegalArgumentException(
            "%s.%s: %s".formatted(type.getSimpleName(), component.getName(), e.getMessage()), e);
      }
    }
    enclosingRecords.remove(type);
    checkUniqueNames(type, fields);
    return RecordCodecGenerator.generateCodec(type, fields);
  }

  private static void checkUniqueNames(Class<?> type, List<RecordField> fields) {
    Set<String> names = new HashSet<>();
    for (RecordField field : fields) {
      if (!names.add(field.getName())) {
        throw new IllegalArgumentException(
            "%s has two components with the JSON name '%s'"
                .formatted(type.getSimpleName(), field.getName()));
      }
    }
  }

  private Codec<?> resolveType(
      AnnotatedType annotatedType, Function<TypeVariable<?>, Codec<?>> variableCodecs) {
    Codec<?> codec =
        switch (annotatedType.getType()) {
          case Class<?> type -> resolveClass(type, List.of());
          case TypeVariable<?> variable -> variableCodecs.apply(variable);
          case ParameterizedType type -> {
            List<Codec<?>> typeArguments = new ArrayList<>();
            for (AnnotatedType argument :
                ((AnnotatedParameterizedType) annotatedType).getAnnotatedActualTypeArguments()) {
              typeArguments.add(resolveType(argument, variableCodecs));
            }
            yield resolveClass((Class<?>) type.getRawType(), typeArguments);
          }
          default -> throw createUnsupportedTypeError(annotatedType.getType());
        };
    return annotatedType.isAnnotationPresent(Nullable.class)
        ? OptionalCodec.forNullable(eraseType(codec))
        : codec;
  }

  @SuppressWarnings("unchecked")
  private static Codec<Object> eraseType(Codec<?> codec) {
    return (Codec<Object>) codec;
  }

  private static IllegalArgumentException createUnsupportedTypeError(Type type) {
    return new IllegalArgumentException(
        "No codec for "
            + type.getTypeName()
            + ". Use a record, enum, boolean, int, long, double, String, JsonNumber, BigDecimal,"
            + " Instant, UUID, Optional, Omittable, List, Set or Map with String keys.");
  }
}
