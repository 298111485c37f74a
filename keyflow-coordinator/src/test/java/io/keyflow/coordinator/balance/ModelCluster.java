package io.keyflow.coordinator.balance;

import static org.assertj.core.api.Assertions.assertThat;

import io.keyflow.coordinator.assignment.AssignmentPlanner;
import io.keyflow.coordinator.assignment.LoadProfile;
import io.keyflow.protocol.assignment.AssignmentUpdates;
import io.keyflow.protocol.assignment.KeyGroupSets;
import io.keyflow.protocol.control.Assignment;
import io.keyflow.protocol.control.WorkerAssignment;
import io.keyflow.protocol.control.WorkerDescriptor;
import io.keyflow.protocol.manifest.SplitId;
import io.keyflow.routing.KeyGroups;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.function.ToDoubleFunction;
import java.util.stream.IntStream;

/** Loads, sizes and an assignment that starts by count. At first all loads and sizes are even. */
final class ModelCluster {
  static final double RECORDS_PER_SECOND = 400_000;

  final double[] loads = new double[KeyGroups.COUNT];
  final double[] bytes = new double[KeyGroups.COUNT];
  final double[] splitLoads;
  final List<WorkerDescriptor> workers = new ArrayList<>();
  final Map<Long, Long> capacities = new HashMap<>();
  final List<SplitId> splits;
  Assignment assignment = Assignment.getDefaultInstance();
  Assignment former = assignment;
  private int startedWorkerCount;

  ModelCluster(int workerCount, int splitCount) {
    Arrays.fill(loads, RECORDS_PER_SECOND / KeyGroups.COUNT);
    Arrays.fill(bytes, 400_000);
    splitLoads = new double[splitCount];
    Arrays.fill(splitLoads, RECORDS_PER_SECOND / splitCount);
    splits =
        IntStream.range(0, splitCount)
            .mapToObj(index -> SplitId.newBuilder().setSource("scans").setSplit("" + index).build())
            .toList();
    IntStream.range(0, workerCount).forEach(_ -> addWorker());
    applyAssignment(createPlanner(LoadProfile.NONE).planAssignment(workers, splits).orElseThrow());
  }

  /** Draws parcel {@code floor(N * u^3)}, and gives split i a load proportional to 1 / (i + 2). */
  void applySkew() {
    int keyCount = 300_000;
    Random random = new Random(1);
    Arrays.fill(loads, 0);
    for (int key = 0; key < keyCount; key++) {
      loads[random.nextInt(loads.length)] +=
          RECORDS_PER_SECOND * (Math.cbrt(key + 1.0) - Math.cbrt(key)) / Math.cbrt(keyCount);
    }
    double sum = IntStream.range(0, splitLoads.length).mapToDouble(i -> 1.0 / (i + 2)).sum();
    Arrays.setAll(splitLoads, index -> RECORDS_PER_SECOND / (index + 2) / sum);
  }

  void addWorker() {
    int index = startedWorkerCount++;
    workers.add(
        WorkerDescriptor.newBuilder()
            .setIncarnation(index + 1L)
            .setName("worker-" + index)
            .setMachine("machine-" + index / 8)
            .build());
  }

  AssignmentPlanner createPlanner() {
    Map<SplitId, Double> loadBySplit = new HashMap<>();
    splits.forEach(split -> loadBySplit.put(split, getSplitLoad(split)));
    return createPlanner(new LoadProfile(loads, bytes, loadBySplit));
  }

  AssignmentPlanner createPlanner(LoadProfile profile) {
    return new AssignmentPlanner(
        KeyGroups.COUNT,
        assignment,
        former,
        (long) Arrays.stream(bytes).sum(),
        Map.of(),
        capacities,
        profile);
  }

  /** Plans for the present workers, and returns the moved bytes. */
  double replan() {
    return applyAssignment(createPlanner().planAssignment(workers, splits).orElseThrow());
  }

  Set<Long> listIncarnations() {
    return AssignmentUpdates.indexByIncarnation(assignment).keySet();
  }

  /** Relieves every worker that is above its share. */
  double rebalance() {
    return applyAssignment(
        createPlanner().planRebalancing(listIncarnations(), Map.of()).orElseThrow());
  }

  /** Checks that every key group and split has exactly one owner, and returns the moved bytes. */
  double applyAssignment(Assignment next) {
    Map<Long, WorkerAssignment> owners = AssignmentUpdates.indexByIncarnation(assignment);
    var owned = new BitSet();
    double movedBytes = 0;
    for (WorkerAssignment worker : next.getWorkersList()) {
      BitSet keyGroups = getKeyGroups(worker);
      assertThat(owned.intersects(keyGroups)).isFalse();
      owned.or(keyGroups);
      keyGroups.andNot(
          getKeyGroups(
              owners.getOrDefault(
                  worker.getWorker().getIncarnation(), WorkerAssignment.getDefaultInstance())));
      movedBytes += keyGroups.stream().mapToDouble(keyGroup -> bytes[keyGroup]).sum();
    }
    assertThat(owned.cardinality()).isEqualTo(KeyGroups.COUNT);
    assertThat(
            next.getWorkersList().stream()
                .flatMap(worker -> worker.getSplitsList().stream())
                .mapToInt(split -> Integer.parseInt(split.getSplit()))
                .sorted()
                .toArray())
        .isEqualTo(IntStream.range(0, splits.size()).toArray());
    if (next.getWorkersCount() >= former.getWorkersCount()) {
      former = next;
    }
    assignment = next;
    return movedBytes;
  }

  double getLoad(WorkerAssignment worker) {
    return getKeyGroups(worker).stream().mapToDouble(keyGroup -> loads[keyGroup]).sum()
        + worker.getSplitsList().stream().mapToDouble(this::getSplitLoad).sum();
  }

  double getBytes(WorkerAssignment worker) {
    return getKeyGroups(worker).stream().mapToDouble(keyGroup -> bytes[keyGroup]).sum();
  }

  /** Returns the greatest value of a worker over the mean. */
  double computeGreatestRatio(ToDoubleFunction<WorkerAssignment> quantity) {
    var summary = assignment.getWorkersList().stream().mapToDouble(quantity).summaryStatistics();
    return summary.getMax() / summary.getAverage();
  }

  int countRanges() {
    return assignment.getWorkersList().stream()
        .mapToInt(worker -> worker.getKeyGroups().getRunsCount() / 2)
        .sum();
  }

  static BitSet getKeyGroups(WorkerAssignment worker) {
    return KeyGroupSets.decode(worker.getKeyGroups());
  }

  private double getSplitLoad(SplitId split) {
    return splitLoads[Integer.parseInt(split.getSplit())];
  }
}
