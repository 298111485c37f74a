package io.keyflow.tests.simulation.cluster;

import static io.keyflow.protocol.CoordinatorConfigurations.getMajorityCount;

import java.util.List;
import java.util.function.Predicate;

/**
 * The members that vote in Raft. During a joint consensus there are two sets, and a decision needs
 * a majority of each.
 */
record SimulatedVoters(List<List<String>> sets) {
  static SimulatedVoters of(List<String> names) {
    return new SimulatedVoters(List.of(names));
  }

  SimulatedVoters startChange(List<String> names) {
    return new SimulatedVoters(List.of(sets.getFirst(), names));
  }

  SimulatedVoters finishChange() {
    return of(sets.getLast());
  }

  boolean isJoint() {
    return sets.size() > 1;
  }

  boolean contains(String name) {
    return sets.stream().anyMatch(set -> set.contains(name));
  }

  boolean hasQuorum(Predicate<String> isAvailable) {
    return sets.stream()
        .allMatch(set -> set.stream().filter(isAvailable).count() >= getMajorityCount(set.size()));
  }

  /** Returns whether the peers that reply to a starting member overlap with every quorum (C6). */
  boolean hasWitnesses(String starterName, Predicate<String> replies) {
    return sets.stream()
        .allMatch(
            set ->
                set.equals(List.of(starterName))
                    || set.stream()
                            .filter(name -> !name.equals(starterName))
                            .filter(replies)
                            .count()
                        > set.size() - getMajorityCount(set.size()));
  }
}
