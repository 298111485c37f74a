package io.keyflow.codec;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.lang.annotation.Annotation;
import java.lang.reflect.AnnotatedElement;
import java.lang.reflect.Method;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * Recognizes the naming annotations of other JSON libraries by their simple names, without
 * depending on those libraries: Jackson, Gson, JSON-B, Moshi, Fastjson, DSL-JSON, Avaje Jsonb and
 * kotlinx.serialization.
 */
final class ForeignAnnotations {
  private static final String NAME_ANNOTATIONS =
      "JsonProperty|JsonAlias|JsonGetter|JsonSetter|SerializedName|JsonbProperty|Json|JSONField"
          + "|JsonAttribute|SerialName|JsonNames|Json\\$Property|Json\\$Alias";
  private static final String STRATEGY_ANNOTATIONS = "JsonNaming|EnumNaming";

  /** These replace the names of a whole type or nested value. */
  private static final String STRUCTURE_ANNOTATIONS = "JsonUnwrapped|JsonValue";

  /** These name the records or the discriminator of a sealed interface. */
  private static final String SUBTYPE_ANNOTATIONS =
      "JsonTypeName|JsonSubTypes|JsonTypeInfo|JsonbTypeInfo";

  private static final String ALL_ANNOTATIONS =
      String.join(
          "|", NAME_ANNOTATIONS, STRATEGY_ANNOTATIONS, STRUCTURE_ANNOTATIONS, SUBTYPE_ANNOTATIONS);
  private static final Pattern DESCRIPTOR =
      Pattern.compile("L((?:\\w+/)+(?:" + ALL_ANNOTATIONS + "));");
  private static final Set<String> NAME_ATTRIBUTES =
      Set.of("value", "name", "names", "alias", "alternate", "alternateNames", "alternativeNames");

  /** Jackson's discriminator for each {@code JsonTypeInfo.Id} that has a default one. */
  private static final Map<String, String> DEFAULT_DISCRIMINATORS =
      Map.of("NAME", "@type", "SIMPLE_NAME", "@type", "CLASS", "@class", "MINIMAL_CLASS", "@c");

  /** Moshi's default. Other libraries use the empty string. */
  private static final String UNSET_NAME = "\0";

  private ForeignAnnotations() {}

  static List<Annotation> listNamingAnnotations(Stream<? extends AnnotatedElement> elements) {
    return elements
        .flatMap(element -> Stream.of(element.getAnnotations()))
        .filter(
            annotation ->
                hasName(annotation, STRATEGY_ANNOTATIONS + "|" + STRUCTURE_ANNOTATIONS)
                    || (hasName(annotation, NAME_ANNOTATIONS) && !listNames(annotation).isEmpty()))
        .toList();
  }

  /** Returns the annotations that make one method or field the JSON form of the whole type. */
  static List<Annotation> listValueAnnotations(Class<?> type) {
    return Stream.<AnnotatedElement>concat(listMethods(type), Stream.of(type.getDeclaredFields()))
        .flatMap(element -> Stream.of(element.getAnnotations()))
        .filter(annotation -> hasName(annotation, "JsonValue"))
        .toList();
  }

  /** Returns {@code type} and then the interfaces whose annotations it inherits. */
  static Stream<Class<?>> listHierarchy(Class<?> type) {
    return Stream.concat(
        Stream.of(type),
        Stream.of(type.getInterfaces()).flatMap(ForeignAnnotations::listHierarchy));
  }

  /** Returns the methods of {@link #listHierarchy}, overridden ones included. */
  static Stream<Method> listMethods(Class<?> type) {
    return listHierarchy(type).flatMap(owner -> Stream.of(owner.getDeclaredMethods()));
  }

  /**
   * Checks the annotations that apply to {@code variant} as a record of {@code sealedType}.
   *
   * @throws IllegalArgumentException if one contradicts {@code name} or {@code discriminator}
   */
  static void checkVariant(
      Class<?> sealedType, Class<?> variant, String name, String discriminator) {
    for (Class<?> owner : listHierarchy(variant).toList()) {
      for (Annotation annotation : owner.getAnnotations()) {
        Stream<Annotation> namings =
            owner == variant && hasName(annotation, "JsonTypeName")
                ? Stream.of(annotation)
                : listSubtypeEntries(annotation, variant);
        if (!namings.flatMap(naming -> listNames(naming).stream()).allMatch(name::equals)) {
          throw new IllegalArgumentException(
              ("%s of %s has the JSON name '%s', which contradicts %s. Give it the expected name"
                      + " with @JsonName, or remove that annotation.")
                  .formatted(
                      variant.getSimpleName(), sealedType.getSimpleName(), name, annotation));
        }
        if (hasName(annotation, "JsonTypeInfo")
            && findDiscriminator(annotation).isPresent()
            && readAttributes(annotation, Set.of("include"))
                .anyMatch(inclusion -> !inclusion.toString().matches("(EXISTING_)?PROPERTY"))) {
          throw new IllegalArgumentException(
              ("%s has its discriminator '%s' among the record's fields, which contradicts %s. Use"
                      + " include = PROPERTY, or remove that annotation.")
                  .formatted(sealedType.getSimpleName(), discriminator, annotation));
        }
        String expectedDiscriminator =
            hasName(annotation, "JsonTypeInfo|JsonbTypeInfo")
                ? findDiscriminator(annotation).orElse(discriminator)
                : discriminator;
        if (!expectedDiscriminator.equals(discriminator)) {
          throw new IllegalArgumentException(
              ("%s has the discriminator '%s', which contradicts %s. Give it the expected name"
                      + " with @JsonDiscriminator(\"%s\"), or remove that annotation.")
                  .formatted(
                      sealedType.getSimpleName(),
                      discriminator,
                      annotation,
                      expectedDiscriminator));
        }
      }
    }
  }

  private static Optional<String> findDiscriminator(Annotation typeInfo) {
    return Stream.concat(
            readAttributes(typeInfo, Set.of("property", "key")).map(Object::toString),
            readAttributes(typeInfo, Set.of("use"))
                .map(id -> DEFAULT_DISCRIMINATORS.getOrDefault(id.toString(), "")))
        .filter(name -> !name.isEmpty())
        .findFirst();
  }

  private static Stream<Annotation> listSubtypeEntries(Annotation annotation, Class<?> variant) {
    return hasName(annotation, "JsonSubTypes|JsonbTypeInfo")
        ? readAttributes(annotation, Set.of("value"))
            .flatMap(entries -> Stream.of((Annotation[]) entries))
            .filter(
                entry -> readAttributes(entry, Set.of("value", "type")).anyMatch(variant::equals))
        : Stream.empty();
  }

  /** Returns whether {@code annotation} gives the member {@code javaName} only {@code jsonName}. */
  static boolean agreesWith(Annotation annotation, String javaName, String jsonName) {
    if (hasName(annotation, STRATEGY_ANNOTATIONS)) {
      // Jackson's snake case starts a word only at the first letter of a run of capitals.
      return annotation.toString().contains(".SnakeCaseStrategy")
          && javaName
              .replaceAll("(?<=[^A-Z_])(?=[A-Z])", "_")
              .toLowerCase(Locale.ROOT)
              .equals(jsonName);
    }
    return hasName(annotation, NAME_ANNOTATIONS)
        && listNames(annotation).stream().allMatch(jsonName::equals);
  }

  /**
   * Reflection omits an annotation whose class is missing, so this searches the class file.
   *
   * @throws IllegalArgumentException if {@code type} has a naming annotation that cannot be loaded
   */
  static void checkVisible(Class<?> type) {
    Matcher descriptors = DESCRIPTOR.matcher(readClassFile(type));
    while (descriptors.find()) {
      String name = requireNonNull(descriptors.group(1)).replace('/', '.');
      try {
        Class.forName(name, false, type.getClassLoader());
      } catch (ClassNotFoundException e) {
        throw new IllegalArgumentException(
            ("%s uses @%s, which is not on the class path, so its JSON names are unknown. Use"
                    + " @JsonName instead, or add the library.")
                .formatted(type.getSimpleName(), name),
            e);
      }
    }
  }

  private static String readClassFile(Class<?> type) {
    String path = "/" + type.getName().replace('.', '/') + ".class";
    try (InputStream input = type.getResourceAsStream(path)) {
      return input == null ? "" : new String(input.readAllBytes(), ISO_8859_1);
    } catch (IOException e) {
      throw new UncheckedIOException("Cannot read " + path, e);
    }
  }

  private static boolean hasName(Annotation annotation, String alternatives) {
    return annotation.annotationType().getName().matches("(.*[.$])?(" + alternatives + ")");
  }

  static List<String> listNames(Annotation annotation) {
    return readAttributes(annotation, NAME_ATTRIBUTES)
        .flatMap(value -> value instanceof String[] names ? Stream.of(names) : Stream.of(value))
        .filter(value -> !(value instanceof Class<?>))
        .map(String::valueOf)
        .filter(name -> !name.isEmpty() && !name.equals(UNSET_NAME))
        .toList();
  }

  static Stream<Object> readAttributes(Annotation annotation, Set<String> attributeNames) {
    return Stream.of(annotation.annotationType().getDeclaredMethods())
        .filter(attribute -> attributeNames.contains(attribute.getName()))
        .map(attribute -> readAttribute(annotation, attribute));
  }

  private static Object readAttribute(Annotation annotation, Method attribute) {
    try {
      attribute.setAccessible(true);
      return requireNonNull(attribute.invoke(annotation));
    } catch (ReflectiveOperationException e) {
      throw new IllegalArgumentException("Cannot read " + annotation, e);
    }
  }
}
