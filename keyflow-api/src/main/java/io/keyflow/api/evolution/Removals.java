package io.keyflow.api.evolution;

import java.util.Set;

/**
 * The stages and states whose contents an operator agrees to discard.
 *
 * @param statePaths each is a stage's name, a slash and a state's name
 */
public record Removals(Set<String> stageNames, Set<String> statePaths) {
  public static final Removals NONE = new Removals(Set.of(), Set.of());

  public Removals {
    stageNames = Set.copyOf(stageNames);
    statePaths = Set.copyOf(statePaths);
  }
}
