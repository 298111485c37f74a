package io.keyflow.coordinator.assignment;

import io.keyflow.protocol.control.WorkerDescriptor;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The workers that may hold backups in one placement, with what each has got so far. Owners are
 * served machine by machine, because the key groups of a machine are promoted together.
 */
final class BackupHolders {
  /** The relation of a holder to an owner, from the first choice to the last (M9). */
  enum Tier {
    OTHER_ZONE,
    OTHER_MACHINE,
    /** On another machine, and better than no backup until its handoff. */
    DRAINING,
    /** On another machine, but the owner has recently failed to replicate to it. */
    FAILED,
    /** Helps only if two machines have one name. */
    SAME_MACHINE_OTHER_ZONE,
    SAME_MACHINE,
    SAME_MACHINE_DRAINING_OR_FAILED;

    boolean isOtherMachine() {
      return compareTo(FAILED) <= 0;
    }
  }

  /** The number of holders over which one worker's key groups are spread. */
  private static final int SPREAD_COUNT = 8;

  /** In a larger cluster the deltas are small, so their messages cost more than their content. */
  private static final int MAX_SMALL_CLUSTER_SIZE = 24;

  private static final int LARGE_CLUSTER_SPREAD_COUNT = 4;

  /** A backup is placed up to this fraction of the capacity, with the holder's own state (L6). */
  private static final double PLACEMENT_CAPACITY_FRACTION = 0.75;

  /** A backup stays up to this fraction, which is below the one at which the input pauses. */
  private static final double RETENTION_CAPACITY_FRACTION = 0.85;

  /** A derived capacity leaves half of the memory for snapshots, which backups do not need. */
  private static final double DERIVED_CAPACITY_FACTOR = 1.65;

  /** Relative to a holder's total weight, the cost of that which it has from the same owner. */
  private static final int OWNER_COST = 4;

  /** The same for what it has from the owner's machine, and what its machine has from the owner. */
  private static final int MACHINE_COST = 8;

  /** All weights sum to 1, so this exceeds any other cost. */
  private static final int EXCESS_HOLDER_COST = 100;

  private static final Comparator<Holder> LIGHTEST_FIRST =
      Comparator.comparingDouble(Holder::getWeight).thenComparingInt(holder -> holder.order);

  static final class Holder {
    final WorkerDescriptor worker;
    private final int order;
    private final int machineIndex;
    private final double capacityBytes;
    private double bytes;
    private double weight;

    private Holder(
        WorkerDescriptor worker, int order, int machineIndex, double capacityBytes, double bytes) {
      this.worker = worker;
      this.order = order;
      this.machineIndex = machineIndex;
      this.capacityBytes = capacityBytes;
      this.bytes = bytes;
    }

    double getWeight() {
      return weight;
    }

    boolean canAccept(double addedBytes) {
      return bytes + addedBytes <= PLACEMENT_CAPACITY_FRACTION * capacityBytes;
    }

    boolean canRetain(double addedBytes) {
      return bytes + addedBytes <= RETENTION_CAPACITY_FRACTION * capacityBytes;
    }

    void addBackup(double addedWeight, double addedBytes) {
      weight += addedWeight;
      bytes += addedBytes;
    }
  }

  private final Map<Long, Holder> holders = new LinkedHashMap<>();
  private final Map<String, Integer> machineIndexes = new HashMap<>();
  private final Map<String, List<Holder>> holdersByMachine = new HashMap<>();
  private final Set<String> zones = new HashSet<>();
  private final NavigableSet<Holder> lightestFirst = new TreeSet<>(LIGHTEST_FIRST);
  private final double[] machineWeightByHolder;
  private final double[] ownerWeightByHolder;
  private final double[] ownerWeightByMachine;

  private final BackupConstraints constraints;
  private int ownerHolderCount;

  BackupHolders(int maxCount, BackupConstraints constraints) {
    this.constraints = constraints;
    machineWeightByHolder = new double[maxCount];
    ownerWeightByHolder = new double[maxCount];
    ownerWeightByMachine = new double[maxCount];
  }

  /** Of two holders that are equally good, the one that was added first is selected. */
  void addHolder(WorkerAllocation allocation) {
    WorkerDescriptor worker = allocation.worker;
    machineIndexes.putIfAbsent(worker.getMachine(), machineIndexes.size());
    zones.add(worker.getZone());
    var holder =
        new Holder(
            worker,
            holders.size(),
            machineIndexes.getOrDefault(worker.getMachine(), 0),
            allocation.capacityBytes
                * (worker.getStateCapacityBytes() == 0 ? DERIVED_CAPACITY_FACTOR : 1),
            allocation.bytes);
    holders.put(worker.getIncarnation(), holder);
    holdersByMachine.computeIfAbsent(worker.getMachine(), _ -> new ArrayList<>()).add(holder);
  }

  int getSpreadCount() {
    return holders.size() > MAX_SMALL_CLUSTER_SIZE ? LARGE_CLUSTER_SPREAD_COUNT : SPREAD_COUNT;
  }

  /**
   * Each holder costs its owner two messages per barrier, so no more are added while these have
   * room.
   */
  int getMaxCountPerOwner() {
    return getSpreadCount() * 3 / 2;
  }

  /** On a single machine, each worker counts as a machine of its own. */
  boolean hasOneMachine() {
    return machineIndexes.size() == 1;
  }

  boolean isOnFurtherMachine(Holder holder, List<Holder> placed) {
    for (Holder other : placed) {
      if (hasOneMachine() ? other.equals(holder) : other.machineIndex == holder.machineIndex) {
        return false;
      }
    }
    return true;
  }

  int getCount() {
    return holders.size();
  }

  /** Returns null unless the worker is a holder in this tier of {@code owner}. */
  @Nullable Holder findHolder(WorkerDescriptor owner, long incarnation, Tier tier) {
    Holder holder = holders.get(incarnation);
    return holder != null && findTier(owner, holder) == tier ? holder : null;
  }

  /** Counts no further than {@code maxCount}. */
  int countHolders(WorkerDescriptor owner, Tier tier, int maxCount) {
    if (isEmptyZoneTier(owner, tier)) {
      return 0;
    }
    return (int)
        holders.values().stream()
            .filter(holder -> findTier(owner, holder) == tier)
            .limit(maxCount)
            .count();
  }

  /** Must follow direct calls of {@link Holder#addBackup}, which change the holders' order. */
  void startSelection() {
    lightestFirst.clear();
    lightestFirst.addAll(holders.values());
  }

  void startMachine() {
    Arrays.fill(machineWeightByHolder, 0);
  }

  void recordMachineWeight(Holder holder, double weight) {
    machineWeightByHolder[holder.order] += weight;
  }

  void startOwner() {
    ownerHolderCount = 0;
    Arrays.fill(ownerWeightByHolder, 0);
    Arrays.fill(ownerWeightByMachine, 0);
  }

  void recordOwnerWeight(Holder holder, double weight) {
    ownerHolderCount += weight > 0 && ownerWeightByHolder[holder.order] == 0 ? 1 : 0;
    ownerWeightByHolder[holder.order] += weight;
    ownerWeightByMachine[holder.machineIndex] += weight;
  }

  /** Returns the best holder in {@code tier} that {@code isSuitable}, or null. */
  @Nullable Holder selectHolder(WorkerDescriptor owner, Tier tier, Predicate<Holder> isSuitable) {
    return selectAmong(lightestFirst, owner, tier, isSuitable);
  }

  /** Like {@link #selectHolder}, among the holders on {@code machines}. */
  @Nullable Holder selectHolderOn(
      Set<String> machines, WorkerDescriptor owner, Tier tier, Predicate<Holder> isSuitable) {
    List<Holder> candidates = new ArrayList<>();
    machines.forEach(
        machine -> candidates.addAll(holdersByMachine.getOrDefault(machine, List.of())));
    candidates.sort(LIGHTEST_FIRST);
    return selectAmong(candidates, owner, tier, isSuitable);
  }

  private @Nullable Holder selectAmong(
      Iterable<Holder> sortedCandidates,
      WorkerDescriptor owner,
      Tier tier,
      Predicate<Holder> isSuitable) {
    if (isEmptyZoneTier(owner, tier)) {
      return null;
    }
    double newHolderCost = ownerHolderCount < getMaxCountPerOwner() ? 0 : EXCESS_HOLDER_COST;
    Holder best = null;
    double bestCost = Double.POSITIVE_INFINITY;
    for (Holder holder : sortedCandidates) {
      if (holder.weight >= bestCost) {
        break;
      }
      double cost =
          holder.weight
              + (ownerWeightByHolder[holder.order] == 0 ? newHolderCost : 0)
              + MACHINE_COST * machineWeightByHolder[holder.order]
              + OWNER_COST * ownerWeightByHolder[holder.order]
              + MACHINE_COST * ownerWeightByMachine[holder.machineIndex];
      if (cost < bestCost && isSuitable.test(holder) && findTier(owner, holder) == tier) {
        best = holder;
        bestCost = cost;
      }
    }
    return best;
  }

  void addBackups(Holder holder, double weight, double bytes) {
    lightestFirst.remove(holder);
    holder.addBackup(weight, bytes);
    lightestFirst.add(holder);
    recordMachineWeight(holder, weight);
    recordOwnerWeight(holder, weight);
  }

  /** Spares a cluster without zones a search of all holders for each owner. */
  private boolean isEmptyZoneTier(WorkerDescriptor owner, Tier tier) {
    return tier == Tier.OTHER_ZONE && zones.size() == 1 && zones.contains(owner.getZone());
  }

  /** Returns null for the owner itself. */
  @Nullable Tier findTier(WorkerDescriptor owner, Holder holder) {
    long incarnation = holder.worker.getIncarnation();
    if (owner.getIncarnation() == incarnation) {
      return null;
    }
    boolean isDraining = constraints.drainingHolders().contains(incarnation);
    boolean hasFailed =
        constraints
            .failedHoldersByOwner()
            .getOrDefault(owner.getIncarnation(), Set.of())
            .contains(incarnation);
    boolean isOtherZone = !owner.getZone().equals(holder.worker.getZone());
    if (owner.getMachine().equals(holder.worker.getMachine())) {
      if (hasFailed || isDraining) {
        return Tier.SAME_MACHINE_DRAINING_OR_FAILED;
      }
      return isOtherZone && !owner.getZone().isEmpty() && !holder.worker.getZone().isEmpty()
          ? Tier.SAME_MACHINE_OTHER_ZONE
          : Tier.SAME_MACHINE;
    }
    if (hasFailed || isDraining) {
      return hasFailed ? Tier.FAILED : Tier.DRAINING;
    }
    return isOtherZone ? Tier.OTHER_ZONE : Tier.OTHER_MACHINE;
  }
}
