package io.keyflow.coordinator.assignment;

import io.keyflow.coordinator.metadata.ReplicaIndex;
import io.keyflow.protocol.assignment.AssignmentUpdates;
import io.keyflow.protocol.assignment.Grid;
import io.keyflow.protocol.assignment.KeyGroupSets;
import io.keyflow.protocol.control.Assignment;
import io.keyflow.protocol.control.CachedKeyGroups;
import io.keyflow.protocol.control.WorkerAssignment;
import io.keyflow.protocol.control.WorkerDescriptor;
import io.keyflow.protocol.manifest.SplitId;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/**
 * Plans the successor of an assignment. Deterministic.
 *
 * @param former the assignment before the latest workers left, or {@code current}
 * @param stateBytes the logical size of all state
 * @param stateBytesByOwner by incarnation, sizes that are more recent than {@code profile}
 * @param capacityBytesByWorker by incarnation; a worker without an entry has its descriptor's
 */
public record AssignmentPlanner(
    int keyGroupCount,
    Assignment current,
    Assignment former,
    long stateBytes,
    Map<Long, Long> stateBytesByOwner,
    Map<Long, Long> capacityBytesByWorker,
    LoadProfile profile) {
  /** A replacement gets its predecessor's share unless another plan is better by this factor. */
  private static final double REPLACEMENT_TOLERANCE = 1.1;

  /** Plans an assignment in which every worker may read every source. */
  public Optional<Assignment> planAssignment(List<WorkerDescriptor> workers, List<SplitId> splits) {
    return planAssignment(workers, splits, Map.of());
  }

  /**
   * Distributes all key groups and {@code splits} over {@code workers}. A current owner gives up
   * key groups only if a worker joins.
   *
   * @param excludedReaders by source, the incarnations that get none of its splits unless no other
   *     worker remains
   * @return empty if there is no worker, or the state exceeds the workers' declared capacity (L6)
   */
  public Optional<Assignment> planAssignment(
      List<WorkerDescriptor> workers,
      List<SplitId> splits,
      Map<String, Set<Long>> excludedReaders) {
    if (workers.isEmpty()) {
      return Optional.empty();
    }
    Optional<Assignment> planned =
        plan(
                current,
                workers,
                splits,
                excludedReaders,
                Set.of(),
                KeyGroupBalancer::distributeKeyGroups)
            .or(
                () ->
                    plan(
                        current,
                        workers,
                        splits,
                        excludedReaders,
                        Set.of(),
                        KeyGroupBalancer::packKeyGroups));
    return Replacements.replaceWorkers(former, current, workers, splits)
        .filter(replaced -> excludedReaders.isEmpty() && fitsCapacity(replaced))
        .filter(replaced -> planned.isEmpty() || isAsBalanced(replaced, planned.get()))
        .map(replaced -> Grid.assignSlots(current, replaced))
        .or(() -> planned);
  }

  /**
   * Like {@link #planAssignment}, for an attempt that reads the store. In a large cluster, each
   * lost worker's share stays in one or a few parts, because every part costs requests for each of
   * that worker's objects.
   */
  public Optional<Assignment> planRestore(
      List<WorkerDescriptor> workers,
      List<SplitId> splits,
      Map<String, Set<Long>> excludedReaders) {
    return planSuccession(current, workers, splits, excludedReaders)
        .or(() -> planAssignment(workers, splits, excludedReaders));
  }

  /**
   * Like {@link #planRestore}, but a lost key group goes to a surviving backup, which usually still
   * has it at the durable checkpoint (M11).
   *
   * @return empty if a worker joins, or the backups' holders lack the capacity
   */
  public Optional<Assignment> planPartialRestore(
      ReplicaIndex replicas,
      List<WorkerDescriptor> workers,
      List<SplitId> splits,
      Map<String, Set<Long>> excludedReaders) {
    return Promotions.promoteSurvivingBackups(replicas, current, workers)
        .flatMap(promoted -> planRemainder(promoted, workers, splits, excludedReaders));
  }

  /**
   * Like {@link #planRestore}, but a joining worker gets the key groups that its disk has (K12).
   *
   * @param cachesByWorker by incarnation
   * @return empty if no such disk has a lost key group, or the workers lack the capacity
   */
  public Optional<Assignment> planCachedRestore(
      Map<Long, CachedKeyGroups> cachesByWorker,
      List<WorkerDescriptor> workers,
      List<SplitId> splits,
      Map<String, Set<Long>> excludedReaders) {
    return CachedShares.claimShares(keyGroupCount, current, workers, splits, cachesByWorker)
        .flatMap(claimed -> planRemainder(claimed, workers, splits, excludedReaders));
  }

  /**
   * Plans an attempt that restores the replicated checkpoint, on those of {@code workers} that hold
   * a part of it.
   *
   * @return empty if they lack a part, or the capacity for it (L6)
   */
  public Optional<Assignment> planPromotions(
      ReplicaIndex replicas,
      List<WorkerDescriptor> workers,
      List<SplitId> splits,
      Map<String, Set<Long>> excludedReaders) {
    return Promotions.promoteBackups(replicas, keyGroupCount, current, workers)
        .flatMap(
            promoted ->
                plan(promoted, listWorkers(promoted), splits, excludedReaders, Set.of(), _ -> true))
        .filter(this::fitsCapacity);
  }

  /** Places the backups of an assignment, keeping those of {@code previous} where possible. */
  public BackupPlacement planBackups(BackupConstraints constraints, BackupPlacement previous) {
    Assignment assignment = constraints.assignment();
    var weights = new Weights(profile, estimateBytes(), assignment.getWorkersCount());
    List<WorkerDescriptor> members = new ArrayList<>(listWorkers(assignment));
    members.addAll(constraints.leavingWorkers());
    return new BackupPlanner(
            weights, createAllocations(members, assignment, weights), constraints, previous)
        .placeBackups();
  }

  /**
   * Moves key groups and splits from some of the current owners to the least used ones. Another
   * owner gives up key groups only to make room for a split or a large key group (S2).
   *
   * @param donors the incarnations of the owners to relieve
   */
  public Optional<Assignment> planRebalancing(
      Set<Long> donors, Map<String, Set<Long>> excludedReaders) {
    List<SplitId> splits =
        current.getWorkersList().stream().flatMap(owner -> owner.getSplitsList().stream()).toList();
    // Without loads, counts would undo a placement of the splits that was made by load.
    return plan(
        current,
        listWorkers(current),
        splits,
        excludedReaders,
        profile.hasLoads() ? donors : Set.of(),
        balancer -> balancer.rebalanceKeyGroups(donors));
  }

  /** Like {@link #planAssignment} for the current owners, but moves no key group. */
  public Optional<Assignment> planSplitMoves(
      List<SplitId> splits, Map<String, Set<Long>> excludedReaders) {
    return plan(current, listWorkers(current), splits, excludedReaders, Set.of(), _ -> true);
  }

  /** Returns, by incarnation, the usage of each worker of {@code assignment}. */
  public Map<Long, WorkerUsage> measureUsage(Assignment assignment) {
    var weights = new Weights(profile, estimateBytes(), assignment.getWorkersCount());
    List<WorkerAllocation> allocations =
        createAllocations(listWorkers(assignment), assignment, weights);
    Targets.updateTargets(allocations, weights);
    Map<Long, WorkerUsage> usages = new LinkedHashMap<>();
    for (WorkerAllocation allocation : allocations) {
      usages.put(
          allocation.worker.getIncarnation(),
          new WorkerUsage(
              allocation.load,
              allocation.bytes,
              allocation.computeUsage(allocation.load, 0),
              allocation.computeUsage(0, allocation.bytes)));
    }
    return usages;
  }

  /** Returns whether every worker that gains key groups in {@code target} can hold its state. */
  public boolean fitsCapacity(Assignment target) {
    double[] bytesByKeyGroup = estimateBytes();
    Map<Long, WorkerAssignment> owners = AssignmentUpdates.indexByIncarnation(current);
    for (WorkerAssignment planned : target.getWorkersList()) {
      BitSet keyGroups = KeyGroupSets.decode(planned.getKeyGroups());
      double plannedBytes = keyGroups.stream().mapToDouble(index -> bytesByKeyGroup[index]).sum();
      keyGroups.andNot(KeyGroupSets.decode(findShare(owners, planned.getWorker()).getKeyGroups()));
      long capacityBytes = getCapacityBytes(planned.getWorker());
      if (!keyGroups.isEmpty() && capacityBytes > 0 && Math.round(plannedBytes) > capacityBytes) {
        return false;
      }
    }
    return true;
  }

  /** Places the key groups that none of {@code workers} has in {@code initial}. */
  private Optional<Assignment> planRemainder(
      Assignment initial,
      List<WorkerDescriptor> workers,
      List<SplitId> splits,
      Map<String, Set<Long>> excludedReaders) {
    return planSuccession(initial, workers, splits, excludedReaders)
        .or(
            () ->
                plan(
                    initial,
                    workers,
                    splits,
                    excludedReaders,
                    Set.of(),
                    KeyGroupBalancer::distributeKeyGroups))
        .filter(this::fitsCapacity);
  }

  private Optional<Assignment> planSuccession(
      Assignment initial,
      List<WorkerDescriptor> workers,
      List<SplitId> splits,
      Map<String, Set<Long>> excludedReaders) {
    return Succession.planSuccession(initial, workers, splits)
        .flatMap(
            succession ->
                plan(
                    succession.inherited(),
                    workers,
                    splits,
                    excludedReaders,
                    Set.of(),
                    balancer ->
                        balancer.distributeShares(
                            succession.remainingShares(), succession.successorCount())))
        .filter(this::fitsCapacity);
  }

  private boolean isAsBalanced(Assignment replaced, Assignment planned) {
    return findGreatestUsage(replaced) <= REPLACEMENT_TOLERANCE * findGreatestUsage(planned);
  }

  private double findGreatestUsage(Assignment assignment) {
    return measureUsage(assignment).values().stream()
        .mapToDouble(WorkerUsage::getUsage)
        .max()
        .orElse(0);
  }

  private Optional<Assignment> plan(
      Assignment initial,
      List<WorkerDescriptor> workers,
      List<SplitId> splits,
      Map<String, Set<Long>> excludedReaders,
      Set<Long> splitDonors,
      Predicate<KeyGroupBalancer> placement) {
    var weights = new Weights(profile, estimateBytes(), workers.size());
    List<WorkerAllocation> allocations = createAllocations(workers, initial, weights);
    SplitBalancer.distributeSplits(weights, allocations, splits, excludedReaders, splitDonors);
    if (!placement.test(new KeyGroupBalancer(weights, allocations))) {
      return Optional.empty();
    }
    return Optional.of(
        Grid.assignSlots(
            current,
            Assignment.newBuilder()
                .addAllWorkers(allocations.stream().map(WorkerAllocation::toAssignment).toList())
                .build()));
  }

  private List<WorkerAllocation> createAllocations(
      List<WorkerDescriptor> workers, Assignment assignment, Weights weights) {
    Map<Long, WorkerAssignment> owners = AssignmentUpdates.indexByIncarnation(assignment);
    Map<String, Integer> workerCountByMachine = new HashMap<>();
    List<WorkerAllocation> allocations = new ArrayList<>();
    for (WorkerDescriptor worker :
        workers.stream().sorted(AssignmentUpdates.WORKER_ORDER).toList()) {
      int indexOnMachine = workerCountByMachine.getOrDefault(worker.getMachine(), 0);
      workerCountByMachine.put(worker.getMachine(), indexOnMachine + 1);
      allocations.add(
          new WorkerAllocation(
              worker,
              indexOnMachine,
              findShare(owners, worker),
              weights,
              getCapacityBytes(worker)));
    }
    return allocations;
  }

  private static WorkerAssignment findShare(
      Map<Long, WorkerAssignment> owners, WorkerDescriptor worker) {
    return owners.getOrDefault(worker.getIncarnation(), WorkerAssignment.getDefaultInstance());
  }

  private static List<WorkerDescriptor> listWorkers(Assignment assignment) {
    return assignment.getWorkersList().stream().map(WorkerAssignment::getWorker).toList();
  }

  private long getCapacityBytes(WorkerDescriptor worker) {
    return capacityBytesByWorker.getOrDefault(
        worker.getIncarnation(), worker.getStateCapacityBytes());
  }

  /**
   * Returns the size of each key group: the measured one, scaled to its owner's latest total. The
   * key groups of an owner without measurements are of equal size.
   */
  private double[] estimateBytes() {
    double[] bytesByKeyGroup = new double[keyGroupCount];
    Arrays.fill(bytesByKeyGroup, (double) stateBytes / keyGroupCount);
    double profileBytes = IntStream.range(0, keyGroupCount).mapToDouble(profile::getBytes).sum();
    double growth = Math.max(1, stateBytes / Math.max(1, profileBytes));
    for (WorkerAssignment owner : current.getWorkersList()) {
      int[] keyGroups = KeyGroupSets.decode(owner.getKeyGroups()).stream().toArray();
      double measuredBytes = Arrays.stream(keyGroups).mapToDouble(profile::getBytes).sum();
      Long latestBytes = stateBytesByOwner.get(owner.getWorker().getIncarnation());
      double scale = latestBytes == null ? growth : latestBytes.doubleValue() / measuredBytes;
      for (int keyGroup : keyGroups) {
        if (measuredBytes > 0) {
          bytesByKeyGroup[keyGroup] = scale * profile.getBytes(keyGroup);
        } else if (latestBytes != null) {
          bytesByKeyGroup[keyGroup] = latestBytes.doubleValue() / keyGroups.length;
        }
      }
    }
    return bytesByKeyGroup;
  }
}
