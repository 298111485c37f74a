package io.keyflow.api.evolution;

import static java.util.stream.Collectors.joining;

import io.keyflow.api.codec.Schema;
import java.util.ArrayList;
import java.util.List;

/**
 * Applies the renames that a job declares, and finds fields that it may have renamed without
 * declaring it, or moved between nested records. That is indistinguishable from a removal and an
 * addition, which would discard the field's values.
 */
final class RenamedFields {
  private record Field(List<String> names, Schema schema) {}

  private RenamedFields() {}

  /**
   * Returns {@code stored} with the field names of {@code current}. Either schema can declare a
   * rename, so the previous job can take it back.
   */
  static Schema applyRenames(Schema stored, Schema current) {
    if (current.kind() == Schema.Kind.OPTIONAL && stored.kind() != Schema.Kind.OPTIONAL) {
      return applyRenames(stored, current.children().getFirst());
    }
    if (stored.kind() != current.kind() || stored.children().isEmpty()) {
      return stored;
    }
    List<String> names = new ArrayList<>(stored.names());
    List<Schema> children = new ArrayList<>(stored.children());
    for (int index = 0; index < children.size(); index++) {
      int currentIndex = index;
      if (!names.isEmpty()) {
        names.set(index, findCurrentName(names, index, children.get(index), current));
        currentIndex = BinaryForms.getMemberNames(current).indexOf(names.get(index));
      }
      if (currentIndex >= 0) {
        children.set(
            index, applyRenames(children.get(index), current.children().get(currentIndex)));
      }
    }
    return new Schema(stored.kind(), names, children, stored.converterName(), stored.formerNames());
  }

  private static String findCurrentName(
      List<String> storedNames, int storedIndex, Schema storedField, Schema current) {
    String storedName = storedNames.get(storedIndex);
    if (!current.names().contains(storedName)) {
      for (int index = 0; index < current.children().size(); index++) {
        String name = current.names().get(index);
        if (!storedNames.contains(name)
            && (current.children().get(index).formerNames().contains(storedName)
                || storedField.formerNames().contains(name))) {
          return name;
        }
      }
    }
    return storedName;
  }

  /**
   * Throws unless each field of {@code current} gets the stored field that it names as its former
   * one. Stored conversions depend on the choices of {@link #applyRenames}, so those cannot change.
   */
  static void checkRenamesApplied(String path, Schema stored, Schema current) {
    if (current.kind() == Schema.Kind.OPTIONAL && stored.kind() != Schema.Kind.OPTIONAL) {
      checkRenamesApplied(path, stored, current.children().getFirst());
      return;
    }
    if (stored.kind() != current.kind()) {
      return;
    }
    List<String> newNames = applyRenames(stored, current).names();
    for (int index = 0; index < current.children().size(); index++) {
      Schema field = current.children().get(index);
      if (current.names().isEmpty()) {
        checkRenamesApplied(path, stored.children().get(index), field);
        continue;
      }
      String name = current.names().get(index);
      for (String formerName : field.formerNames()) {
        int formerIndex = stored.names().indexOf(formerName);
        if (formerIndex >= 0 && !newNames.get(formerIndex).equals(name)) {
          throw new IncompatibleSchemaException(
              path + "." + name,
              newNames.contains(name)
                  ? "@RenamedFrom(\"%s\") is ambiguous, because the stored field '%s' also has values for it. Remove that field in one upgrade, and rename in the next."
                      .formatted(formerName, stored.names().get(newNames.indexOf(name)))
                  : "@RenamedFrom(\"%s\") is ambiguous, because field '%s' has an earlier name of that field. Rename in one upgrade, and add that field in the next."
                      .formatted(formerName, newNames.get(formerIndex)));
        }
      }
      int storedIndex = newNames.indexOf(name);
      if (storedIndex >= 0 && storedIndex < stored.children().size()) {
        checkRenamesApplied(path + "." + name, stored.children().get(storedIndex), field);
      }
    }
  }

  /** Returns whether fields are added, each optional and of another kind than all removed ones. */
  static boolean addsOnlyUnrelatedOptionalFields(Schema stored, Schema current) {
    List<Schema.Kind> removedKinds =
        listMissingFields(List.of(), stored, current).stream()
            .map(field -> getWidestKind(field.schema()))
            .toList();
    List<Field> addedFields = listMissingFields(List.of(), current, stored);
    return !addedFields.isEmpty()
        && addedFields.stream()
            .map(Field::schema)
            .allMatch(
                added ->
                    added.kind() == Schema.Kind.OPTIONAL
                        && !removedKinds.contains(getWidestKind(added)));
  }

  private static Schema.Kind getWidestKind(Schema schema) {
    return switch (schema.kind()) {
      case OPTIONAL -> getWidestKind(schema.children().getFirst());
      case INT -> Schema.Kind.LONG;
      case FLOAT -> Schema.Kind.DOUBLE;
      default -> schema.kind();
    };
  }

  /** Throws if {@code stored} and {@code current} each have a field that the other lacks. */
  static void checkNotRenamed(String path, Schema stored, Schema current) {
    List<Field> removedFields = listMissingFields(List.of(), stored, current);
    List<Field> addedFields = listMissingFields(List.of(), current, stored);
    if (!removedFields.isEmpty() && !addedFields.isEmpty()) {
      List<String> removedNames = removedFields.getFirst().names();
      throw new IncompatibleSchemaException(
          path + "." + String.join(".", removedNames),
          "removing %s while adding %s suggests a rename. To keep a field's values, keep its record and its type, and annotate it with its stored name, as in @RenamedFrom(\"%s\"). To discard them, remove and add fields in separate upgrades. A held or rejected event needs the removed fields, which may be @Nullable, until it is resolved."
              .formatted(
                  formatFields(removedFields), formatFields(addedFields), removedNames.getLast()));
    }
  }

  static boolean hasRemovedField(Schema stored, Schema current) {
    return !listMissingFields(List.of(), stored, current).isEmpty();
  }

  private static String formatFields(List<Field> fields) {
    return fields.stream()
        .map(field -> "'" + String.join(".", field.names()) + "'")
        .collect(joining(", "));
  }

  /** Lists the fields at every level that {@code other} lacks, by the names that lead to them. */
  private static List<Field> listMissingFields(List<String> names, Schema schema, Schema other) {
    if (schema.kind() == Schema.Kind.OPTIONAL) {
      return listMissingFields(names, schema.children().getFirst(), other);
    }
    if (other.kind() == Schema.Kind.OPTIONAL) {
      return listMissingFields(names, schema, other.children().getFirst());
    }
    List<Field> fields = new ArrayList<>();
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
        fields.add(new Field(childNames, schema.children().get(index)));
      }
    }
    return fields;
  }
}
