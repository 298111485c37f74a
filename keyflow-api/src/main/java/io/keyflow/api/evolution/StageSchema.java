package io.keyflow.api.evolution;

import io.keyflow.api.graph.StageNode;
import java.util.List;
import java.util.stream.IntStream;

/**
 * The states of one stage.
 *
 * @param states by slot. A state keeps its slot in all later jobs, also after it was dropped
 * @param generation tells the stage from a dropped one that had the same name
 */
public record StageSchema(String name, List<StateSchema> states, int generation) {
  /** The most slots of a stage. */
  public static final int MAX_SLOT_COUNT = 2_000;

  public StageSchema {
    states = List.copyOf(states);
  }

  /** Creates the schema of a stage of the first job. */
  public StageSchema(String name, List<StateSchema> states) {
    this(name, states, 0);
  }

  /** Returns the schema that {@code stage} has without an earlier job. */
  public static StageSchema of(StageNode<?> stage) {
    return new StageSchema(stage.name(), stage.states().stream().map(StateSchema::of).toList());
  }

  /** Returns the slot of the state that is not dropped and has {@code stateName}, or -1. */
  public int findSlot(String stateName) {
    return IntStream.range(0, states.size())
        .filter(slot -> !states.get(slot).isDropped() && states.get(slot).name().equals(stateName))
        .findFirst()
        .orElse(-1);
  }

  StageSchema withoutHistory(int newGeneration) {
    return new StageSchema(
        name,
        states.stream()
            .filter(state -> !state.isDropped())
            .map(StateSchema::withoutHistory)
            .toList(),
        newGeneration);
  }

  /** Returns whether this is the stage of {@code other}, in the same job or another. */
  public boolean isSameStage(StageSchema other) {
    return name.equals(other.name) && generation == other.generation;
  }

  /** Returns whether state that was written with {@code earlier} is valid with this schema. */
  public boolean continues(StageSchema earlier) {
    return isSameStage(earlier)
        && states.size() >= earlier.states.size()
        && IntStream.range(0, earlier.states.size())
            .allMatch(slot -> states.get(slot).continues(earlier.states.get(slot)));
  }
}
