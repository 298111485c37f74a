package io.keyflow.client;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonProperty;
import io.keyflow.codec.JsonNames;
import java.lang.reflect.Constructor;
import java.lang.reflect.Executable;
import java.lang.reflect.Parameter;
import java.lang.reflect.RecordComponent;
import java.util.Arrays;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Relates the parameters of a record's constructors and factory methods to its components. */
final class CreatorParameters {
  private CreatorParameters() {}

  /**
   * Returns whether Jackson passes single properties to {@code creator}, in place of the canonical
   * constructor.
   */
  static boolean bindsProperties(Executable creator) {
    if (isCanonical(creator)) {
      return false;
    }
    boolean hasExplicitName =
        Stream.of(creator.getParameters())
            .anyMatch(parameter -> parameter.isAnnotationPresent(JsonProperty.class));
    JsonCreator annotation = creator.getAnnotation(JsonCreator.class);
    if (annotation == null) {
      return creator instanceof Constructor<?> && hasExplicitName;
    }
    return switch (annotation.mode()) {
      case PROPERTIES -> true;
      case DEFAULT ->
          hasExplicitName || creator.getParameterCount() != 1 || findComponent(creator, 0) != null;
      case DELEGATING, DISABLED -> false;
    };
  }

  static Stream<String> listJsonNames(Executable creator) {
    return Stream.of(creator.getParameters()).map(CreatorParameters::getJsonName);
  }

  /** Returns the component whose property the parameter {@code index} receives, or null. */
  static @Nullable RecordComponent findComponent(Executable creator, int index) {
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
    JsonProperty property = parameter.getAnnotation(JsonProperty.class);
    return property != null && !property.value().isEmpty()
        ? property.value()
        : JsonNames.getName(
            parameter.getDeclaringExecutable().getDeclaringClass(), parameter.getName());
  }

  private static boolean isCanonical(Executable creator) {
    return creator instanceof Constructor<?>
        && Arrays.equals(
            creator.getParameterTypes(),
            Stream.of(getComponents(creator)).map(RecordComponent::getType).toArray());
  }

  private static RecordComponent[] getComponents(Executable creator) {
    return requireNonNull(creator.getDeclaringClass().getRecordComponents());
  }
}
