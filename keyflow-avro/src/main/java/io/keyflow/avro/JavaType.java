package io.keyflow.avro;

import static java.util.Objects.requireNonNull;

import io.keyflow.api.codec.Codecs;
import io.keyflow.api.codec.Schema.Kind;
import io.keyflow.codec.SealedType;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.RecordComponent;
import java.lang.reflect.Type;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.apache.avro.Schema;

/**
 * The job's type at one position in an Avro schema. Optional types stand for their content.
 *
 * @param fallbackNames the fallback record of each sealed interface within the root type
 */
record JavaType(
    io.keyflow.api.codec.Schema schema,
    Map<io.keyflow.api.codec.Schema, String> fallbackNames,
    TypeNames typeNames) {
  /** Accepts any value. A codec rejects what does not fit the job's actual type. */
  static final JavaType ANY =
      new JavaType(io.keyflow.api.codec.Schema.of(Kind.JSON), Map.of(), TypeNames.EMPTY);

  /** The type of a field that the job does not read, and of everything within that field. */
  static final JavaType UNREAD =
      new JavaType(io.keyflow.api.codec.Schema.of(Kind.OPAQUE), Map.of(), TypeNames.EMPTY);

  private static final int NO_MATCH = Integer.MAX_VALUE;

  JavaType {
    while (schema.kind() == Kind.OPTIONAL) {
      schema = schema.children().getFirst();
    }
  }

  static JavaType of(Class<?> rootType) {
    var type =
        new JavaType(
            Codecs.of(rootType).getSchema(), new HashMap<>(), TypeNames.of(rootType, Map.of()));
    type.collectFallbackNames(rootType);
    return type;
  }

  Kind getKind() {
    return schema.kind();
  }

  boolean isUnread() {
    return equals(UNREAD);
  }

  /** Returns whether Avro's bytes stand for UTF-8 text at this position. */
  boolean isText() {
    return getKind() == Kind.STRING || getKind() == Kind.ENUM;
  }

  /** Returns the type of a list's elements or of a map's values. */
  JavaType getElementType() {
    return getKind() == Kind.LIST || getKind() == Kind.MAP
        ? new JavaType(schema.children().getLast(), fallbackNames, typeNames.getLastChild())
        : isUnread() ? UNREAD : ANY;
  }

  String getDiscriminator() {
    return schema.names().getLast();
  }

  /** Returns the type of a record's field, or of a sealed interface's record, by its JSON name. */
  JavaType getMemberType(String name) {
    int index = schema.names().indexOf(name);
    return index >= 0 && index < schema.children().size()
        ? new JavaType(schema.children().get(index), fallbackNames, typeNames.getChild(index))
        : isUnread() ? UNREAD : ANY;
  }

  /** Returns the JSON name of the field, or its Avro name if the type has no such field. */
  String findFieldName(Schema record, Schema.Field field) {
    return findName(
        field.name(),
        field.aliases(),
        name ->
            record.getFields().stream()
                .anyMatch(other -> rankMatch(other, name) < rankMatch(field, name)));
  }

  String findSymbolName(Schema enumSchema, String symbol) {
    return findName(symbol, Set.of(), enumSchema::hasEnumSymbol);
  }

  String findRecordName(Schema record) {
    String fullName = findName(record.getFullName(), Set.of(), _ -> false);
    return schema.names().contains(fullName)
        ? fullName
        : findName(record.getName(), Set.of(), _ -> false);
  }

  /** Returns whether another record or enum of {@code union} is closer to this class's name. */
  boolean hasCloserBranch(Schema union, Schema branch) {
    return (getKind() == Kind.RECORD || getKind() == Kind.ENUM)
        && union.getTypes().stream()
            .anyMatch(
                other ->
                    other.getType() == branch.getType()
                        && rankTypeName(other) < rankTypeName(branch));
  }

  private int rankTypeName(Schema branch) {
    return hasTypeName(branch.getFullName()) ? 0 : hasTypeName(branch.getName()) ? 1 : NO_MATCH;
  }

  private boolean hasTypeName(String avroName) {
    return typeNames.names().stream().anyMatch(name -> rankMatch(avroName, name) != NO_MATCH);
  }

  /** Like {@link #findRecordName}, but an unknown record has the name of the fallback. */
  String findRecordNameOrFallback(Schema record) {
    String name = findRecordName(record);
    return schema.names().subList(0, schema.children().size()).contains(name)
        ? name
        : fallbackNames.getOrDefault(schema, name);
  }

  /** It terminates because a type that has a codec is not recursive. */
  private void collectFallbackNames(Type type) {
    switch (type) {
      case ParameterizedType generic -> {
        collectFallbackNames(generic.getRawType());
        Stream.of(generic.getActualTypeArguments()).forEach(this::collectFallbackNames);
      }
      case Class<?> record when record.isRecord() -> {
        for (RecordComponent component : requireNonNull(record.getRecordComponents())) {
          collectFallbackNames(TypeNames.getWireType(component));
        }
      }
      case Class<?> union when SealedType.isSupported(union) -> {
        SealedType sealed = SealedType.of(union);
        if (sealed.fallbackIndex() >= 0) {
          fallbackNames.put(
              Codecs.of(union).getSchema(), sealed.names().get(sealed.fallbackIndex()));
        }
        sealed.variants().forEach(this::collectFallbackNames);
      }
      default -> {}
    }
  }

  /**
   * Names match regardless of case and separators, so that {@code parcelId} is {@code parcel_id}.
   *
   * @param isAvroName whether another member matches this name more closely, and so takes
   *     precedence
   */
  private String findName(String avroName, Set<String> aliases, Predicate<String> isAvroName) {
    if (schema.names().contains(avroName)) {
      return avroName;
    }
    return Stream.concat(Stream.of(avroName), aliases.stream())
        .flatMap(
            candidate ->
                schema.names().stream()
                    .filter(name -> rankMatch(candidate, name) != NO_MATCH)
                    .sorted(Comparator.comparingInt(name -> rankMatch(candidate, name))))
        .filter(isAvroName.negate())
        .findFirst()
        .orElse(avroName);
  }

  /** Ranks an exact name first, then a similar name, an exact alias and anything else. */
  private static int rankMatch(Schema.Field field, String name) {
    return Math.min(rankMatch(field.name(), name), field.aliases().contains(name) ? 2 : NO_MATCH);
  }

  /** A lower rank is a closer match: {@code Id} is closer to {@code id} than {@code _id} is. */
  private static int rankMatch(String avroName, String name) {
    if (!removeSeparators(avroName).equalsIgnoreCase(removeSeparators(name))) {
      return NO_MATCH;
    }
    boolean hasSameAffixes =
        avroName.startsWith("_") == name.startsWith("_")
            && avroName.endsWith("_") == name.endsWith("_");
    return avroName.equals(name) ? 0 : hasSameAffixes ? 1 : 3;
  }

  private static String removeSeparators(String name) {
    return name.replace("_", "").replace("-", "");
  }
}
