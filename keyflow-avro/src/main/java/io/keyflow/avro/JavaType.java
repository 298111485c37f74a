package io.keyflow.avro;

import io.keyflow.api.codec.Schema.Kind;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.apache.avro.Schema;

/** The job's type at one position in an Avro schema. Optional types stand for their content. */
record JavaType(io.keyflow.api.codec.Schema schema) {
  /** Accepts any value. A codec rejects what does not fit the job's actual type. */
  static final JavaType ANY = new JavaType(io.keyflow.api.codec.Schema.of(Kind.JSON));

  JavaType {
    while (schema.kind() == Kind.OPTIONAL) {
      schema = schema.children().getFirst();
    }
  }

  Kind getKind() {
    return schema.kind();
  }

  /** Returns the type of a list's elements or of a map's values. */
  JavaType getElementType() {
    return getKind() == Kind.LIST || getKind() == Kind.MAP
        ? new JavaType(schema.children().getLast())
        : ANY;
  }

  String getDiscriminator() {
    return schema.names().getLast();
  }

  /** Returns the type of a record's field, or of a sealed interface's record, by its JSON name. */
  JavaType getMemberType(String name) {
    int index = schema.names().indexOf(name);
    return index >= 0 && index < schema.children().size()
        ? new JavaType(schema.children().get(index))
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
