package io.keyflow.coordinator.balance;

import static org.assertj.core.api.Assertions.assertThat;

import io.keyflow.coordinator.assignment.AssignmentPlanner;
import io.keyflow.coordinator.assignment.LoadProfile;
import io.keyflow.protocol.assignment.KeyGroupSets;
import io.keyflow.protocol.control.Assignment;
import io.keyflow.protocol.control.WorkerAssignment;
import io.keyflow.protocol.control.WorkerDescriptor;
import java.util.BitSet;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class HotKeyGroupPlanTest {
  private static final int WORKER_COUNT = 3;
  private static final double[] LOADS = {
    0, 52, 66, 0, 166, 76, 192, 0, 290, 575, 279, 0, 160, 0, 32, 68
  };

  @Test
  void relievesAWorkerWithSeveralHeavyKeyGroups() {
    int[] owners = {1, 1, 1, 1, 1, 2, 1, 1, 3, 2, 3, 3, 3, 3, 3, 3};
    Assignment current = createAssignment(owners);
    var profile = new LoadProfile(LOADS, new double[0], Map.of());
    var planner =
        new AssignmentPlanner(LOADS.length, current, current, 0, Map.of(), Map.of(), profile);
    owners[12] = 1;
    assertThat(planner.measureUsage(createAssignment(owners)).values())
        .as("usages after a move of key group 12")
        .allMatch(usage -> usage.loadUsage() < 1.05);

    Assignment planned = planner.planRebalancing(Set.of(3L), Map.of()).orElseThrow();

    assertThat(planner.measureUsage(planned).values())
        .as("usages after the rebalancing")
        .allMatch(usage -> usage.loadUsage() < 1.25);
  }

  @Test
  void balancesRandomHeavyKeyGroups() {
    var random = new Random(1);
    for (int run = 0; run < 500; run++) {
      double[] loads = random.doubles(LOADS.length, 20, 300).toArray();
      int[] owners = random.ints(LOADS.length, 1, WORKER_COUNT + 1).toArray();
      IntStream.range(0, WORKER_COUNT).forEach(index -> owners[index] = index + 1);
      Assignment current = createAssignment(owners);
      var profile = new LoadProfile(loads, new double[0], Map.of());
      var planner =
          new AssignmentPlanner(loads.length, current, current, 0, Map.of(), Map.of(), profile);

      Assignment planned = planner.planRebalancing(Set.of(1L, 2L, 3L), Map.of()).orElseThrow();

      assertThat(planned.getWorkersList())
          .flatMap(worker -> KeyGroupSets.decode(worker.getKeyGroups()).stream().boxed().toList())
          .containsExactlyInAnyOrderElementsOf(IntStream.range(0, loads.length).boxed().toList());
      assertThat(planner.measureUsage(planned).values())
          .as("usages in run %d", run)
          .allMatch(usage -> usage.loadUsage() < 1.25);
    }
  }

  private static Assignment createAssignment(int[] incarnationByKeyGroup) {
    Assignment.Builder assignment = Assignment.newBuilder();
    for (int incarnation = 1; incarnation <= WORKER_COUNT; incarnation++) {
      var keyGroups = new BitSet();
      for (int keyGroup = 0; keyGroup < incarnationByKeyGroup.length; keyGroup++) {
        keyGroups.set(keyGroup, incarnationByKeyGroup[keyGroup] == incarnation);
      }
      assignment.addWorkers(
          WorkerAssignment.newBuilder()
              .setWorker(
                  WorkerDescriptor.newBuilder()
                      .setIncarnation(incarnation)
                      .setName("worker-" + incarnation)
                      .setMachine("machine-" + incarnation))
              .setKeyGroups(KeyGroupSets.encode(keyGroups)));
    }
    return assignment.build();
  }
}
