package io.keyflow.coordinator.assignment;

import io.keyflow.coordinator.assignment.BackupConstraints.OptionalMoves;
import io.keyflow.coordinator.assignment.BackupHolders.Holder;
import io.keyflow.coordinator.assignment.BackupHolders.Tier;
import io.keyflow.protocol.assignment.KeyGroupSets;
import io.keyflow.protocol.control.BackupTarget;
import io.keyflow.protocol.control.WorkerDescriptor;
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
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Places the backups of each key group: first one of each, and then each further one on yet another
 * machine (M10). A backup goes to the first {@link Tier} that has room (M9), and within it to one
 * of its owner's {@link PartnerMachines}. Moving it costs a seed, so it stays with its holder,
 * unless that is nearly full or the constraints allow optional moves. The others are placed in
 * ranges of an eighth or a quarter of their owner's weight. Deterministic.
 */
final class BackupPlanner {
  /**
   * After a join, a holder keeps this multiple of an even share of all backups. Above it, it is not
   * preferred as a partner.
   */
  private static final double TOTAL_TOLERANCE = 1.25;

  /** After a join, a holder keeps this multiple of an even share of one owner's backups. */
  private static final double OWNER_TOLERANCE = 2;

  private final Weights weights;
  private final List<WorkerAllocation> members;
  private final BackupConstraints constraints;
  private final BackupPlacement previous;
  private final BackupHolders holders;
  private final PartnerMachines partners;
  private final List<List<Holder>> holdersByKeyGroup;

  /** The number of backups that each key group has after the present round. */
  private int roundCount;

  /** {@code members} are ordered by machine. */
  BackupPlanner(
      Weights weights,
      List<WorkerAllocation> members,
      BackupConstraints constraints,
      BackupPlacement previous) {
    this.weights = weights;
    this.members = members;
    this.constraints = constraints;
    this.previous = previous;
    holdersByKeyGroup =
        Stream.<List<Holder>>generate(ArrayList::new).limit(weights.getKeyGroupCount()).toList();
    holders = new BackupHolders(members.size(), constraints);
    Set<WorkerDescriptor> leavingWorkers = Set.copyOf(constraints.leavingWorkers());
    List<WorkerAllocation> owners =
        members.stream().filter(member -> !leavingWorkers.contains(member.worker)).toList();
    owners.stream().sorted(WorkerAllocation.ACROSS_MACHINES).forEach(holders::addHolder);
    partners =
        new PartnerMachines(
            owners, constraints.drainingHolders(), previous, holders.getSpreadCount());
  }

  BackupPlacement placeBackups() {
    for (roundCount = 1; roundCount <= constraints.backupCount(); roundCount++) {
      for (Tier tier : listTiers(roundCount)) {
        members.forEach(owner -> retainBackups(owner, tier, constraints.optionalMoves()));
        placeInTier(tier, /* requiresPartner= */ tier.isOtherMachine());
        // An optional move that has found no better holder is not made.
        members.forEach(owner -> retainBackups(owner, tier, OptionalMoves.NONE));
        placeInTier(tier, /* requiresPartner= */ false);
      }
    }
    holders.startSelection();
    return createPlacement();
  }

  /** Only the first backup is worth its memory on the owner's machine, if there is another. */
  private List<Tier> listTiers(int backupNumber) {
    return Arrays.stream(Tier.values())
        .filter(tier -> backupNumber == 1 || holders.hasOneMachine() || tier.isOtherMachine())
        .toList();
  }

  private void placeInTier(Tier tier, boolean requiresPartner) {
    if (holdersByKeyGroup.stream().noneMatch(this::awaitsBackup)) {
      return;
    }
    holders.startSelection();
    for (int start = 0, end = 1; start < members.size(); start = end++) {
      String machine = members.get(start).worker.getMachine();
      while (end < members.size() && members.get(end).worker.getMachine().equals(machine)) {
        end++;
      }
      placeMachine(members.subList(start, end), tier, requiresPartner);
    }
  }

  private void retainBackups(WorkerAllocation owner, Tier tier, OptionalMoves moves) {
    int[] unplaced = listUnplacedKeyGroups(owner);
    if (unplaced.length == 0) {
      return;
    }
    Map<Holder, Double> ownerWeights = new HashMap<>();
    forEachBackup(
        owner, (holder, keyGroup) -> ownerWeights.merge(holder, getWeight(keyGroup), Double::sum));
    Predicate<Holder> isRetained =
        switch (moves) {
          case NONE -> _ -> true;
          case TO_PARTNERS -> holder -> !tier.isOtherMachine() || isPartner(owner.worker, holder);
          case EXCESS_SHARES -> {
            double maxOwnerWeight = roundCount * OWNER_TOLERANCE * computeRangeWeight(owner, tier);
            yield holder ->
                isBelowShare(holder)
                    && ownerWeights.getOrDefault(holder, 0.0) < maxOwnerWeight
                    && (ownerWeights.size() < holders.getMaxCountPerOwner()
                        || ownerWeights.containsKey(holder));
          }
        };
    for (int keyGroup : unplaced) {
      List<Holder> placed = holdersByKeyGroup.get(keyGroup);
      for (long incarnation : previous.getHolders(keyGroup)) {
        Holder holder = holders.findHolder(owner.worker, incarnation, tier);
        if (holder != null
            && holder.canRetain(weights.getBytes(keyGroup))
            && holders.isOnFurtherMachine(holder, placed)
            && isRetained.test(holder)) {
          ownerWeights.merge(holder, getWeight(keyGroup), Double::sum);
          holder.addBackup(getWeight(keyGroup), weights.getBytes(keyGroup));
          placed.add(holder);
          break;
        }
      }
    }
  }

  private void placeMachine(List<WorkerAllocation> owners, Tier tier, boolean requiresPartner) {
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
        placeRanges(owner, tier, requiresPartner, unplaced);
      }
    }
  }

  private int[] listUnplacedKeyGroups(WorkerAllocation owner) {
    return owner.keyGroups.stream()
        .filter(keyGroup -> awaitsBackup(holdersByKeyGroup.get(keyGroup)))
        .toArray();
  }

  /** A key group that has found no holder in one round finds none in the next. */
  private boolean awaitsBackup(List<Holder> placed) {
    return placed.size() == roundCount - 1;
  }

  /** Leaves the key groups for which no holder has capacity to later tiers. */
  private void placeRanges(
      WorkerAllocation owner, Tier tier, boolean requiresPartner, int[] keyGroups) {
    double remainingWeight = Arrays.stream(keyGroups).mapToDouble(this::getWeight).sum();
    long remainingRangeCount = Math.round(remainingWeight / computeRangeWeight(owner, tier));
    int index = 0;
    while (index < keyGroups.length) {
      Holder holder = selectHolder(owner.worker, tier, requiresPartner, keyGroups[index]);
      if (holder == null) {
        List<Holder> placed = holdersByKeyGroup.get(keyGroups[index]);
        while (index < keyGroups.length && holdersByKeyGroup.get(keyGroups[index]).equals(placed)) {
          remainingWeight -= getWeight(keyGroups[index++]);
        }
        remainingRangeCount--;
        continue;
      }
      double rangeWeight = remainingWeight / Math.max(1, remainingRangeCount--);
      double weight = 0;
      double bytes = 0;
      do {
        int keyGroup = keyGroups[index++];
        holdersByKeyGroup.get(keyGroup).add(holder);
        weight += getWeight(keyGroup);
        bytes += weights.getBytes(keyGroup);
      } while (index < keyGroups.length
          && weight + getWeight(keyGroups[index]) / 2 < rangeWeight
          && canAccept(holder, keyGroups[index], bytes));
      holders.addBackups(holder, weight, bytes);
      remainingWeight -= weight;
    }
  }

  private @Nullable Holder selectHolder(
      WorkerDescriptor owner, Tier tier, boolean requiresPartner, int keyGroup) {
    return requiresPartner
        ? holders.selectHolderOn(
            partners.getPartners(owner.getMachine()),
            owner,
            tier,
            holder -> isBelowShare(holder) && canAccept(holder, keyGroup, 0))
        : holders.selectHolder(owner, tier, holder -> canAccept(holder, keyGroup, 0));
  }

  private boolean canAccept(Holder holder, int keyGroup, double rangeBytes) {
    return holder.canAccept(rangeBytes + weights.getBytes(keyGroup))
        && holders.isOnFurtherMachine(holder, holdersByKeyGroup.get(keyGroup));
  }

  private boolean isBelowShare(Holder holder) {
    return holder.getWeight() < roundCount * TOTAL_TOLERANCE / holders.getCount();
  }

  private boolean isPartner(WorkerDescriptor owner, Holder holder) {
    return partners.getPartners(owner.getMachine()).contains(holder.worker.getMachine());
  }

  private BackupPlacement createPlacement() {
    Map<Integer, List<Long>> incarnationsByKeyGroup = new HashMap<>();
    for (int keyGroup = 0; keyGroup < holdersByKeyGroup.size(); keyGroup++) {
      incarnationsByKeyGroup.put(keyGroup, listIncarnations(holdersByKeyGroup.get(keyGroup)));
    }
    Map<Long, List<Long>> outputHoldersByOwner = new HashMap<>();
    Map<Long, List<BackupTarget>> targetsByOwner = new HashMap<>();
    Map<Holder, Integer> outputCounts = new HashMap<>();
    for (WorkerAllocation owner : members) {
      Map<Holder, BitSet> keyGroupsByHolder = new LinkedHashMap<>();
      forEachBackup(
          owner,
          (holder, keyGroup) ->
              keyGroupsByHolder.computeIfAbsent(holder, _ -> new BitSet()).set(keyGroup));
      List<Holder> outputHolders = new ArrayList<>();
      for (int count = 0; count < constraints.backupCount(); count++) {
        selectOutputHolder(owner.worker, outputHolders, keyGroupsByHolder.keySet(), outputCounts)
            .ifPresent(outputHolders::add);
      }
      for (Holder holder : outputHolders) {
        keyGroupsByHolder.putIfAbsent(holder, new BitSet());
        outputCounts.merge(holder, 1, Integer::sum);
      }
      outputHoldersByOwner.put(owner.worker.getIncarnation(), listIncarnations(outputHolders));
      List<BackupTarget> targets = new ArrayList<>();
      keyGroupsByHolder.forEach(
          (holder, keyGroups) ->
              targets.add(
                  BackupTarget.newBuilder()
                      .setHolder(holder.worker)
                      .setKeyGroups(KeyGroupSets.encode(keyGroups))
                      .setHoldsOutput(outputHolders.contains(holder))
                      .build()));
      targetsByOwner.put(owner.worker.getIncarnation(), List.copyOf(targets));
    }
    return new BackupPlacement(incarnationsByKeyGroup, outputHoldersByOwner, targetsByOwner);
  }

  private static List<Long> listIncarnations(List<Holder> placed) {
    return placed.stream().map(holder -> holder.worker.getIncarnation()).toList();
  }

  /**
   * Selects one more besides {@code selected}. Within the first tier that has a holder, prefers a
   * previous one, then one of the key groups.
   */
  private Optional<Holder> selectOutputHolder(
      WorkerDescriptor owner,
      List<Holder> selected,
      Set<Holder> keyGroupHolders,
      Map<Holder, Integer> outputCounts) {
    Predicate<Holder> isSuitable = holder -> holders.isOnFurtherMachine(holder, selected);
    for (Tier tier : listTiers(selected.size() + 1)) {
      Optional<Holder> earlier =
          previous.getOutputHolders(owner.getIncarnation()).stream()
              .flatMap(
                  incarnation -> Stream.ofNullable(holders.findHolder(owner, incarnation, tier)))
              .filter(isSuitable)
              .findFirst();
      Optional<Holder> holder =
          earlier
              .filter(
                  candidate ->
                      constraints.optionalMoves() != OptionalMoves.TO_PARTNERS
                          || keyGroupHolders.contains(candidate))
              .or(
                  () ->
                      keyGroupHolders.stream()
                          .filter(candidate -> holders.findTier(owner, candidate) == tier)
                          .filter(isSuitable)
                          .min(
                              Comparator.comparingInt(
                                  candidate -> outputCounts.getOrDefault(candidate, 0))))
              .or(() -> earlier)
              .or(() -> Optional.ofNullable(holders.selectHolder(owner, tier, isSuitable)));
      if (holder.isPresent()) {
        return holder;
      }
    }
    return Optional.empty();
  }

  private void forEachBackup(WorkerAllocation owner, ObjIntConsumer<Holder> action) {
    for (int keyGroup = owner.keyGroups.nextSetBit(0);
        keyGroup >= 0;
        keyGroup = owner.keyGroups.nextSetBit(keyGroup + 1)) {
      for (Holder holder : holdersByKeyGroup.get(keyGroup)) {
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
