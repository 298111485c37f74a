package io.keyflow.api.evolution;

import io.keyflow.api.codec.Schema;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * How to restore one stage.
 *
 * @param isIdentity whether the stored bytes and state indexes are valid as they are
 * @param states by stored state index
 */
public record StageMigration(boolean isIdentity, List<StateMigration> states) {
  /**
   * How to restore one state. Map keys stay distinct, and a list's maximum length never decreases.
   *
   * @param valueConverter converts the value, each list element or each map value
   */
  public record StateMigration(
      int currentStateIndex, ValueConverter valueConverter, @Nullable ValueConverter keyConverter) {
    /** Creates the migration of a state whose map keys, if it has any, stay as they are. */
    public StateMigration(int currentStateIndex, ValueConverter valueConverter) {
      this(currentStateIndex, valueConverter, null);
    }
  }

  public StageMigration {
    states = List.copyOf(states);
  }

  /**
   * Matches states by name.
   *
   * @throws IncompatibleSchemaException if a stored state is missing or cannot be converted
   */
  public static StageMigration plan(StageSchema stored, StageSchema current) {
    List<String> currentNames = current.states().stream().map(StateSchema::name).toList();
    List<StateMigration> states = new ArrayList<>();
    for (StateSchema storedState : stored.states()) {
      String path = stored.name() + "/" + storedState.name();
      int currentIndex = currentNames.indexOf(storedState.name());
      if (currentIndex < 0) {
        throw new IncompatibleSchemaException(
            path,
            "the stage declares only %s, so this state would be lost. Keep declaring it."
                .formatted(currentNames));
      }
      StateSchema currentState = current.states().get(currentIndex);
      checkStructure(path, storedState, currentState);
      states.add(
          new StateMigration(
              currentIndex,
              ValueConverter.create(path, storedState.valueSchema(), currentState.valueSchema()),
              planKeys(path, storedState.keySchema(), currentState.keySchema())));
    }
    return new StageMigration(stored.equals(current), states);
  }

  private static void checkStructure(String path, StateSchema stored, StateSchema current) {
    if (stored.kind() != current.kind()) {
      throw new IncompatibleSchemaException(
          path,
          "%s state became %s state. Declare a new state instead."
              .formatted(stored.kind(), current.kind()));
    }

    if (current.maxLength() < stored.maxLength()) {
      throw new IncompatibleSchemaException(
          path,
          "maxLength is %d, so elements would be lost. Set it to at least %d."
              .formatted(current.maxLength(), stored.maxLength()));
    }
  }

  private static @Nullable ValueConverter planKeys(
      String path, @Nullable Schema stored, @Nullable Schema current) {
    if (stored == null || current == null) {
      return null;
    }
    if (stored.equals(current)) {
      ConverterCompiler.checkConverterNames(path, stored, current);
      return null;
    }
    if (!ConverterCompiler.isLossless(stored, current)) {
      throw new IncompatibleSchemaException(
          path,
          "the map key type %s became %s, which cannot keep all keys distinct. Keep the key type."
              .formatted(stored, current));
    }
    return ValueConverter.create(path, stored, current);
  }
}
