package io.keyflow.worker.shuffle;

import static org.assertj.core.api.Assertions.assertThat;

import io.keyflow.protocol.assignment.Grid;
import io.keyflow.protocol.control.Assignment;
import io.keyflow.protocol.control.WorkerDescriptor;
import io.keyflow.runtime.config.Settings;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class GatewayTopologyTest {
  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 9})
  void reachesEveryOwnerOverChannelsOnWhichBothEndsAgree(int machineCount) {
    List<WorkerDescriptor> workers = createUnevenWorkers(machineCount);
    var topology = new GatewayTopology(workers);

    for (int source = 0; source < workers.size(); source++) {
      for (int hop = 0; hop < topology.getHopCount(); hop++) {
        assertThat(topology.listReceivers(hop, source)).isSorted().contains(source);
        for (int receiver : topology.listReceivers(hop, source)) {
          assertThat(topology.listSenders(hop, receiver)).contains(source);
        }
        for (int sender : topology.listSenders(hop, source)) {
          assertThat(topology.listReceivers(hop, sender)).contains(source);
        }
      }
      for (int owner = 0; owner < workers.size(); owner++) {
        int sender = source;
        for (int hop = 0; hop < topology.getHopCount(); hop++) {
          int receiver = topology.getReceiver(hop, sender, owner);
          assertThat(topology.listReceivers(hop, sender)).contains(receiver);
          sender = receiver;
        }
        assertThat(sender).isEqualTo(owner);
      }
    }
  }

  @Test
  void hasOneGatewayOnAMachineWithManyMoreTasksThanCores() {
    var worker =
        WorkerDescriptor.newBuilder()
            .setMachine("machine")
            .setKeyedTaskCount(1)
            .setMachineCoreCount(8)
            .build();
    var topology = new GatewayTopology(Collections.nCopies(20, worker));

    assertThat(IntStream.range(0, 20).filter(topology::isGateway)).containsExactly(0);
  }

  @Test
  void hasOneLinkPerPairOfMachinesAndOnePerOtherWorker() {
    assertThat(listConnections(createWorkers(25, 8), false)).hasSize(25 * 24 / 2 + 25 * 7);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 9})
  void needsNoNewConnectionAfterTheLossOfAMachineAndOnlySpareOnesAfterThatOfAWorker(
      int machineCount) {
    List<WorkerDescriptor> workers = createUnevenWorkers(machineCount);
    Set<Set<Long>> usedConnections = listConnections(workers, false);
    Set<Set<Long>> openConnections = listConnections(workers, true);

    for (WorkerDescriptor lost : workers) {
      assertThat(
              listConnectionsOf(workers, worker -> !worker.getMachine().equals(lost.getMachine())))
          .isSubsetOf(usedConnections);
      assertThat(listConnectionsOf(workers, worker -> !worker.equals(lost)))
          .isSubsetOf(openConnections);
    }
  }

  @Test
  void listsSparePeersSymmetrically() {
    List<WorkerDescriptor> workers = createUnevenWorkers(9);
    var topology = new GatewayTopology(workers);

    for (int worker = 0; worker < workers.size(); worker++) {
      for (int peer : topology.listSparePeers(worker)) {
        assertThat(topology.listSparePeers(peer)).contains(worker);
      }
    }
  }

  @ParameterizedTest
  @CsvSource({"3,8,1", "4,8,3", "25,8,3", "63,16,3", "200,1,2", "100,2,2", "1,200,2"})
  void selectsTheExchangeByTheMachinesAndKeepsItAfterALoss(
      int machineCount, int workersPerMachine, int expectedHopCount) {
    List<WorkerDescriptor> workers = createWorkers(machineCount, workersPerMachine);
    Assignment full = createAssignment(Assignment.getDefaultInstance(), workers);
    int lostCount = machineCount == 1 ? 1 : workersPerMachine;

    assertThat(
            List.of(
                full,
                createAssignment(full, workers.subList(1, workers.size())),
                createAssignment(full, workers.subList(lostCount, workers.size()))))
        .extracting(
            assignment ->
                new Routes(assignment, Settings.bind(ShuffleConfig.class, Map.of()))
                    .getTopology()
                    .getHopCount())
        .containsOnly(expectedHopCount);
  }

  private static Assignment createAssignment(Assignment current, List<WorkerDescriptor> workers) {
    Assignment.Builder assignment = Assignment.newBuilder();
    workers.forEach(worker -> assignment.addWorkersBuilder().setWorker(worker));
    return Grid.assignSlots(current, assignment.build());
  }

  private static List<WorkerDescriptor> createWorkers(int machineCount, int workersPerMachine) {
    return IntStream.range(0, machineCount * workersPerMachine)
        .mapToObj(index -> createWorker(index, index / workersPerMachine, 1))
        .toList();
  }

  /** Machines have 1 to 9 workers of 1 to 8 keyed tasks, which are not adjacent in the list. */
  private static List<WorkerDescriptor> createUnevenWorkers(int machineCount) {
    var random = new Random(1);
    List<WorkerDescriptor> workers = new ArrayList<>();
    for (int machine = 0; machine < machineCount; machine++) {
      for (int count = 9 - machine; count > 0; count--) {
        workers.add(createWorker(workers.size(), machine, 1 << random.nextInt(4)));
      }
    }
    Collections.shuffle(workers, random);
    return workers;
  }

  private static WorkerDescriptor createWorker(int index, int machineIndex, int taskCount) {
    return WorkerDescriptor.newBuilder()
        .setIncarnation(index + 1)
        .setMachine("machine-" + machineIndex)
        .setKeyedTaskCount(taskCount)
        .build();
  }

  private static Set<Set<Long>> listConnectionsOf(
      List<WorkerDescriptor> workers, Predicate<WorkerDescriptor> isSurvivor) {
    return listConnections(workers.stream().filter(isSurvivor).toList(), false);
  }

  private static Set<Set<Long>> listConnections(
      List<WorkerDescriptor> workers, boolean includesSpares) {
    var topology = new GatewayTopology(workers);
    Set<Set<Long>> connections = new HashSet<>();
    for (int worker = 0; worker < workers.size(); worker++) {
      List<int[]> peers = new ArrayList<>();
      for (int hop = 0; hop < topology.getHopCount(); hop++) {
        peers.add(topology.listReceivers(hop, worker));
      }
      if (includesSpares) {
        peers.add(topology.listSparePeers(worker));
      }
      long incarnation = workers.get(worker).getIncarnation();
      peers.stream()
          .flatMapToInt(Arrays::stream)
          .mapToLong(peer -> workers.get(peer).getIncarnation())
          .filter(peer -> peer != incarnation)
          .forEach(peer -> connections.add(Set.of(incarnation, peer)));
    }
    return connections;
  }
}
