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
    List<List<String>> removedFields = listMissingFields(List.of(), stored, current);
    List<List<String>> addedFields = listMissingFields(List.of(), current, stored);
    if (!removedFields.isEmpty() && !addedFields.isEmpty()) {
      List<String> removedNames = removedFields.getFirst();
      throw new IncompatibleSchemaException(
          path + "." + String.join(".", removedNames),
          "removing %s while adding %s suggests a rename. To keep a field's values, keep its record and its type, and annotate it with its stored name, as in @JsonName(\"%s\"). To discard them, remove and add fields in separate upgrades. A held or rejected event needs the removed fields, which may be @Nullable, until it is resolved."
              .formatted(
                  formatFields(removedFields), formatFields(addedFields), removedNames.getLast()));
    }
  }

  private static String formatFields(List<List<String>> fields) {
    return fields.stream().map(names -> "'" + String.join(".", names) + "'").collect(joining(", "));
  }

  /** Lists the fields at every level that {@code other} lacks, by the names that lead to them. */
  private static List<List<String>> listMissingFields(
      List<String> names, Schema schema, Schema other) {
    if (schema.kind() == Schema.Kind.OPTIONAL) {
      return listMissingFields(names, schema.children().getFirst(), other);
    }
    if (other.kind() == Schema.Kind.OPTIONAL) {
      return listMissingFields(names, schema, other.children().getFirst());
    }
    List<List<String>> fields = new ArrayList<>();
    if (schema.kind() != other.kind()) {
      return fields;
    }
    for (int index = 0; index < schema.children().size(); index++) {
      List<String> childNames = new ArrayList<>(names);
      int otherIndex = index;
      if (schema.kind() == Schema.Kind.RECORD || schema.kind() == Schema.Kind.UNION) {
        childNames.add(schema.names().get(index));
        otherIndex =
            other.names().subList(0, other.children().size()).indexOf(childNames.getLast());
      }
      if (otherIndex >= 0) {
        fields.addAll(
            listMissingFields(
                childNames, schema.children().get(index), other.children().get(otherIndex)));
      } else if (schema.kind() == Schema.Kind.RECORD) {
        fields.add(childNames);
      }
    }
    return fields;
  }
}
