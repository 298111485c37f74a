package io.keyflow.coordinator.assignment;

import java.util.BitSet;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.IntToDoubleFunction;
import java.util.function.Predicate;
import java.util.function.ToDoubleFunction;

/**
 * Distributes key groups over workers that have their splits: the large ones singly, and then the
 * others in ranges. One instance plans one assignment.
 */
final class KeyGroupBalancer {
  /**
   * One worker's share moves to or from about this many others. More would restore it faster and
   * balance it better, but split it into more ranges.
   */
  static final int TRANSFER_PARALLELISM = 8;

  /** Up to this usage, a rebalancing prefers whole ranges to a more even load. */
  private static final double MAX_UNCORRECTED_USAGE = 1.15;

  /** A key group leaves its range only if that lowers the greater usage by this much. */
  private static final double MIN_CORRECTION_GAIN = 0.05;

  private final Weights weights;
  private final List<WorkerAllocation> allocations;
  private final BitSet unowned = new BitSet();
  private final KeyGroupReleaser releaser;

  KeyGroupBalancer(Weights weights, List<WorkerAllocation> allocations) {
    this.weights = weights;
    this.allocations = allocations;
    unowned.set(0, weights.getKeyGroupCount());
    allocations.forEach(allocation -> unowned.andNot(allocation.keyGroups));
    releaser = new KeyGroupReleaser(weights, allocations, unowned);
    Targets.updateTargets(allocations, weights);
  }

  /**
   * Places the unowned key groups and fills the joining workers. Like the other methods, it returns
   * whether every key group found an owner with capacity for it.
   */
  boolean distributeKeyGroups() {
    List<WorkerAllocation> joining =
        allocations.stream().filter(allocation -> allocation.isJoining).toList();
    if (!joining.isEmpty()) {
      releaser.releaseInheritedLargeKeyGroups();
    }
    if (!placeSingly(weights.selectLarge(unowned), weights::getLoad, WorkerAllocation::getUsage)) {
      return false;
    }
    Targets.updateTargets(allocations, weights);
    boolean isPlaced =
        (!joining.isEmpty()
                && releaser.releaseForJoiningWorkers()
                && new RangePlacer(weights, joining, unowned).placeKeyGroups())
            || placeRanges(_ -> false);
    if (isPlaced) {
      joining.forEach(this::ensureKeyGroup);
    }
    return isPlaced;
  }

  /**
   * Like {@link #distributeKeyGroups}, but first gives each of the unowned {@code shares} to the
   * {@code successorCount} least used workers, if they have room.
   */
  boolean distributeShares(List<BitSet> shares, int successorCount) {
    for (BitSet share : shares) {
      List<WorkerAllocation> successors =
          allocations.stream()
              .sorted(WorkerAllocation.LEAST_USED_FIRST)
              .limit(successorCount)
              .toList();
      if (new RangePlacer(weights, successors, (BitSet) share.clone()).placeKeyGroups()) {
        unowned.andNot(share);
      }
    }
    return distributeKeyGroups();
  }

  /** Reduces the workers with the incarnations {@code donors} to their targets. */
  boolean rebalanceKeyGroups(Set<Long> donors) {
    Predicate<WorkerAllocation> isDonor =
        allocation -> donors.contains(allocation.worker.getIncarnation());
    allocations.stream().filter(isDonor).forEach(releaser::releaseCollidingLargeKeyGroups);
    if (!placeSingly(
        weights.selectLarge(unowned), weights::getLoad, WorkerAllocation::getIndivisibleUsage)) {
      return false;
    }
    Targets.updateTargets(allocations, weights);
    allocations.stream()
        .filter(isDonor.or(WorkerAllocation::hasGainedLoad))
        .forEach(releaser::releaseExcess);
    if (!placeRanges(isDonor)) {
      return false;
    }
    allocations.stream()
        .filter(isDonor.or(WorkerAllocation::hasGainedLoad))
        .sorted(WorkerAllocation.LEAST_USED_FIRST.reversed())
        .toList()
        .forEach(this::moveHeavyKeyGroups);
    return true;
  }

  /** Corrects a worker that stays above its target because its ranges have heavy key groups. */
  private void moveHeavyKeyGroups(WorkerAllocation donor) {
    while (donor.getUsage() > MAX_UNCORRECTED_USAGE && donor.keyGroupCount > 1) {
      WorkerAllocation recipient = Collections.min(allocations, WorkerAllocation.LEAST_USED_FIRST);
      int bestKeyGroup = -1;
      double bestUsage = donor.getUsage() - MIN_CORRECTION_GAIN;
      for (int keyGroup : donor.keyGroups.stream().toArray()) {
        double load = weights.getLoad(keyGroup);
        double bytes = weights.getBytes(keyGroup);
        double usage =
            Math.max(
                donor.computeUsage(donor.load - load, donor.bytes - bytes),
                recipient.computeUsage(recipient.load + load, recipient.bytes + bytes));
        if (usage < bestUsage
            && !weights.isLarge(keyGroup)
            && recipient.bytes + bytes <= recipient.limitBytes) {
          bestKeyGroup = keyGroup;
          bestUsage = usage;
        }
      }
      if (bestKeyGroup < 0) {
        return;
      }
      donor.removeKeyGroup(bestKeyGroup);
      recipient.addKeyGroup(bestKeyGroup);
    }
  }

  /** Places the unowned key groups without regard to ranges, which wastes the least capacity. */
  boolean packKeyGroups() {
    return placeSingly(unowned, weights::getBytes, WorkerAllocation::getUsage);
  }

  /** Gives each of {@code keyGroups}, in descending {@code weight}, to the least used worker. */
  private boolean placeSingly(
      BitSet keyGroups, IntToDoubleFunction weight, ToDoubleFunction<WorkerAllocation> usage) {
    List<Integer> heaviestFirst =
        keyGroups.stream()
            .boxed()
            .sorted(Comparator.<Integer>comparingDouble(weight::applyAsDouble).reversed())
            .toList();
    if (heaviestFirst.isEmpty()) {
      return true;
    }
    double[] usages = allocations.stream().mapToDouble(usage).toArray();
    for (int keyGroup : heaviestFirst) {
      int best = -1;
      for (int index = 0; index < usages.length; index++) {
        if ((best < 0 || usages[index] < usages[best])
            && allocations.get(index).hasCapacityFor(keyGroup)) {
          best = index;
        }
      }
      if (best < 0) {
        return false;
      }
      allocations.get(best).addKeyGroup(keyGroup);
      usages[best] = usage.applyAsDouble(allocations.get(best));
      unowned.clear(keyGroup);
    }
    return true;
  }

  private boolean placeRanges(Predicate<WorkerAllocation> isDonor) {
    if (unowned.isEmpty()) {
      return true;
    }
    double fraction =
        Math.max(
            weights.sumLoad(unowned) / weights.getTotalLoad(),
            weights.sumBytes(unowned) / Math.max(1, weights.getTotalBytes()));
    Set<WorkerAllocation> leastUsed =
        new HashSet<>(
            allocations.stream()
                .sorted(
                    Comparator.comparing(isDonor::test)
                        .thenComparing(WorkerAllocation.LEAST_USED_FIRST))
                .limit((long) Math.ceil(fraction * allocations.size() * TRANSFER_PARALLELISM))
                .toList());
    return new RangePlacer(
                weights, allocations.stream().filter(leastUsed::contains).toList(), unowned)
            .placeKeyGroups()
        || new RangePlacer(weights, allocations, unowned).placeKeyGroups();
  }

  /** A worker whose splits fill it still gets one key group, so that it no longer counts as new. */
  private void ensureKeyGroup(WorkerAllocation recipient) {
    if (recipient.keyGroupCount > 0) {
      return;
    }
    WorkerAllocation donor =
        Collections.max(
            allocations, Comparator.comparingInt(allocation -> allocation.keyGroupCount));
    int keyGroup = donor.keyGroups.length() - 1;
    if (donor.keyGroupCount > 1 && recipient.hasCapacityFor(keyGroup)) {
      donor.removeKeyGroup(keyGroup);
      recipient.addKeyGroup(keyGroup);
    }
  }
}
