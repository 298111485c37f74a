package io.keyflow.codec;

import static java.util.Objects.requireNonNull;

import io.keyflow.api.codec.JsonDiscriminator;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/**
 * The JSON form of a sealed interface: an object whose field {@code discriminator} names one of the
 * {@code variants}.
 *
 * @param fallbackIndex the variant with {@link JsonFallback}, or -1
 */
public record SealedType(
    String discriminator, List<Class<?>> variants, List<String> names, int fallbackIndex) {
  /** Returns whether {@code type} is a sealed interface whose implementations are all records. */
  public static boolean isSupported(Class<?> type) {
    return type.isInterface() && type.isSealed() && listVariants(type).allMatch(Class::isRecord);
  }

  public static SealedType of(Class<?> type) {
    JsonDiscriminator annotation = type.getAnnotation(JsonDiscriminator.class);
    String discriminator = annotation == null ? "type" : annotation.value();
    List<Class<?>> variants = listVariants(type).distinct().toList();
    List<String> names = new ArrayList<>();
    for (Class<?> variant : variants) {
      String name = JsonNames.getAnnotatedName(variant, variant.getSimpleName());
      if (names.contains(name)) {
        throw new IllegalArgumentException(
            "%s has two records with the JSON name '%s'".formatted(type.getSimpleName(), name));
      }
      names.add(name);
      ForeignAnnotations.checkVariant(type, variant, name, discriminator);
      if (Stream.of(requireNonNull(variant.getRecordComponents()))
          .map(JsonNames::getName)
          .anyMatch(discriminator::equals)) {
        throw new IllegalArgumentException(
            "%s has a field '%s', which is the discriminator of %s. Remove it, or use @JsonDiscriminator."
                .formatted(variant.getSimpleName(), discriminator, type.getSimpleName()));
      }
    }
    return new SealedType(
        discriminator, variants, List.copyOf(names), JsonNames.findFallbackIndex(type, variants));
  }

  private static Stream<Class<?>> listVariants(Class<?> type) {
    return type.isInterface() && type.isSealed()
        ? Stream.of(requireNonNull(type.getPermittedSubclasses())).flatMap(SealedType::listVariants)
        : Stream.of(type);
  }
}
