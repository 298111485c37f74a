package io.keyflow.codec;

import static java.util.Objects.requireNonNull;

import io.keyflow.api.codec.JsonFallback;
import io.keyflow.api.codec.JsonName;
import io.keyflow.api.codec.JsonNameStyle;
import io.keyflow.api.codec.JsonNameStyle.Style;
import java.lang.annotation.Annotation;
import java.lang.reflect.AnnotatedElement;
import java.lang.reflect.Field;
import java.lang.reflect.Method;
import java.lang.reflect.RecordComponent;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * The JSON names of record components and enum constants. Codecs and the query client both use
 * these rules.
 */
public final class JsonNames {
  private static final Pattern WORD_BOUNDARY =
      Pattern.compile("(?<=[a-z0-9])(?=[A-Z])|(?<=[A-Z])(?=[A-Z][a-z])");

  private static final Pattern WORD_START = Pattern.compile("_[a-z0-9]");

  /** A component, constant or field, with all elements to which its annotations can apply. */
  private record Member(
      String javaName, String jsonName, List<? extends AnnotatedElement> elements) {
    boolean hasJsonName() {
      return elements.stream().anyMatch(element -> element.isAnnotationPresent(JsonName.class));
    }
  }

  private JsonNames() {}

  public static String getName(RecordComponent component) {
    return getAnnotatedName(
        component, applyStyle(component.getDeclaringRecord(), component.getName()));
  }

  public static String getName(Enum<?> constant) {
    Class<?> type = constant.getDeclaringClass();
    return getAnnotatedName(getField(type, constant.name()), applyStyle(type, constant.name()));
  }

  /** Returns the ordinal of the constant with {@link JsonFallback}, or -1. */
  public static int findFallbackOrdinal(Class<?> enumType) {
    return findFallbackIndex(
        enumType,
        Stream.of(requireNonNull(enumType.getEnumConstants()))
            .map(constant -> getField(enumType, ((Enum<?>) constant).name()))
            .toList());
  }

  static int findFallbackIndex(Class<?> type, List<? extends AnnotatedElement> members) {
    int[] indexes =
        IntStream.range(0, members.size())
            .filter(index -> members.get(index).isAnnotationPresent(JsonFallback.class))
            .toArray();
    if (indexes.length > 1) {
      throw new IllegalArgumentException(
          "%s has @JsonFallback %d times, expected at most once"
              .formatted(type.getSimpleName(), indexes.length));
    }
    return indexes.length == 0 ? -1 : indexes[0];
  }

  /** Returns the JSON name of the component or field {@code javaName} of {@code type}. */
  public static String getName(Class<?> type, String javaName) {
    for (Member member : listMembers(type)) {
      if (member.javaName.equals(javaName)) {
        return member.jsonName;
      }
    }
    return applyStyle(type, javaName);
  }

  /** Like {@link #checkNames(Class, Predicate)}, for a reader that knows only {@link JsonName}. */
  public static void checkNames(Class<?> type) {
    checkNames(type, annotation -> false);
  }

  /**
   * Checks that the names of {@code type} are unique, and that no naming annotation is ignored.
   *
   * @param isHonoured whether the caller applies an annotation of another library. It must still
   *     agree with a {@link JsonName}
   * @throws IllegalArgumentException if the check fails
   */
  public static void checkNames(Class<?> type, Predicate<Annotation> isHonoured) {
    ForeignAnnotations.listHierarchy(type).forEach(ForeignAnnotations::checkVisible);
    Set<String> names = new HashSet<>();
    for (Member member : listMembers(type)) {
      if (!names.add(member.jsonName) && (type.isRecord() || type.isEnum())) {
        throw new IllegalArgumentException(
            "%s has two members with the JSON name '%s'"
                .formatted(type.getSimpleName(), member.jsonName));
      }
      for (Annotation annotation : listAnnotations(type, member)) {
        if ((member.hasJsonName() || !isHonoured.test(annotation))
            && !ForeignAnnotations.agreesWith(annotation, member.javaName, member.jsonName)) {
          throw new IllegalArgumentException(
              ("%s.%s has the JSON name '%s', which contradicts %s. Give it the expected name with"
                      + " @JsonName, or remove that annotation.")
                  .formatted(type.getSimpleName(), member.javaName, member.jsonName, annotation));
        }
      }
    }
  }

  /** A naming strategy of the type applies only to members that have no name of their own. */
  private static List<Annotation> listAnnotations(Class<?> type, Member member) {
    List<Annotation> own = ForeignAnnotations.listNamingAnnotations(member.elements.stream());
    List<Annotation> annotations = new ArrayList<>(own);
    if (type.isRecord()) {
      // A component's annotation overrides an inherited one of the same type.
      ForeignAnnotations.listNamingAnnotations(listAccessors(type, member.javaName)).stream()
          .filter(inherited -> own.stream().noneMatch(inherited.annotationType()::isInstance))
          .forEach(annotations::add);
    }
    if (annotations.isEmpty()) {
      ForeignAnnotations.listHierarchy(type)
          .map(owner -> ForeignAnnotations.listNamingAnnotations(Stream.of(owner)))
          .filter(strategies -> !strategies.isEmpty())
          .findFirst()
          .ifPresent(annotations::addAll);
    }
    annotations.addAll(ForeignAnnotations.listValueAnnotations(type));
    return annotations;
  }

  private static Stream<Method> listAccessors(Class<?> type, String javaName) {
    String suffix = Character.toUpperCase(javaName.charAt(0)) + javaName.substring(1);
    List<String> names = List.of(javaName, "get" + suffix, "is" + suffix);
    return ForeignAnnotations.listMethods(type)
        .filter(method -> method.getParameterCount() == 0 && names.contains(method.getName()));
  }

  private static List<Member> listMembers(Class<?> type) {
    if (type.isRecord()) {
      return listComponents(type);
    }
    List<Member> members = new ArrayList<>();
    for (Field field : type.getDeclaredFields()) {
      if (!field.isSynthetic() && type.isEnum() == field.isEnumConstant()) {
        String defaultName = applyStyle(type, field.getName());
        members.add(
            new Member(field.getName(), getAnnotatedName(field, defaultName), List.of(field)));
      }
    }
    return members;
  }

  private static List<Member> listComponents(Class<?> type) {
    RecordComponent[] components = requireNonNull(type.getRecordComponents());
    Class<?>[] types = Stream.of(components).map(RecordComponent::getType).toArray(Class<?>[]::new);
    List<Member> members = new ArrayList<>();
    try {
      for (RecordComponent component : components) {
        List<AnnotatedElement> elements =
            List.of(
                component,
                component.getAccessor(),
                getField(type, component.getName()),
                type.getDeclaredConstructor(types).getParameters()[members.size()]);
        members.add(new Member(component.getName(), getName(component), elements));
      }
    } catch (NoSuchMethodException e) {
      throw new IllegalStateException(type + " has no canonical constructor", e);
    }
    return members;
  }

  static String getAnnotatedName(AnnotatedElement element, String defaultName) {
    JsonName jsonName = element.getAnnotation(JsonName.class);
    return jsonName == null ? defaultName : jsonName.value();
  }

  private static String applyStyle(Class<?> type, String javaName) {
    String snakeCase = WORD_BOUNDARY.matcher(javaName).replaceAll("_").toLowerCase(Locale.ROOT);
    String camelCase =
        type.isEnum()
            ? WORD_START
                .matcher(snakeCase)
                .replaceAll(match -> match.group().substring(1).toUpperCase(Locale.ROOT))
            : javaName;
    return switch (findStyle(type)) {
      case UNCHANGED -> javaName;
      case SNAKE_CASE -> snakeCase;
      case UPPER_SNAKE_CASE -> snakeCase.toUpperCase(Locale.ROOT);
      case KEBAB_CASE -> snakeCase.replace('_', '-');
      case CAMEL_CASE -> camelCase;
      case PASCAL_CASE -> Character.toUpperCase(camelCase.charAt(0)) + camelCase.substring(1);
    };
  }

  private static Style findStyle(Class<?> type) {
    JsonNameStyle annotation = type.getAnnotation(JsonNameStyle.class);
    if (annotation != null) {
      return annotation.value();
    }
    if (type.isEnum()) {
      return Style.UNCHANGED;
    }
    Class<?> enclosing = type.getEnclosingClass();
    if (enclosing != null && !enclosing.isEnum()) {
      return findStyle(enclosing);
    }
    return Optional.ofNullable(type.getPackage())
        .map(owner -> owner.getAnnotation(JsonNameStyle.class))
        .map(JsonNameStyle::value)
        .orElse(Style.SNAKE_CASE);
  }

  private static Field getField(Class<?> type, String name) {
    try {
      return type.getDeclaredField(name);
    } catch (NoSuchFieldException e) {
      throw new IllegalStateException(type + " has no field " + name, e);
    }
  }
}
