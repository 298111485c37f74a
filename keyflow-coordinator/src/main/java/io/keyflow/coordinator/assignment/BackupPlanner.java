package io.keyflow.coordinator.assignment;

import io.keyflow.coordinator.assignment.BackupHolders.Holder;
import io.keyflow.coordinator.assignment.BackupHolders.Tier;
import io.keyflow.protocol.assignment.KeyGroupSets;
import io.keyflow.protocol.control.BackupTarget;
import io.keyflow.protocol.control.WorkerDescriptor;
import io.keyflow.routing.KeyGroups;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.ObjIntConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Places one backup of each key group. A backup goes to the first {@link Tier} that has room (M9).
 * Moving it costs a seed, so within a tier it stays with its holder, unless that is nearly full or
 * the holders are rebalanced. The others are placed in ranges of an eighth or a quarter of their
 * owner's weight. Deterministic.
 */
final class BackupPlanner {
  /** After a join, a holder keeps this multiple of an even share of all backups. */
  private static final double TOTAL_TOLERANCE = 1.25;

  /** After a join, a holder keeps this multiple of an even share of one owner's backups. */
  private static final double OWNER_TOLERANCE = 2;

  private final Weights weights;
  private final List<WorkerAllocation> members;
  private final BackupPlacement previous;
  private final boolean rebalancesHolders;
  private final BackupHolders holders;
  private final @Nullable Holder[] holderByKeyGroup;

  /** {@code members} are ordered by machine. */
  BackupPlanner(
      Weights weights,
      List<WorkerAllocation> members,
      BackupConstraints constraints,
      BackupPlacement previous) {
    this.weights = weights;
    this.members = members;
    this.previous = previous;
    holderByKeyGroup = new Holder[weights.getKeyGroupCount()];
    rebalancesHolders = constraints.rebalancesHolders();
    holders = new BackupHolders(members.size(), constraints);
    Set<WorkerDescriptor> leavingWorkers = Set.copyOf(constraints.leavingWorkers());
    members.stream()
        .filter(member -> !leavingWorkers.contains(member.worker))
        .sorted(WorkerAllocation.ACROSS_MACHINES)
        .forEach(holders::addHolder);
  }

  BackupPlacement placeBackups() {
    for (Tier tier : Tier.values()) {
      members.forEach(owner -> retainBackups(owner, tier, rebalancesHolders));
      placeInTier(tier);
      if (rebalancesHolders) {
        // An excess for which no other holder has room stays where it is.
        members.forEach(owner -> retainBackups(owner, tier, false));
      }
    }
    holders.startSelection();
    return createPlacement();
  }

  private void placeInTier(Tier tier) {
    holders.startSelection();
    for (int start = 0, end = 1; start < members.size(); start = end++) {
      String machine = members.get(start).worker.getMachine();
      while (end < members.size() && members.get(end).worker.getMachine().equals(machine)) {
        end++;
      }
      placeMachine(members.subList(start, end), tier);
    }
  }

  private void retainBackups(WorkerAllocation owner, Tier tier, boolean limitsShares) {
    int[] unplaced = listUnplacedKeyGroups(owner);
    if (unplaced.length == 0) {
      return;
    }
    double maxWeight = TOTAL_TOLERANCE / holders.getCount();
    double maxOwnerWeight = limitsShares ? OWNER_TOLERANCE * computeRangeWeight(owner, tier) : 0;
    Map<Holder, Double> ownerWeights = new HashMap<>();
    for (int keyGroup : unplaced) {
      Holder holder = holders.findHolder(owner.worker, previous.getHolder(keyGroup), tier);
      if (holder == null || !holder.canRetain(weights.getBytes(keyGroup))) {
        continue;
      }
      if (limitsShares) {
        if (holder.getWeight() >= maxWeight
            || ownerWeights.getOrDefault(holder, 0.0) >= maxOwnerWeight
            || (ownerWeights.size() >= holders.getMaxCountPerOwner()
                && !ownerWeights.containsKey(holder))) {
          continue;
        }
        ownerWeights.merge(holder, getWeight(keyGroup), Double::sum);
      }
      holder.addBackup(getWeight(keyGroup), weights.getBytes(keyGroup));
      holderByKeyGroup[keyGroup] = holder;
    }
  }

  private void placeMachine(List<WorkerAllocation> owners, Tier tier) {
    holders.startMachine();
    for (WorkerAllocation owner : owners) {
      forEachBackup(
          owner, (holder, keyGroup) -> holders.recordMachineWeight(holder, getWeight(keyGroup)));
    }
    for (WorkerAllocation owner : owners) {
      int[] unplaced = listUnplacedKeyGroups(owner);
      if (unplaced.length > 0) {
        holders.startOwner();
        forEachBackup(
            owner, (holder, keyGroup) -> holders.recordOwnerWeight(holder, getWeight(keyGroup)));
        placeRanges(owner, tier, unplaced);
      }
    }
  }

  private int[] listUnplacedKeyGroups(WorkerAllocation owner) {
    return owner.keyGroups.stream()
        .filter(keyGroup -> holderByKeyGroup[keyGroup] == null)
        .toArray();
  }

  /** Leaves the remaining key groups to later tiers once no holder has capacity for the next. */
  private void placeRanges(WorkerAllocation owner, Tier tier, int[] keyGroups) {
    double remainingWeight = Arrays.stream(keyGroups).mapToDouble(this::getWeight).sum();
    long remainingRangeCount = Math.round(remainingWeight / computeRangeWeight(owner, tier));
    int index = 0;
    while (index < keyGroups.length) {
      Holder holder = holders.selectHolder(owner.worker, tier, weights.getBytes(keyGroups[index]));
      if (holder == null) {
        return;
      }
      double rangeWeight = remainingWeight / Math.max(1, remainingRangeCount--);
      double weight = 0;
      double bytes = 0;
      do {
        int keyGroup = keyGroups[index++];
        holderByKeyGroup[keyGroup] = holder;
        weight += getWeight(keyGroup);
        bytes += weights.getBytes(keyGroup);
      } while (index < keyGroups.length
          && weight + getWeight(keyGroups[index]) / 2 < rangeWeight
          && holder.canAccept(bytes + weights.getBytes(keyGroups[index])));
      holders.addBackups(holder, weight, bytes);
      remainingWeight -= weight;
    }
  }

  private BackupPlacement createPlacement() {
    long[] incarnationByKeyGroup = new long[KeyGroups.COUNT];
    Map<Long, Long> outputHolderByOwner = new HashMap<>();
    Map<Long, List<BackupTarget>> targetsByOwner = new HashMap<>();
    Map<Holder, Integer> outputCounts = new HashMap<>();
    for (WorkerAllocation owner : members) {
      Map<Holder, BitSet> keyGroupsByHolder = new LinkedHashMap<>();
      forEachBackup(
          owner,
          (holder, keyGroup) -> {
            keyGroupsByHolder.computeIfAbsent(holder, _ -> new BitSet()).set(keyGroup);
            incarnationByKeyGroup[keyGroup] = holder.worker.getIncarnation();
          });
      Holder outputHolder =
          selectOutputHolder(owner.worker, keyGroupsByHolder.keySet(), outputCounts);
      if (outputHolder != null) {
        keyGroupsByHolder.putIfAbsent(outputHolder, new BitSet());
        outputCounts.merge(outputHolder, 1, Integer::sum);
        outputHolderByOwner.put(
            owner.worker.getIncarnation(), outputHolder.worker.getIncarnation());
      }
      List<BackupTarget> targets = new ArrayList<>();
      keyGroupsByHolder.forEach(
          (holder, keyGroups) ->
              targets.add(
                  BackupTarget.newBuilder()
                      .setHolder(holder.worker)
                      .setKeyGroups(KeyGroupSets.encode(keyGroups))
                      .setHoldsOutput(holder.equals(outputHolder))
                      .build()));
      targetsByOwner.put(owner.worker.getIncarnation(), List.copyOf(targets));
    }
    return new BackupPlacement(incarnationByKeyGroup, outputHolderByOwner, targetsByOwner);
  }

  /**
   * Within the first tier that has a holder, prefers the previous one, then one of the key groups.
   */
  private @Nullable Holder selectOutputHolder(
      WorkerDescriptor owner, Set<Holder> keyGroupHolders, Map<Holder, Integer> outputCounts) {
    for (Tier tier : Tier.values()) {
      Optional<Holder> holder =
          Optional.ofNullable(
                  holders.findHolder(owner, previous.getOutputHolder(owner.getIncarnation()), tier))
              .or(
                  () ->
                      keyGroupHolders.stream()
                          .filter(candidate -> holders.findTier(owner, candidate) == tier)
                          .min(
                              Comparator.comparingInt(
                                  candidate -> outputCounts.getOrDefault(candidate, 0))))
              .or(
                  () ->
                      Optional.ofNullable(
                          holders.selectHolder(owner, tier, Double.NEGATIVE_INFINITY)));
      if (holder.isPresent()) {
        return holder.get();
      }
    }
    return null;
  }

  private void forEachBackup(WorkerAllocation owner, ObjIntConsumer<Holder> action) {
    for (int keyGroup = owner.keyGroups.nextSetBit(0);
        keyGroup >= 0;
        keyGroup = owner.keyGroups.nextSetBit(keyGroup + 1)) {
      Holder holder = holderByKeyGroup[keyGroup];
      if (holder != null) {
        action.accept(holder, keyGroup);
      }
    }
  }

  private double computeRangeWeight(WorkerAllocation owner, Tier tier) {
    return owner.keyGroups.stream().mapToDouble(this::getWeight).sum()
        / Math.max(1, holders.countHolders(owner.worker, tier, holders.getSpreadCount()));
  }

  /** Returns the mean of the key group's fractions of the load and of the state. */
  private double getWeight(int keyGroup) {
    double loadFraction = weights.getLoad(keyGroup) / weights.getTotalLoad();
    return weights.getTotalBytes() > 0
        ? (loadFraction + weights.getBytes(keyGroup) / weights.getTotalBytes()) / 2
        : loadFraction;
  }
}
