package io.keyflow.client;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.annotation.JsonAnySetter;
import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonProperty;
import io.keyflow.codec.JsonNames;
import java.lang.reflect.Constructor;
import java.lang.reflect.Executable;
import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.util.HashSet;
import java.util.Set;
import java.util.stream.Stream;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;
import tools.jackson.databind.DeserializationContext;
import tools.jackson.databind.ValueDeserializer;
import tools.jackson.databind.deser.std.DelegatingDeserializer;
import tools.jackson.databind.util.TokenBuffer;

/** Refuses an object with a record's component that Jackson's annotations would discard. */
final class HiddenComponentDeserializer extends DelegatingDeserializer {
  private final Set<String> hiddenNames;

  private HiddenComponentDeserializer(ValueDeserializer<?> delegate, Set<String> hiddenNames) {
    super(delegate);
    this.hiddenNames = hiddenNames;
  }

  static ValueDeserializer<?> wrapIfHiding(Class<?> type, ValueDeserializer<?> delegate) {
    if (!type.isRecord()) {
      return delegate;
    }
    Set<String> hiddenNames = new HashSet<>();
    for (Field field : type.getDeclaredFields()) {
      if (!Modifier.isStatic(field.getModifiers())) {
        String name = JsonNames.getName(type, field.getName());
        if (field.isAnnotationPresent(JsonAnySetter.class)
            || Stream.<Executable>concat(
                    Stream.of(type.getDeclaredMethods()), Stream.of(type.getDeclaredConstructors()))
                .anyMatch(creator -> omitsComponent(creator, name))) {
          hiddenNames.add(name);
        }
      }
    }
    return hiddenNames.isEmpty()
        ? delegate
        : new HiddenComponentDeserializer(delegate, hiddenNames);
  }

  /**
   * A delegating creator gets the whole value, and the canonical constructor renames components.
   */
  private static boolean omitsComponent(Executable creator, String name) {
    JsonCreator annotation = creator.getAnnotation(JsonCreator.class);
    boolean isCanonical =
        creator instanceof Constructor<?>
            && creator.getParameterCount()
                == requireNonNull(creator.getDeclaringClass().getRecordComponents()).length;
    return annotation != null
        && (annotation.mode() == JsonCreator.Mode.DEFAULT
            || annotation.mode() == JsonCreator.Mode.PROPERTIES)
        && !isCanonical
        && Stream.of(creator.getParameters())
            .allMatch(
                parameter -> {
                  JsonProperty property = parameter.getAnnotation(JsonProperty.class);
                  return property != null
                      && !property.value().isEmpty()
                      && !property.value().equals(name);
                });
  }

  @Override
  protected ValueDeserializer<?> newDelegatingInstance(ValueDeserializer<?> delegate) {
    return new HiddenComponentDeserializer(delegate, hiddenNames);
  }

  @Override
  public Object deserialize(JsonParser parser, DeserializationContext context) {
    if (!parser.hasToken(JsonToken.START_OBJECT) && !parser.hasToken(JsonToken.PROPERTY_NAME)) {
      return super.deserialize(parser, context);
    }
    TokenBuffer object = context.bufferForInputBuffering(parser).deserialize(parser, context);
    try (JsonParser names = object.asParserOnFirstToken(context);
        JsonParser values = object.asParserOnFirstToken(context)) {
      for (String name = names.nextName(); name != null; name = names.nextName()) {
        if (hiddenNames.contains(name)) {
          context.reportInputMismatch(
              this,
              "@JsonCreator or @JsonAnySetter of %s would discard the component '%s'. Remove that annotation",
              handledType().getSimpleName(),
              name);
        }
        names.nextToken();
        names.skipChildren();
      }
      return super.deserialize(values, context);
    }
  }
}
