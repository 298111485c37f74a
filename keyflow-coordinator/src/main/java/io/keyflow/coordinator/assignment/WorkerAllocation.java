package io.keyflow.coordinator.assignment;

import io.keyflow.protocol.assignment.AssignmentUpdates;
import io.keyflow.protocol.assignment.KeyGroupSets;
import io.keyflow.protocol.control.WorkerAssignment;
import io.keyflow.protocol.control.WorkerDescriptor;
import io.keyflow.protocol.manifest.SplitId;
import java.util.BitSet;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.Set;

/**
 * One worker's share of an assignment that is being planned. Its <em>usage</em> is the greater of
 * its load and its state size, each relative to the target that {@link Targets} has set.
 *
 * <p>Invariant: {@code load} and {@code bytes} are the sums over {@code keyGroups} and {@code
 * splits}, which therefore change only through the methods.
 */
final class WorkerAllocation {
  /** Breaks ties so that consecutive choices fall on different machines. */
  static final Comparator<WorkerAllocation> ACROSS_MACHINES =
      Comparator.<WorkerAllocation>comparingInt(allocation -> allocation.indexOnMachine)
          .thenComparing(allocation -> allocation.worker, AssignmentUpdates.WORKER_ORDER);

  static final Comparator<WorkerAllocation> LEAST_USED_FIRST =
      Comparator.comparingDouble(WorkerAllocation::getUsage).thenComparing(ACROSS_MACHINES);

  final WorkerDescriptor worker;
  final BitSet keyGroups;
  final Set<SplitId> splits = new LinkedHashSet<>();

  /** Infinite if there is no limit. */
  final double capacityBytes;

  /** Whether the worker has no key groups in the current assignment. */
  final boolean isJoining;

  private final Weights weights;
  private final int indexOnMachine;
  private final double initialLoad;
  int keyGroupCount;
  double load;
  double bytes;
  double targetLoad = 1;
  double targetBytes = 1;

  /** The size up to which the worker gets ranges, however high the load of the others is. */
  double limitBytes;

  WorkerAllocation(
      WorkerDescriptor worker,
      int indexOnMachine,
      WorkerAssignment current,
      Weights weights,
      long capacityBytes) {
    this.capacityBytes = capacityBytes == 0 ? Double.POSITIVE_INFINITY : (double) capacityBytes;
    this.worker = worker;
    this.indexOnMachine = indexOnMachine;
    this.weights = weights;
    keyGroups = KeyGroupSets.decode(current.getKeyGroups());
    keyGroupCount = keyGroups.cardinality();
    isJoining = keyGroupCount == 0;
    load = weights.sumLoad(keyGroups);
    bytes = weights.sumBytes(keyGroups);
    current.getSplitsList().forEach(this::addSplit);
    initialLoad = load;
  }

  void addKeyGroup(int keyGroup) {
    keyGroups.set(keyGroup);
    keyGroupCount++;
    load += weights.getLoad(keyGroup);
    bytes += weights.getBytes(keyGroup);
  }

  void removeKeyGroup(int keyGroup) {
    keyGroups.clear(keyGroup);
    keyGroupCount--;
    load -= weights.getLoad(keyGroup);
    bytes -= weights.getBytes(keyGroup);
  }

  void addSplit(SplitId split) {
    splits.add(split);
    load += weights.getSplitLoad(split);
  }

  void removeSplit(SplitId split) {
    splits.remove(split);
    load -= weights.getSplitLoad(split);
  }

  boolean hasGainedLoad() {
    return load > initialLoad;
  }

  double getUsage() {
    return computeUsage(load, bytes);
  }

  double computeUsage(double assumedLoad, double assumedBytes) {
    return Math.max(assumedLoad / targetLoad, assumedBytes / targetBytes);
  }

  /** Returns the load of the splits and the large key groups. */
  double sumIndivisibleLoad() {
    return splits.stream().mapToDouble(weights::getSplitLoad).sum()
        + weights.sumLoad(weights.selectLarge(keyGroups));
  }

  double getIndivisibleUsage() {
    return computeUsage(sumIndivisibleLoad(), weights.sumBytes(weights.selectLarge(keyGroups)));
  }

  boolean hasCapacityFor(int keyGroup) {
    return bytes + weights.getBytes(keyGroup) <= capacityBytes;
  }

  WorkerAssignment toAssignment() {
    return WorkerAssignment.newBuilder()
        .setWorker(worker)
        .setKeyGroups(KeyGroupSets.encode(keyGroups))
        .addAllSplits(splits)
        .build();
  }
}
