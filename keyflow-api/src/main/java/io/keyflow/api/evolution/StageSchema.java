package io.keyflow.api.evolution;

import io.keyflow.api.graph.StageNode;
import java.util.List;

/** The states of one stage, by state index. */
public record StageSchema(String name, List<StateSchema> states) {
  public StageSchema {
    states = List.copyOf(states);
  }

  public static StageSchema of(StageNode<?> stage) {
    return new StageSchema(stage.name(), stage.states().stream().map(StateSchema::of).toList());
  }
}
