package io.keyflow.client;

import com.fasterxml.jackson.annotation.JsonAnySetter;
import io.keyflow.codec.JsonNames;
import java.lang.reflect.Executable;
import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;
import tools.jackson.databind.DeserializationContext;
import tools.jackson.databind.JavaType;
import tools.jackson.databind.ValueDeserializer;
import tools.jackson.databind.deser.std.DelegatingDeserializer;
import tools.jackson.databind.type.TypeFactory;
import tools.jackson.databind.util.TokenBuffer;

/**
 * Reads an object with a record's component that Jackson's annotations would discard. It uses the
 * canonical constructor if the object has the job's form of the record, and otherwise refuses it.
 */
final class HiddenComponentDeserializer extends DelegatingDeserializer {
  private final Set<String> hiddenNames;
  private final CanonicalRecordReader canonicalReader;

  /** Accepts the names that a creator or an any-setter would receive. */
  private final Predicate<String> isBoundName;

  private HiddenComponentDeserializer(
      ValueDeserializer<?> delegate,
      Set<String> hiddenNames,
      CanonicalRecordReader canonicalReader,
      Predicate<String> isBoundName) {
    super(delegate);
    this.hiddenNames = hiddenNames;
    this.canonicalReader = canonicalReader;
    this.isBoundName = isBoundName;
  }

  static ValueDeserializer<?> wrapIfHiding(
      JavaType genericType, TypeFactory types, ValueDeserializer<?> delegate) {
    Class<?> type = genericType.getRawClass();
    if (!type.isRecord()) {
      return delegate;
    }
    Set<String> hiddenNames = new HashSet<>();
    for (Field field : type.getDeclaredFields()) {
      if (!Modifier.isStatic(field.getModifiers())) {
        String name = JsonNames.getName(type, field.getName());
        if (field.isAnnotationPresent(JsonAnySetter.class)
            || listExecutables(type).anyMatch(creator -> omitsComponent(creator, name))) {
          hiddenNames.add(name);
        }
      }
    }
    return hiddenNames.isEmpty()
        ? delegate
        : new HiddenComponentDeserializer(
            delegate,
            hiddenNames,
            new CanonicalRecordReader(genericType, types),
            createBoundNameFilter(type));
  }

  private static Stream<Executable> listExecutables(Class<?> type) {
    return Stream.concat(
        Stream.of(type.getDeclaredMethods()), Stream.of(type.getDeclaredConstructors()));
  }

  private static Predicate<String> createBoundNameFilter(Class<?> type) {
    if (Stream.of(type.getDeclaredFields())
        .anyMatch(field -> field.isAnnotationPresent(JsonAnySetter.class))) {
      return name -> true;
    }
    List<String> parameterNames =
        listExecutables(type)
            .filter(CreatorParameters::bindsProperties)
            .flatMap(CreatorParameters::listJsonNames)
            .toList();
    return parameterNames::contains;
  }

  private static boolean omitsComponent(Executable creator, String name) {
    return CreatorParameters.bindsProperties(creator)
        && CreatorParameters.listJsonNames(creator).noneMatch(name::equals);
  }

  @Override
  protected ValueDeserializer<?> newDelegatingInstance(ValueDeserializer<?> delegate) {
    return new HiddenComponentDeserializer(delegate, hiddenNames, canonicalReader, isBoundName);
  }

  @Override
  public Object deserialize(JsonParser parser, DeserializationContext context) {
    if (!parser.hasToken(JsonToken.START_OBJECT) && !parser.hasToken(JsonToken.PROPERTY_NAME)) {
      return super.deserialize(parser, context);
    }
    TokenBuffer object = context.bufferForInputBuffering(parser).deserialize(parser, context);
    try (JsonParser names = object.asParserOnFirstToken(context);
        JsonParser values = object.asParserOnFirstToken(context)) {
      Set<String> presentNames = new HashSet<>();
      for (String name = names.nextName(); name != null; name = names.nextName()) {
        presentNames.add(name);
        names.nextToken();
        names.skipChildren();
      }
      List<String> discardedNames = hiddenNames.stream().filter(presentNames::contains).toList();
      if (discardedNames.isEmpty()) {
        return super.deserialize(values, context);
      }
      if (canonicalReader.hasRequiredComponents(presentNames)
          && presentNames.stream().filter(isBoundName).allMatch(canonicalReader::hasComponent)) {
        return canonicalReader.readRecord(values, context);
      }
      return context.reportInputMismatch(
          this,
          "@JsonCreator or @JsonAnySetter of %s would discard the components %s, and the properties %s do not match its canonical constructor. Remove that annotation",
          handledType().getSimpleName(),
          discardedNames,
          presentNames);
    }
  }
}
