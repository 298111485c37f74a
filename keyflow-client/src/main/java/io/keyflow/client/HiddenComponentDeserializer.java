package io.keyflow.client;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.toSet;

import com.fasterxml.jackson.annotation.JsonAnySetter;
import com.fasterxml.jackson.annotation.JsonFormat;
import io.keyflow.api.codec.ConvertWith;
import io.keyflow.codec.CreatorParameters;
import io.keyflow.codec.JobRecords;
import io.keyflow.codec.JsonNames;
import java.lang.reflect.RecordComponent;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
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
 * Reads an object with a record's component that Jackson's annotations would discard, or a job's
 * own record that has a creator. It uses the canonical constructor if the object has the job's form
 * of the record, and otherwise refuses it.
 */
final class HiddenComponentDeserializer extends DelegatingDeserializer {
  private final Set<String> hiddenNames;

  /** Whether the job's form takes precedence even without any of {@link #hiddenNames}. */
  private final boolean prefersCanonical;

  private final CanonicalRecordReader canonicalReader;

  /** Accepts the names that a creator or an any-setter would receive. */
  private final Predicate<String> isBoundName;

  private HiddenComponentDeserializer(
      ValueDeserializer<?> delegate,
      Set<String> hiddenNames,
      boolean prefersCanonical,
      CanonicalRecordReader canonicalReader,
      Predicate<String> isBoundName) {
    super(delegate);
    this.hiddenNames = hiddenNames;
    this.prefersCanonical = prefersCanonical;
    this.canonicalReader = canonicalReader;
    this.isBoundName = isBoundName;
  }

  static ValueDeserializer<?> wrapIfHiding(
      JavaType genericType,
      TypeFactory types,
      Set<String> jobRecords,
      ValueDeserializer<?> delegate) {
    Class<?> type = genericType.getRawClass();
    if (!type.isRecord()) {
      return delegate;
    }
    List<RecordComponent> hiddenComponents =
        Stream.of(requireNonNull(type.getRecordComponents()))
            .filter(CreatorParameters::isHidden)
            .toList();
    boolean isJobRecord = jobRecords.contains(JobRecords.formatSignature(type));
    return !isJobRecord && hiddenComponents.isEmpty() && !needsCanonicalConstructor(type)
        ? delegate
        : new HiddenComponentDeserializer(
            delegate,
            hiddenComponents.stream().map(JsonNames::getName).collect(toSet()),
            isJobRecord
                || hiddenComponents.stream()
                    .allMatch(CanonicalRecordReader::distinguishesNullFromAbsent),
            new CanonicalRecordReader(genericType, types, isJobRecord),
            isJobRecord ? name -> false : createBoundNameFilter(type));
  }

  /**
   * Returns whether Jackson may bind the job's form of {@code type} wrongly. A creator may expect
   * either form of a converted component, and {@code JsonFormat} may ignore the case of names.
   */
  private static boolean needsCanonicalConstructor(Class<?> type) {
    List<RecordComponent> components = List.of(requireNonNull(type.getRecordComponents()));
    return CreatorParameters.hidesCanonicalConstructor(type)
        || (CreatorParameters.listCreators(type).findAny().isPresent()
            && components.stream()
                .anyMatch(component -> component.isAnnotationPresent(ConvertWith.class)))
        || (type.isAnnotationPresent(JsonFormat.class)
            && components.stream()
                    .map(component -> JsonNames.getName(component).toLowerCase(Locale.ROOT))
                    .distinct()
                    .count()
                < components.size());
  }

  private static Predicate<String> createBoundNameFilter(Class<?> type) {
    if (CreatorParameters.hidesCanonicalConstructor(type)
        || Stream.of(type.getDeclaredFields())
            .anyMatch(field -> field.isAnnotationPresent(JsonAnySetter.class))) {
      return name -> true;
    }
    List<String> parameterNames =
        CreatorParameters.listCreators(type).flatMap(CreatorParameters::listJsonNames).toList();
    return parameterNames::contains;
  }

  @Override
  protected ValueDeserializer<?> newDelegatingInstance(ValueDeserializer<?> delegate) {
    return new HiddenComponentDeserializer(
        delegate, hiddenNames, prefersCanonical, canonicalReader, isBoundName);
  }

  @Override
  public Object deserialize(JsonParser parser, DeserializationContext context) {
    // After a discriminator, the parser is at the next property or at the end of the object.
    boolean isAtEnd = parser.hasToken(JsonToken.END_OBJECT);
    if (!isAtEnd
        && !parser.hasToken(JsonToken.START_OBJECT)
        && !parser.hasToken(JsonToken.PROPERTY_NAME)) {
      return super.deserialize(parser, context);
    }
    TokenBuffer object = context.bufferForInputBuffering(parser);
    Set<String> presentNames = new HashSet<>();
    object.writeStartObject();
    for (String name =
            parser.isExpectedStartObjectToken() ? parser.nextName() : parser.currentName();
        !isAtEnd && name != null;
        name = parser.nextName()) {
      presentNames.add(name);
      object.writeName(name);
      parser.nextToken();
      TokenBuffers.copyValue(parser, object);
    }
    object.writeEndObject();
    try (JsonParser values = object.asParserOnFirstToken(context)) {
      List<String> discardedNames = hiddenNames.stream().filter(presentNames::contains).toList();
      if ((prefersCanonical || !discardedNames.isEmpty())
          && canonicalReader.hasRequiredComponents(presentNames)
          && presentNames.stream().filter(isBoundName).allMatch(canonicalReader::hasComponent)) {
        return canonicalReader.readRecord(values, context);
      }
      if (discardedNames.isEmpty()) {
        return super.deserialize(values, context);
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
