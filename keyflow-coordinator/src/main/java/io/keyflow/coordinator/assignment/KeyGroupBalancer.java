package io.keyflow.coordinator.assignment;

import io.keyflow.routing.KeyGroupRange;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;

/**
 * Gives unowned key groups to the least loaded workers, and fills new workers from the most loaded
 * ones. One instance plans one assignment.
 */
final class KeyGroupBalancer {
  /**
   * One worker's share moves to or from about this many others. More would restore it faster and
   * balance it better, but split it into more ranges.
   */
  private static final int TRANSFER_PARALLELISM = 8;

  private static final Comparator<WorkerAllocation> LEAST_LOADED_FIRST =
      Comparator.<WorkerAllocation>comparingInt(allocation -> allocation.targetCount)
          .thenComparing(allocation -> !allocation.keyGroups.isEmpty())
          .thenComparing(WorkerAllocation.ACROSS_MACHINES);

  private final List<WorkerAllocation> allocations;
  private final int fairShare;
  private final BitSet unowned = new BitSet();
  private double unownedBytes;

  KeyGroupBalancer(int keyGroupCount, List<WorkerAllocation> allocations, double unownedBytes) {
    this.allocations = allocations;
    this.fairShare = keyGroupCount / allocations.size();
    this.unownedBytes = unownedBytes;
    unowned.set(0, keyGroupCount);
    allocations.forEach(allocation -> unowned.andNot(allocation.keyGroups));
  }

  /** Returns whether every key group found an owner with capacity for it. */
  boolean distributeKeyGroups() {
    int newWorkerCount =
        (int) allocations.stream().filter(allocation -> allocation.keyGroups.isEmpty()).count();
    releaseInheritedRanges(newWorkerCount * (fairShare + 1));
    releaseKeyGroups(newWorkerCount * fairShare - unowned.cardinality());
    int unownedCount = unowned.cardinality();
    if (unownedCount == 0) {
      return true;
    }
    double bytesPerKeyGroup = unownedBytes / unownedCount;
    int remainingCount =
        raiseTargets(
            selectWorkers(LEAST_LOADED_FIRST, unownedCount), unownedCount, bytesPerKeyGroup);
    if (raiseTargets(allocations, remainingCount, bytesPerKeyGroup) > 0) {
      return false;
    }
    allocations.forEach(this::extendOwnedRanges);
    for (WorkerAllocation allocation : allocations) {
      int keyGroup = 0;
      for (int count = allocation.keyGroups.cardinality();
          count < allocation.targetCount;
          count++) {
        keyGroup = unowned.nextSetBit(keyGroup);
        assignKeyGroup(allocation, keyGroup);
      }
    }
    return true;
  }

  /**
   * Releases whole ranges that workers hold beyond their share, up to {@code maxUnownedCount} key
   * groups. A replacement then gets the lost worker's range back in one piece.
   */
  private void releaseInheritedRanges(int maxUnownedCount) {
    for (WorkerAllocation donor :
        allocations.stream().sorted(LEAST_LOADED_FIRST.reversed()).toList()) {
      for (KeyGroupRange range : listRangesShortestFirst(donor)) {
        if (donor.targetCount - range.size() >= fairShare
            && unowned.cardinality() + range.size() <= maxUnownedCount) {
          lowerTarget(donor, range.size());
          releaseRange(donor, range.start(), range.end());
        }
      }
    }
  }

  private List<WorkerAllocation> selectWorkers(
      Comparator<WorkerAllocation> order, int transferredCount) {
    return allocations.stream()
        .sorted(order)
        .limit(Math.ceilDiv(transferredCount * TRANSFER_PARALLELISM, Math.max(1, fairShare)))
        .toList();
  }

  /**
   * Takes key groups from the most loaded workers, shortest ranges first, which undoes earlier
   * fragmentation.
   */
  private void releaseKeyGroups(int count) {
    if (count <= 0) {
      return;
    }
    List<WorkerAllocation> donors = selectWorkers(LEAST_LOADED_FIRST.reversed(), count);
    PriorityQueue<WorkerAllocation> queue = new PriorityQueue<>(LEAST_LOADED_FIRST.reversed());
    queue.addAll(donors);
    for (int index = 0; index < count; index++) {
      WorkerAllocation donor = queue.remove();
      lowerTarget(donor, 1);
      queue.add(donor);
    }
    for (WorkerAllocation donor : donors) {
      int excessCount = donor.keyGroups.cardinality() - donor.targetCount;
      for (KeyGroupRange range : listRangesShortestFirst(donor)) {
        int releasedCount = Math.min(excessCount, range.size());
        boolean followsUnowned = range.start() > 0 && unowned.get(range.start() - 1);
        int start = followsUnowned ? range.start() : range.end() - releasedCount;
        releaseRange(donor, start, start + releasedCount);
        excessCount -= releasedCount;
      }
    }
  }

  /**
   * Adds up to {@code count} to the lowest targets, and returns the count for which there was no
   * capacity.
   */
  private static int raiseTargets(
      List<WorkerAllocation> recipients, int count, double bytesPerKeyGroup) {
    PriorityQueue<WorkerAllocation> queue = new PriorityQueue<>(LEAST_LOADED_FIRST);
    queue.addAll(recipients);
    int remainingCount = count;
    while (remainingCount > 0 && !queue.isEmpty()) {
      WorkerAllocation recipient = queue.remove();
      if (recipient.hasCapacityFor(bytesPerKeyGroup)) {
        recipient.targetCount++;
        recipient.targetBytes += bytesPerKeyGroup;
        remainingCount--;
        queue.add(recipient);
      }
    }
    return remainingCount;
  }

  private void extendOwnedRanges(WorkerAllocation allocation) {
    int missingCount = allocation.targetCount - allocation.keyGroups.cardinality();
    for (KeyGroupRange range : KeyGroupRange.fromBitSet(allocation.keyGroups)) {
      for (int keyGroup = range.end();
          missingCount > 0 && unowned.get(keyGroup);
          keyGroup++, missingCount--) {
        assignKeyGroup(allocation, keyGroup);
      }
      for (int keyGroup = range.start() - 1;
          missingCount > 0 && keyGroup >= 0 && unowned.get(keyGroup);
          keyGroup--, missingCount--) {
        assignKeyGroup(allocation, keyGroup);
      }
    }
  }

  private static List<KeyGroupRange> listRangesShortestFirst(WorkerAllocation allocation) {
    return KeyGroupRange.fromBitSet(allocation.keyGroups).stream()
        .sorted(Comparator.comparingInt(KeyGroupRange::size))
        .toList();
  }

  private void lowerTarget(WorkerAllocation donor, int count) {
    double releasedBytes = donor.targetBytes * count / donor.targetCount;
    donor.targetCount -= count;
    donor.targetBytes -= releasedBytes;
    unownedBytes += releasedBytes;
  }

  private void releaseRange(WorkerAllocation donor, int start, int end) {
    donor.keyGroups.clear(start, end);
    unowned.set(start, end);
  }

  private void assignKeyGroup(WorkerAllocation allocation, int keyGroup) {
    unowned.clear(keyGroup);
    allocation.keyGroups.set(keyGroup);
  }
}
