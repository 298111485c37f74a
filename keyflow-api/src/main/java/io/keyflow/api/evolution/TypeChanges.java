package io.keyflow.api.evolution;

import io.keyflow.api.codec.Schema;
import io.keyflow.api.evolution.JobComparison.Change;
import io.keyflow.api.evolution.JobComparison.Kind;
import java.util.ArrayList;
import java.util.List;

/** Describes how a type has changed, field by field. The change must be convertible. */
final class TypeChanges {
  private final List<Change> changes = new ArrayList<>();

  private TypeChanges() {}

  static List<Change> listChanges(String path, Schema stored, Schema current) {
    var collector = new TypeChanges();
    collector.compareTypes(path, stored, current);
    return collector.changes;
  }

  private void compareTypes(String path, Schema stored, Schema current) {
    if (current.kind() == Schema.Kind.OPTIONAL && stored.kind() != Schema.Kind.OPTIONAL) {
      addConversion(path, "becomes optional.");
      compareTypes(path, stored, current.children().getFirst());
      return;
    }
    switch (stored.kind()) {
      case RECORD, UNION, ENUM -> compareMembers(path, stored, current);
      case OPTIONAL, LIST, MAP -> {
        for (int index = 0; index < stored.children().size(); index++) {
          compareTypes(path, stored.children().get(index), current.children().get(index));
        }
      }
      default -> {
        if (!stored.equals(current)) {
          addConversion(path, "%s becomes %s.".formatted(stored, current));
        }
      }
    }
  }

  private void compareMembers(String path, Schema stored, Schema current) {
    List<String> names = BinaryForms.getMemberNames(RenamedFields.applyRenames(stored, current));
    List<String> currentNames = BinaryForms.getMemberNames(current);
    for (int index = 0; index < stored.children().size(); index++) {
      String memberPath = path + "." + names.get(index);
      int currentIndex = currentNames.indexOf(names.get(index));
      if (currentIndex < 0) {
        changes.add(new Change(Kind.DROPPED, memberPath, "the field's values are discarded."));
        continue;
      }
      if (!names.get(index).equals(stored.names().get(index))) {
        addConversion(memberPath, "is renamed from '%s'.".formatted(stored.names().get(index)));
      }
      compareTypes(memberPath, stored.children().get(index), current.children().get(currentIndex));
    }
    String addition =
        stored.kind() == Schema.Kind.RECORD
            ? "is added, and empty or zero in stored values."
            : "is added.";
    currentNames.stream()
        .filter(name -> !names.contains(name))
        .forEach(name -> addConversion(path + "." + name, addition));
    if (!names.stream()
        .filter(currentNames::contains)
        .toList()
        .equals(currentNames.stream().filter(names::contains).toList())) {
      addConversion(path, "its members are reordered.");
    }
  }

  private void addConversion(String path, String description) {
    changes.add(new Change(Kind.CONVERTED, path, description));
  }
}
