package io.keyflow.api.evolution;

import io.keyflow.api.codec.Schema;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * Finds fields that an upgrade may have renamed, or moved between nested records. That is
 * indistinguishable from a removal and an addition, which would discard the field's values.
 */
final class RenamedFields {
  private RenamedFields() {}

  /** Throws if a field that only {@code stored} has fits a field that only {@code current} has. */
  static void checkNotRenamed(String path, Schema stored, Schema current) {
    Map<List<String>, Schema> removedFields = listFields(stored);
    Map<List<String>, Schema> addedFields = listFields(current);
    removedFields.keySet().removeIf(names -> addedFields.remove(names) != null);
    removedFields.forEach(
        (removedNames, removedType) ->
            addedFields.forEach(
                (addedNames, addedType) -> {
                  if (areSimilar(removedType, addedType)) {
                    throw new IncompatibleSchemaException(
                        path + "." + String.join(".", removedNames),
                        "the added field '%s' has a similar type, which suggests a rename. To keep the values, keep the field in its record and annotate it with @JsonName(\"%s\"). To discard them, add the new field in a later upgrade."
                            .formatted(String.join(".", addedNames), removedNames.getLast()));
                  }
                }));
  }

  /** The names within a type can have been changed together with that of its field. */
  private static boolean areSimilar(Schema left, Schema right) {
    if (left.kind() == Schema.Kind.OPTIONAL) {
      return areSimilar(left.children().getFirst(), right);
    }
    if (right.kind() == Schema.Kind.OPTIONAL) {
      return areSimilar(left, right.children().getFirst());
    }
    if (left.kind() != right.kind()) {
      return ConverterCompiler.isConvertible(left, right)
          || ConverterCompiler.isConvertible(right, left);
    }
    return switch (left.kind()) {
      case LIST, MAP -> areSimilar(left.children().getLast(), right.children().getLast());
      default -> true;
    };
  }

  /** Returns the fields of nested records that are not records, by the names that lead to them. */
  private static Map<List<String>, Schema> listFields(Schema schema) {
    Map<List<String>, Schema> fields = new LinkedHashMap<>();
    collectFields(List.of(), schema, fields);
    return fields;
  }

  private static void collectFields(
      List<String> names, Schema schema, Map<List<String>, Schema> fields) {
    switch (schema.kind()) {
      case OPTIONAL -> collectFields(names, schema.children().getFirst(), fields);
      case RECORD -> {
        for (int index = 0; index < schema.names().size(); index++) {
          List<String> fieldNames = new ArrayList<>(names);
          fieldNames.add(schema.names().get(index));
          collectFields(fieldNames, schema.children().get(index), fields);
        }
      }
      default -> fields.put(names, new Schema(schema.kind(), schema.names(), schema.children()));
    }
  }
}
