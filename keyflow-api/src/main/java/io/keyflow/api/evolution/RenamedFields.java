package io.keyflow.api.evolution;

import static java.util.stream.Collectors.joining;

import io.keyflow.api.codec.Schema;
import java.util.ArrayList;
import java.util.List;

/**
 * Finds fields that an upgrade may have renamed, or moved between nested records. That is
 * indistinguishable from a removal and an addition, which would discard the field's values.
 */
final class RenamedFields {
  private RenamedFields() {}

  /** Throws if {@code stored} and {@code current} each have a field that the other lacks. */
  static void checkNotRenamed(String path, Schema stored, Schema current) {
    List<List<String>> removedFields = listFields(stored);
    List<List<String>> addedFields = listFields(current);
    removedFields.removeIf(addedFields::remove);
    if (!removedFields.isEmpty() && !addedFields.isEmpty()) {
      List<String> removedNames = removedFields.getFirst();
      throw new IncompatibleSchemaException(
          path + "." + String.join(".", removedNames),
          "removing %s while adding %s suggests a rename. To keep a field's values, keep its record and its type, and annotate it with its stored name, as in @JsonName(\"%s\"). To discard them, remove and add fields in separate upgrades."
              .formatted(
                  formatFields(removedFields), formatFields(addedFields), removedNames.getLast()));
    }
  }

  private static String formatFields(List<List<String>> fields) {
    return fields.stream().map(names -> "'" + String.join(".", names) + "'").collect(joining(", "));
  }

  /** Returns the fields of nested records that are not records, by the names that lead to them. */
  private static List<List<String>> listFields(Schema schema) {
    List<List<String>> fields = new ArrayList<>();
    collectFields(List.of(), schema, fields);
    return fields;
  }

  private static void collectFields(List<String> names, Schema schema, List<List<String>> fields) {
    switch (schema.kind()) {
      case OPTIONAL -> collectFields(names, schema.children().getFirst(), fields);
      case RECORD -> {
        for (int index = 0; index < schema.names().size(); index++) {
          List<String> fieldNames = new ArrayList<>(names);
          fieldNames.add(schema.names().get(index));
          collectFields(fieldNames, schema.children().get(index), fields);
        }
      }
      default -> fields.add(names);
    }
  }
}
