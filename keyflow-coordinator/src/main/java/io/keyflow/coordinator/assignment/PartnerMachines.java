package io.keyflow.coordinator.assignment;

import io.keyflow.protocol.control.WorkerDescriptor;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeSet;

/**
 * Selects the few machines with which each machine exchanges backups (M10). The relation is
 * symmetric, so only the loss of two partners can destroy both copies of a key group.
 *
 * <p>A machine needs {@code partnerCount} partners of its own size, or more smaller ones, so that
 * its loss adds no more than that fraction to any holder. Machines that already share backups stay
 * partners, unless both can do without the other. Deterministic.
 */
final class PartnerMachines {
  /** A partner that lacks a few of its workers is no reason for another one. */
  private static final double COVERAGE_TOLERANCE = 0.5;

  private static final class Machine {
    final String name;
    final String zone;
    final int order;
    final Set<String> partners = new LinkedHashSet<>();
    int ownerCount;
    int holderCount;

    /** The number of partners, of which a smaller machine counts as a fraction. */
    double coverage;

    Machine(String name, String zone, int order) {
      this.name = name;
      this.zone = zone;
      this.order = order;
    }
  }

  private record Pair(Machine first, Machine second) {}

  private final Map<String, Machine> machines = new LinkedHashMap<>();
  private final Map<Long, Machine> machinesByIncarnation = new HashMap<>();
  private final Map<Pair, Integer> sharedCountByPair = new LinkedHashMap<>();
  private final NavigableSet<Machine> leastCoveredFirst =
      new TreeSet<>(
          Comparator.<Machine>comparingDouble(machine -> machine.coverage)
              .thenComparingInt(machine -> machine.order));
  private final int partnerCount;
  private final boolean hasSeveralZones;

  /** {@code owners} have their backups in {@code previous}. */
  PartnerMachines(
      List<WorkerAllocation> owners,
      Set<Long> drainingHolders,
      BackupPlacement previous,
      int partnerCount) {
    this.partnerCount = partnerCount;
    owners.forEach(owner -> addWorker(owner.worker, drainingHolders));
    hasSeveralZones =
        machines.values().stream().map(machine -> machine.zone).distinct().count() > 1;
    owners.forEach(owner -> countSharedBackups(owner, previous));
    machines.values().stream()
        .filter(machine -> machine.holderCount > 0)
        .forEach(leastCoveredFirst::add);
    List<Pair> existingPairs = new ArrayList<>(sharedCountByPair.keySet());
    existingPairs.sort(Comparator.comparingInt(pair -> -sharedCountByPair.getOrDefault(pair, 0)));

    // Pairs that help both machines come first, because they add no surplus partner.
    for (Pair pair : existingPairs) {
      if (needsPartner(pair.first()) && needsPartner(pair.second())) {
        addPartners(pair.first(), pair.second());
      }
    }
    machines.values().forEach(machine -> addNewPartners(machine, true));
    for (Pair pair : existingPairs) {
      if (needsPartner(pair.first()) || needsPartner(pair.second())) {
        addPartners(pair.first(), pair.second());
      }
    }
    machines.values().forEach(machine -> addNewPartners(machine, false));
  }

  Set<String> getPartners(String machineName) {
    Machine machine = machines.get(machineName);
    return machine == null ? Set.of() : machine.partners;
  }

  private void addWorker(WorkerDescriptor worker, Set<Long> drainingHolders) {
    Machine machine =
        machines.computeIfAbsent(
            worker.getMachine(), name -> new Machine(name, worker.getZone(), machines.size()));
    machine.ownerCount++;
    machine.holderCount += drainingHolders.contains(worker.getIncarnation()) ? 0 : 1;
    machinesByIncarnation.put(worker.getIncarnation(), machine);
  }

  private void countSharedBackups(WorkerAllocation owner, BackupPlacement previous) {
    Machine first = machinesByIncarnation.get(owner.worker.getIncarnation());
    for (int keyGroup : owner.keyGroups.stream().toArray()) {
      for (long holder : previous.getHolders(keyGroup)) {
        Machine second = machinesByIncarnation.get(holder);
        if (first != null && second != null && canPair(first, second)) {
          sharedCountByPair.merge(
              first.order < second.order ? new Pair(first, second) : new Pair(second, first),
              1,
              Integer::sum);
        }
      }
    }
  }

  private void addNewPartners(Machine machine, boolean requiresMutualNeed) {
    while (needsPartner(machine)) {
      Machine partner =
          leastCoveredFirst.stream()
              .takeWhile(candidate -> !requiresMutualNeed || needsPartner(candidate))
              .filter(candidate -> canPair(machine, candidate))
              .findFirst()
              .orElse(null);
      if (partner == null) {
        return;
      }
      addPartners(machine, partner);
    }
  }

  private boolean needsPartner(Machine machine) {
    return machine.coverage < partnerCount - COVERAGE_TOLERANCE;
  }

  private boolean canPair(Machine first, Machine second) {
    return first.order != second.order
        && !first.partners.contains(second.name)
        && !(hasSeveralZones && first.zone.equals(second.zone));
  }

  private void addPartners(Machine first, Machine second) {
    if (canPair(first, second)) {
      addPartner(first, second);
      addPartner(second, first);
    }
  }

  private void addPartner(Machine machine, Machine partner) {
    boolean isCandidate = leastCoveredFirst.remove(machine);
    machine.partners.add(partner.name);
    machine.coverage += Math.min(1, (double) partner.holderCount / machine.ownerCount);
    if (isCandidate) {
      leastCoveredFirst.add(machine);
    }
  }
}
