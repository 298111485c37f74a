package io.keyflow.api.evolution;

import io.keyflow.api.codec.Schema;
import io.keyflow.api.evolution.JobComparison.Change;
import io.keyflow.api.evolution.JobComparison.Kind;
import io.keyflow.api.evolution.StateSchema.Conversion;
import io.keyflow.api.graph.IndexNode;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Appends a job to a stored schema's history, and collects the changes.
 *
 * <p>Invariant (J3): without a refusal, each retained stage {@linkplain StageSchema#continues
 * continues} the stored one, so no stored byte has to change.
 */
final class SchemaEvolution {
  private final Removals removals;
  private final Set<String> stagesWithHeldEvents;
  private final List<Change> changes = new ArrayList<>();
  private List<String> replacedIndexes = List.of();

  SchemaEvolution(Removals removals, Set<String> stagesWithHeldEvents) {
    this.removals = removals;
    this.stagesWithHeldEvents = stagesWithHeldEvents;
  }

  List<Change> getChanges() {
    return changes;
  }

  JobSchema evolveJob(JobSchema stored, JobSchema declared) {
    replacedIndexes = listReplacedIndexes(stored, declared);
    int generation = stored.generation();
    List<StageSchema> stages = new ArrayList<>();
    for (StageSchema stage : declared.stages()) {
      Optional<StageSchema> storedStage = stored.findStage(stage.name());
      if (storedStage.isPresent() && !replacedIndexes.contains(stage.name())) {
        stages.add(evolveStage(storedStage.get(), stage));
      } else {
        generation = stored.generation() + 1;
        stages.add(stage.withoutHistory(generation));
        changes.add(
            new Change(
                Kind.ADDED,
                stage.name(),
                IndexNode.isGeneratedName(stage.name())
                    ? "the index refuses reads until it is filled from the state."
                    : "the stage starts empty."));
      }
    }
    stored.stages().stream()
        .filter(stage -> declared.findStage(stage.name()).isEmpty())
        .forEach(stage -> changes.add(judgeStageRemoval(stage.name())));
    return new JobSchema(stages, generation);
  }

  /** An index whose types have changed is derived again, so that every change is possible. */
  private static List<String> listReplacedIndexes(JobSchema stored, JobSchema declared) {
    return declared.stages().stream()
        .filter(stage -> IndexNode.isGeneratedName(stage.name()))
        .filter(
            stage ->
                stored
                    .findStage(stage.name())
                    .filter(
                        old -> !old.states().getFirst().hasPresentForm(stage.states().getFirst()))
                    .isPresent())
        .map(StageSchema::name)
        .toList();
  }

  private boolean isStateOfReplacedIndex(String stageName, String stateName) {
    return IndexNode.isGeneratedName(stateName)
        && replacedIndexes.contains(IndexNode.getStageNameOfState(stageName, stateName));
  }

  private Change judgeStageRemoval(String name) {
    if (IndexNode.isGeneratedName(name)) {
      return new Change(Kind.DROPPED, name, "the index is discarded.");
    }
    if (stagesWithHeldEvents.contains(name)) {
      return new Change(
          Kind.REFUSED,
          name,
          "the job lacks this stage, which has held events. Resolve them first, or store them with `keyflow rejected set-aside`.");
    }
    if (!removals.stageNames().contains(name)) {
      return new Change(
          Kind.REFUSED,
          name,
          "the job lacks this stage, so its state would be lost. Keep the stage's name, or confirm with --drop-stage %s."
              .formatted(name));
    }
    return new Change(Kind.DROPPED, name, "the stage's state and timers are discarded.");
  }

  private StageSchema evolveStage(StageSchema stored, StageSchema declared) {
    if (removals.stageNames().contains(stored.name())) {
      refuseRemovalOfDeclared(stored.name(), "--drop-stage");
    }
    List<StateSchema> states = new ArrayList<>();
    for (StateSchema state : stored.states()) {
      String path = stored.name() + "/" + state.name();
      int declaredSlot = declared.findSlot(state.name());
      if (state.isDropped()) {
        states.add(state);
      } else if (IndexNode.isGeneratedName(state.name())
          && (declaredSlot < 0 || isStateOfReplacedIndex(stored.name(), state.name()))) {
        states.add(state.toDropped());
      } else if (declaredSlot < 0) {
        states.add(state.toDropped());
        changes.add(judgeStateRemoval(path));
      } else {
        states.add(evolveState(path, state, declared.states().get(declaredSlot)));
      }
    }
    for (StateSchema state : declared.states()) {
      if (state.isDropped()
          || (stored.findSlot(state.name()) >= 0
              && !isStateOfReplacedIndex(stored.name(), state.name()))) {
        continue;
      }
      states.add(state.withoutHistory());
      if (!IndexNode.isGeneratedName(state.name())) {
        changes.add(
            new Change(Kind.ADDED, stored.name() + "/" + state.name(), "the state starts empty."));
      }
    }
    if (states.size() > StageSchema.MAX_SLOT_COUNT) {
      changes.add(
          new Change(
              Kind.REFUSED,
              stored.name(),
              "the stage would have had %d states, including dropped ones; the limit is %d."
                  .formatted(states.size(), StageSchema.MAX_SLOT_COUNT)));
    }
    return new StageSchema(stored.name(), states, stored.generation());
  }

  private Change judgeStateRemoval(String path) {
    return removals.statePaths().contains(path)
        ? new Change(Kind.DROPPED, path, "the state is discarded.")
        : new Change(
            Kind.REFUSED,
            path,
            "the stage lacks this state, so it would be lost. Keep declaring it, or confirm with --drop-state %s."
                .formatted(path));
  }

  private void refuseRemovalOfDeclared(String path, String option) {
    changes.add(
        new Change(
            Kind.REFUSED,
            path,
            "%s names it, but the job still declares it. Omit the option, or use a new name to start empty."
                .formatted(option)));
  }

  private StateSchema evolveState(String path, StateSchema stored, StateSchema declared) {
    if (removals.statePaths().contains(path)) {
      refuseRemovalOfDeclared(path, "--drop-state");
    }
    try {
      checkStructure(path, stored, declared);
      List<Conversion> keyConversions = List.of();
      if (stored.keySchema() != null && declared.keySchema() != null) {
        if (stored.kind() == StateSchema.Kind.SORTED_MAP) {
          checkSortedKeys(path, stored.keySchema(), declared.keySchema());
        }
        checkMapKeys(path, stored.keySchema(), declared.keySchema());
        keyConversions =
            appendConversion(
                path + "[key]", stored.keyConversions(), stored.keySchema(), declared.keySchema());
      }
      return new StateSchema(
          stored.name(),
          stored.kind(),
          declared.keySchema(),
          declared.valueSchema(),
          declared.maxLength(),
          keyConversions,
          convertValues(path, stored, declared),
          false);
    } catch (IncompatibleSchemaException e) {
      changes.add(e.toChange());
      return stored;
    }
  }

  /** A change that is refused as a whole can be possible in the steps that jobs have taken. */
  private List<Conversion> convertValues(String path, StateSchema stored, StateSchema declared) {
    List<Schema> steps = new ArrayList<>();
    declared.valueConversions().forEach(step -> steps.addAll(List.of(step.from(), step.to())));
    steps.add(declared.valueSchema());
    Schema schema = stored.valueSchema();
    List<Conversion> conversions = stored.valueConversions();
    for (Schema step : steps.subList(findFirstStep(schema, steps), steps.size())) {
      conversions = appendConversion(path, conversions, schema, step);
      schema = step;
    }
    return conversions;
  }

  private static int findFirstStep(Schema stored, List<Schema> steps) {
    int lastIndex = steps.size() - 1;
    if (!ConverterCompiler.isConvertible(stored, steps.getLast())) {
      for (int index = lastIndex; index >= 0; index--) {
        if (BinaryForms.keepsBytes(stored, steps.get(index))) {
          return index;
        }
      }
    }
    return lastIndex;
  }

  private List<Conversion> appendConversion(
      String path, List<Conversion> conversions, Schema stored, Schema declared) {
    var _ = ValueConverter.create(path, stored, declared);
    changes.addAll(TypeChanges.listChanges(path, stored, declared));
    return BinaryForms.keepsBytes(stored, declared)
        ? conversions
        : Stream.concat(conversions.stream(), Stream.of(new Conversion(stored, declared))).toList();
  }

  private void checkStructure(String path, StateSchema stored, StateSchema declared) {
    if (stored.kind() != declared.kind()) {
      throw new IncompatibleSchemaException(
          path,
          "%s state became %s state. Declare a new state instead."
              .formatted(stored.kind(), declared.kind()));
    }
    if (declared.maxLength() < stored.maxLength()) {
      throw new IncompatibleSchemaException(
          path,
          "maxLength is %d, so elements would be lost. Set it to at least %d."
              .formatted(declared.maxLength(), stored.maxLength()));
    }
    if (declared.maxLength() > stored.maxLength()) {
      changes.add(
          new Change(
              Kind.CONVERTED,
              path,
              "maxLength %d becomes %d.".formatted(stored.maxLength(), declared.maxLength())));
    }
  }

  private static void checkSortedKeys(String path, Schema stored, Schema declared) {
    if (!SortKeyFormat.keepsStoredKeys(stored, declared)) {
      throw new IncompatibleSchemaException(
          path,
          "the key type %s of the sorted map became %s, which can change the order. Keep the key type, or declare a new state."
              .formatted(stored, declared));
    }
  }

  private static void checkMapKeys(String path, Schema stored, Schema declared) {
    if (!ConverterCompiler.isLossless(RenamedFields.applyRenames(stored, declared), declared)) {
      throw new IncompatibleSchemaException(
          path,
          "the map key type %s became %s, which cannot keep all keys distinct. Keep the key type."
              .formatted(stored, declared));
    }
  }
}
