package io.keyflow.coordinator.assignment;

import io.keyflow.routing.KeyGroupRange;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.PrimitiveIterator;
import java.util.PriorityQueue;
import java.util.stream.IntStream;

/**
 * Takes key groups from their owners, for joining workers or for a rebalancing. It takes the
 * shortest ranges first, which undoes earlier fragmentation, and leaves each owner one key group.
 */
final class KeyGroupReleaser {
  /** A rebalancing leaves a worker alone up to this usage. */
  private static final double MAX_BALANCED_USAGE = 1.05;

  /** The fraction of its target by which a measured load may err to keep ranges whole. */
  private static final double LOAD_TOLERANCE = 0.03;

  private record Donor(WorkerAllocation allocation, PrimitiveIterator.OfInt keyGroups) {}

  private final Weights weights;
  private final List<WorkerAllocation> allocations;
  private final BitSet unowned;

  // What the joining workers can still take.
  private double demandedLoad;
  private double demandedBytes;

  KeyGroupReleaser(Weights weights, List<WorkerAllocation> allocations, BitSet unowned) {
    this.weights = weights;
    this.allocations = allocations;
    this.unowned = unowned;
  }

  /** Releases large key groups, other than its largest, from a worker that has too many. */
  void releaseCollidingLargeKeyGroups(WorkerAllocation donor) {
    List<Integer> candidates =
        weights.selectLarge(donor.keyGroups).stream()
            .boxed()
            .sorted(
                Comparator.comparingDouble(
                    keyGroup ->
                        donor.computeUsage(weights.getLoad(keyGroup), weights.getBytes(keyGroup))))
            .toList();
    for (int index = 0;
        index < candidates.size() - 1 && donor.getIndivisibleUsage() > MAX_BALANCED_USAGE;
        index++) {
      releaseKeyGroup(donor, candidates.get(index));
    }
  }

  /** Releases the large key groups without which their owners are nearer to their targets. */
  void releaseInheritedLargeKeyGroups() {
    measureDemand();
    for (WorkerAllocation donor : listMostUsedFirst()) {
      for (int keyGroup : weights.selectLarge(donor.keyGroups).stream().toArray()) {
        double remainingUsage =
            donor.computeUsage(
                donor.load - weights.getLoad(keyGroup), donor.bytes - weights.getBytes(keyGroup));
        if (demandedLoad > 0
            && demandedBytes > 0
            && remainingUsage >= 0.5
            && 1 - remainingUsage < donor.getUsage() - 1) {
          releaseKeyGroup(donor, keyGroup);
        }
      }
    }
  }

  /** Reduces a worker that is above its target to that target. */
  void releaseExcess(WorkerAllocation allocation) {
    if (allocation.getUsage() > MAX_BALANCED_USAGE) {
      PrimitiveIterator.OfInt keyGroups = listReleaseOrder(allocation);
      while (allocation.getUsage() > 1 && allocation.keyGroupCount > 1 && keyGroups.hasNext()) {
        releaseKeyGroup(allocation, keyGroups.nextInt());
      }
    }
  }

  /**
   * Releases what the joining workers lack, from the most used workers. Returns false if they
   * cannot even take the key groups that are unowned already.
   */
  boolean releaseForJoiningWorkers() {
    measureDemand();
    if (demandedLoad < 0 || demandedBytes < 0) {
      return false;
    }
    releaseInheritedRanges();
    if (demandedLoad < getLoadTolerance()) {
      return true;
    }
    PriorityQueue<Donor> donors = selectDonors();
    while (!donors.isEmpty()) {
      Donor donor = donors.remove();
      if (donor.allocation().keyGroupCount > 1 && donor.keyGroups().hasNext()) {
        int keyGroup = donor.keyGroups().nextInt();
        if (weights.getLoad(keyGroup) / 2 > demandedLoad
            || weights.getBytes(keyGroup) > demandedBytes) {
          break;
        }
        releaseKeyGroup(donor.allocation(), keyGroup);
        donors.add(donor);
      }
    }
    return true;
  }

  private double getLoadTolerance() {
    return weights.hasLoads() ? LOAD_TOLERANCE * allocations.getFirst().targetLoad : 0;
  }

  private void measureDemand() {
    demandedLoad = -weights.sumLoad(unowned);
    demandedBytes = -weights.sumBytes(unowned);
    for (WorkerAllocation allocation : allocations) {
      if (allocation.isJoining) {
        demandedLoad += Math.max(0, allocation.targetLoad - allocation.load);
        demandedBytes += Math.max(0, allocation.targetBytes - allocation.bytes);
      }
    }
  }

  /**
   * Releases whole ranges that workers hold beyond their share. A replacement then gets the lost
   * worker's range back in one piece.
   */
  private void releaseInheritedRanges() {
    double tolerance =
        Math.max(weights.getTotalLoad() / weights.getKeyGroupCount(), getLoadTolerance());
    for (WorkerAllocation donor : listMostUsedFirst()) {
      for (KeyGroupRange range : listRangesShortestFirst(donor)) {
        int[] keyGroups = listOrdinaryKeyGroups(range, true).toArray();
        double load = IntStream.of(keyGroups).mapToDouble(weights::getLoad).sum();
        double bytes = IntStream.of(keyGroups).mapToDouble(weights::getBytes).sum();
        if (demandedLoad > 0
            && keyGroups.length < donor.keyGroupCount
            && donor.load - load > donor.targetLoad - tolerance
            && load < demandedLoad + tolerance
            && bytes <= demandedBytes) {
          IntStream.of(keyGroups).forEach(keyGroup -> releaseKeyGroup(donor, keyGroup));
        }
      }
    }
  }

  private PriorityQueue<Donor> selectDonors() {
    var donors =
        new PriorityQueue<>(
            Comparator.comparing(Donor::allocation, WorkerAllocation.LEAST_USED_FIRST.reversed()));
    double missingLoad = demandedLoad * KeyGroupBalancer.TRANSFER_PARALLELISM;
    for (WorkerAllocation allocation : listMostUsedFirst()) {
      if (missingLoad <= 0) {
        break;
      }
      donors.add(new Donor(allocation, listReleaseOrder(allocation)));
      missingLoad -= allocation.load - allocation.sumIndivisibleLoad();
    }
    return donors;
  }

  private List<WorkerAllocation> listMostUsedFirst() {
    return allocations.stream()
        .filter(allocation -> !allocation.isJoining)
        .sorted(WorkerAllocation.LEAST_USED_FIRST.reversed())
        .toList();
  }

  private PrimitiveIterator.OfInt listReleaseOrder(WorkerAllocation donor) {
    return listRangesShortestFirst(donor).stream()
        .flatMapToInt(
            range ->
                listOrdinaryKeyGroups(range, range.start() > 0 && unowned.get(range.start() - 1)))
        .iterator();
  }

  private IntStream listOrdinaryKeyGroups(KeyGroupRange range, boolean isAscending) {
    return IntStream.range(0, range.size())
        .map(offset -> isAscending ? range.start() + offset : range.end() - 1 - offset)
        .filter(keyGroup -> !weights.isLarge(keyGroup));
  }

  private static List<KeyGroupRange> listRangesShortestFirst(WorkerAllocation allocation) {
    return KeyGroupRange.fromBitSet(allocation.keyGroups).stream()
        .sorted(Comparator.comparingInt(KeyGroupRange::size))
        .toList();
  }

  private void releaseKeyGroup(WorkerAllocation donor, int keyGroup) {
    donor.removeKeyGroup(keyGroup);
    unowned.set(keyGroup);
    demandedLoad -= weights.getLoad(keyGroup);
    demandedBytes -= weights.getBytes(keyGroup);
  }
}
