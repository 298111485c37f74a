package io.keyflow.codec;

import static java.util.Objects.requireNonNull;

import java.lang.annotation.Annotation;
import java.lang.reflect.AnnotatedElement;
import java.lang.reflect.Constructor;
import java.lang.reflect.Executable;
import java.lang.reflect.Parameter;
import java.lang.reflect.RecordComponent;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Relates the parameters of a record's constructors and factory methods to its components. It finds
 * Jackson's annotations by name, because a job need not have that library.
 */
public final class CreatorParameters {
  private CreatorParameters() {}

  /**
   * Returns whether Jackson passes single properties to {@code creator}, in place of the canonical
   * constructor.
   */
  public static boolean bindsProperties(Executable creator) {
    if (isCanonical(creator)) {
      return false;
    }
    boolean hasExplicitName =
        !listBeanNames(creator).isEmpty()
            || Stream.of(creator.getParameters())
                .anyMatch(parameter -> findAnnotation(parameter, "JsonProperty").isPresent());
    return switch (readAttribute(creator, "JsonCreator", "mode")) {
      case "" -> creator instanceof Constructor<?> && hasExplicitName;
      case "PROPERTIES" -> true;
      case "DEFAULT" ->
          hasExplicitName || creator.getParameterCount() != 1 || findComponent(creator, 0) != null;
      default -> false;
    };
  }

  /** Returns whether a creator or an any-setter keeps Jackson from binding {@code component}. */
  public static boolean isHidden(RecordComponent component) {
    Class<?> type = component.getDeclaringRecord();
    return Stream.of(type.getDeclaredFields())
            .anyMatch(
                field ->
                    field.getName().equals(component.getName())
                        && findAnnotation(field, "JsonAnySetter").isPresent())
        || listCreators(type)
            .anyMatch(
                creator -> listJsonNames(creator).noneMatch(JsonNames.getName(component)::equals));
  }

  /** Returns whether a creator mode keeps properties from the canonical constructor. */
  public static boolean hidesCanonicalConstructor(Class<?> type) {
    return Stream.of(type.getDeclaredConstructors())
        .filter(CreatorParameters::isCanonical)
        .anyMatch(
            constructor ->
                readAttribute(constructor, "JsonCreator", "mode").matches("DELEGATING|DISABLED"));
  }

  /** Returns whether Jackson may create the record other than by its canonical constructor. */
  public static boolean hasCreator(Class<?> type) {
    return hidesCanonicalConstructor(type)
        || listExecutables(type)
            .anyMatch(
                creator ->
                    bindsProperties(creator)
                        || (!isCanonical(creator)
                            && findAnnotation(creator, "JsonCreator").isPresent()));
  }

  /** Returns the constructors and methods for which {@link #bindsProperties} holds. */
  public static Stream<Executable> listCreators(Class<?> type) {
    return listExecutables(type).filter(CreatorParameters::bindsProperties);
  }

  private static Stream<Executable> listExecutables(Class<?> type) {
    return Stream.concat(
        Stream.of(type.getDeclaredMethods()), Stream.of(type.getDeclaredConstructors()));
  }

  public static Stream<String> listJsonNames(Executable creator) {
    return Stream.of(creator.getParameters()).map(CreatorParameters::getJsonName);
  }

  /** Returns the component whose property the parameter {@code index} receives, or null. */
  public static @Nullable RecordComponent findComponent(Executable creator, int index) {
    if (isCanonical(creator)) {
      return getComponents(creator)[index];
    }
    String name = getJsonName(creator.getParameters()[index]);
    return Stream.of(getComponents(creator))
        .filter(component -> JsonNames.getName(component).equals(name))
        .findFirst()
        .orElse(null);
  }

  private static String getJsonName(Parameter parameter) {
    String explicitName = readAttribute(parameter, "JsonProperty", "value");
    Executable creator = parameter.getDeclaringExecutable();
    List<String> beanNames = listBeanNames(creator);
    if (explicitName.isEmpty() && beanNames.size() == creator.getParameterCount()) {
      return JsonNames.getName(
          creator.getDeclaringClass(),
          beanNames.get(List.of(creator.getParameters()).indexOf(parameter)));
    }
    return !explicitName.isEmpty()
        ? explicitName
        : JsonNames.getName(
            parameter.getDeclaringExecutable().getDeclaringClass(), parameter.getName());
  }

  /** Returns the parameter names that {@code ConstructorProperties} declares. */
  private static List<String> listBeanNames(Executable creator) {
    return Stream.of(creator.getAnnotations())
        .filter(
            annotation ->
                annotation.annotationType().getName().equals("java.beans.ConstructorProperties"))
        .flatMap(annotation -> ForeignAnnotations.listNames(annotation).stream())
        .toList();
  }

  private static Optional<Annotation> findAnnotation(AnnotatedElement element, String simpleName) {
    String name = "com.fasterxml.jackson.annotation." + simpleName;
    return Stream.of(element.getAnnotations())
        .filter(annotation -> annotation.annotationType().getName().equals(name))
        .findFirst();
  }

  /** Returns an empty string if {@code element} lacks the annotation. */
  private static String readAttribute(
      AnnotatedElement element, String annotationName, String attributeName) {
    return findAnnotation(element, annotationName).stream()
        .flatMap(annotation -> ForeignAnnotations.readAttributes(annotation, Set.of(attributeName)))
        .map(Object::toString)
        .findFirst()
        .orElse("");
  }

  public static boolean isCanonical(Executable creator) {
    return creator instanceof Constructor<?>
        && Arrays.equals(
            creator.getParameterTypes(),
            Stream.of(getComponents(creator)).map(RecordComponent::getType).toArray());
  }

  private static RecordComponent[] getComponents(Executable creator) {
    return requireNonNull(creator.getDeclaringClass().getRecordComponents());
  }
}
