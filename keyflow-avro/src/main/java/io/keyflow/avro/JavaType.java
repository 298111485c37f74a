package io.keyflow.avro;

import static java.util.Objects.requireNonNull;

import io.keyflow.api.codec.Codecs;
import io.keyflow.api.codec.Schema.Kind;
import io.keyflow.codec.ConvertedField;
import io.keyflow.codec.SealedType;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.RecordComponent;
import java.lang.reflect.Type;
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
    io.keyflow.api.codec.Schema schema, Map<io.keyflow.api.codec.Schema, String> fallbackNames) {
  /** Accepts any value. A codec rejects what does not fit the job's actual type. */
  static final JavaType ANY = new JavaType(io.keyflow.api.codec.Schema.of(Kind.JSON), Map.of());

  JavaType {
    while (schema.kind() == Kind.OPTIONAL) {
      schema = schema.children().getFirst();
    }
  }

  static JavaType of(Class<?> rootType) {
    var type = new JavaType(Codecs.of(rootType).getSchema(), new HashMap<>());
    type.collectFallbackNames(rootType);
    return type;
  }

  Kind getKind() {
    return schema.kind();
  }

  /** Returns whether Avro's bytes stand for UTF-8 text at this position. */
  boolean isText() {
    return getKind() == Kind.STRING || getKind() == Kind.ENUM;
  }

  /** Returns the type of a list's elements or of a map's values. */
  JavaType getElementType() {
    return getKind() == Kind.LIST || getKind() == Kind.MAP
        ? new JavaType(schema.children().getLast(), fallbackNames)
        : ANY;
  }

  String getDiscriminator() {
    return schema.names().getLast();
  }

  /** Returns the type of a record's field, or of a sealed interface's record, by its JSON name. */
  JavaType getMemberType(String name) {
    int index = schema.names().indexOf(name);
    return index >= 0 && index < schema.children().size()
        ? new JavaType(schema.children().get(index), fallbackNames)
        : ANY;
  }

  /** Returns the JSON name of the field, or its Avro name if the type has no such field. */
  String findFieldName(Schema record, Schema.Field field) {
    return findName(field.name(), field.aliases(), name -> record.getField(name) != null);
  }

  String findSymbolName(Schema enumSchema, String symbol) {
    return findName(symbol, Set.of(), enumSchema::hasEnumSymbol);
  }

  String findRecordName(Schema record) {
    return findName(record.getName(), Set.of(record.getFullName()), _ -> false);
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
          ConvertedField converted = ConvertedField.findConverter(component);
          collectFallbackNames(
              converted == null ? component.getGenericType() : converted.wireType().getType());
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
   * @param isAvroName whether another member has exactly this name, which takes precedence
   */
  private String findName(String avroName, Set<String> aliases, Predicate<String> isAvroName) {
    if (schema.names().contains(avroName)) {
      return avroName;
    }
    return Stream.concat(Stream.of(avroName), aliases.stream())
        .map(JavaType::removeSeparators)
        .flatMap(
            candidate ->
                schema.names().stream()
                    .filter(name -> removeSeparators(name).equalsIgnoreCase(candidate)))
        .filter(isAvroName.negate())
        .findFirst()
        .orElse(avroName);
  }

  private static String removeSeparators(String name) {
    return name.replace("_", "").replace("-", "");
  }
}
