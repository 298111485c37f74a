package io.keyflow.api.codec;

import static java.util.Objects.requireNonNull;

import io.keyflow.codec.ConvertedField;
import io.keyflow.codec.JobRecords;
import io.keyflow.codec.JsonNames;
import io.keyflow.codec.NullableTypes;
import io.keyflow.codec.SealedType;
import java.lang.reflect.AnnotatedParameterizedType;
import java.lang.reflect.AnnotatedType;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.RecordComponent;
import java.lang.reflect.Type;
import java.lang.reflect.TypeVariable;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;

/** Derives the codec of one Java type by reflection, when a job is built. */
final class CodecResolver {

  private final Set<Class<?>> enclosingRecords = new HashSet<>();

  Codec<?> resolveClass(Class<?> type, List<Codec<?>> typeArguments) {
    Codec<?> scalarCodec = ScalarTypes.findCodec(type);
    if (scalarCodec != null) {
      return scalarCodec;
    }
    if (typeArguments.size() != type.getTypeParameters().length) {
      throw new IllegalArgumentException(
          "%s has %d type parameters, but %d type arguments were given"
              .formatted(type.getName(), type.getTypeParameters().length, typeArguments.size()));
    }
    if (type.isEnum()) {
      JsonNames.checkNames(type);
      return new EnumCodec<>(type);
    } else if (type == List.class) {
      return Codecs.listOf(FreeFormCodec.acceptNull(typeArguments.get(0)));
    } else if (type == Set.class) {
      return Codecs.setOf(typeArguments.get(0));
    } else if (type == Map.class) {
      return new MapCodec<>(typeArguments.get(0), FreeFormCodec.acceptNull(typeArguments.get(1)));
    } else if (type == Optional.class) {
      return OptionalCodec.forOptional(eraseType(typeArguments.get(0)));
    } else if (type == Omittable.class) {
      return OptionalCodec.forOmittable(eraseType(typeArguments.get(0)));
    } else if (type.isRecord()) {
      return resolveRecord(type, typeArguments);
    } else if (SealedType.isSupported(type)) {
      SealedType sealed = SealedType.of(type);
      return new UnionCodec(
          sealed,
          sealed.variants().stream()
              .map(variant -> eraseType(resolveClass(variant, List.of())))
              .toList());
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
        ConvertedField converted = ConvertedField.findConverter(component);
        Codec<?> codec =
            resolveType(
                converted == null ? component.getAnnotatedType() : converted.wireType(),
                variable -> typeArguments.get(List.of(type.getTypeParameters()).indexOf(variable)),
                component.isAnnotationPresent(JsonQuoted.class));
        if (converted != null) {
          if (codec instanceof OptionalCodec optional
              && NullableTypes.isNullable(component.getAnnotatedType())
              && Omittable.absent().equals(converted.findEmptyWireValue())) {
            codec = optional.withJsonNullAsEmpty();
          }
          codec =
              applyNullable(
                  component.getAnnotatedType(),
                  new ConvertingCodec<Object, Object>(
                      component.getType().getSimpleName(),
                      eraseType(codec),
                      converted.converter()::toWire,
                      converted.converter()::fromWire,
                      converted.converter().getClass().getSimpleName()));
        }
        fields.add(new RecordField(component, eraseType(codec)));
      } catch (IllegalArgumentException e) {
        throw new IllegalArgumentException(
            "%s.%s: %s".formatted(type.getSimpleName(), component.getName(), e.getMessage()), e);
      }
    }
    enclosingRecords.remove(type);
    JsonNames.checkNames(type);
    RecordField.checkFormerNames(type.getSimpleName(), fields);
    JobRecords.registerRecord(type);
    return RecordCodecFactory.load().createCodec(type, fields);
  }

  private Codec<?> resolveType(
      AnnotatedType annotatedType,
      Function<TypeVariable<?>, Codec<?>> variableCodecs,
      boolean acceptsQuotes) {
    Codec<?> codec;
    if (annotatedType.getType() instanceof Class<?> type) {
      codec = resolveClass(type, List.of());
    } else if (annotatedType.getType() instanceof TypeVariable<?> variable) {
      codec = variableCodecs.apply(variable);
    } else if (annotatedType.getType() instanceof ParameterizedType type) {
      List<Codec<?>> typeArguments = new ArrayList<>();
      for (AnnotatedType argument :
          ((AnnotatedParameterizedType) annotatedType).getAnnotatedActualTypeArguments()) {
        typeArguments.add(resolveType(argument, variableCodecs, acceptsQuotes));
      }
      codec = resolveClass((Class<?>) type.getRawType(), typeArguments);
    } else {
      throw createUnsupportedTypeError(annotatedType.getType());
    }
    return applyNullable(
        annotatedType,
        acceptsQuotes && QuotedCodec.isNumeric(codec) ? new QuotedCodec<>(codec) : codec);
  }

  private static Codec<?> applyNullable(AnnotatedType type, Codec<?> codec) {
    return NullableTypes.isNullable(type) ? OptionalCodec.forNullable(eraseType(codec)) : codec;
  }

  @SuppressWarnings("unchecked")
  private static Codec<Object> eraseType(Codec<?> codec) {
    return (Codec<Object>) codec;
  }

  private static IllegalArgumentException createUnsupportedTypeError(Type type) {
    return new IllegalArgumentException(
        "No codec for "
            + type.getTypeName()
            + ". Use a record, a sealed interface of records, an enum, a number, boolean, String, byte[],"
            + " UUID, a java.time type, Object, Optional, Omittable, List, Set or Map, or annotate the component with @ConvertWith.");
  }
}
