package io.keyflow.bench.network;

import io.keyflow.cli.local.LocalNode;
import io.keyflow.cli.local.NodeCustomizer;
import io.keyflow.cli.local.NodeRole;
import java.io.IOException;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/**
 * Places the nodes of a local cluster on machines, each of which is a network namespace with its
 * own address. A coordinator or broker has a machine to itself. Workers fill machines in the order
 * in which they are added, and share a lock directory only with those on the same machine.
 * Thread-safe.
 */
public final class VirtualMachines implements NodeCustomizer {
  private final VirtualNetwork network = new VirtualNetwork();
  private final int workersPerMachine;
  private final Map<String, String> machinesByNode = new LinkedHashMap<>();
  private final int zoneCount;
  private final Map<String, Integer> zonesByMachine = new HashMap<>();
  private int nextWorkerZone;
  private int workerMachineCount;
  private int freeSlotCount;
  private int coordinatorCount;

  /** With a {@code zoneCount} over 1, coordinators and worker machines take the zones in turn. */
  public VirtualMachines(int workersPerMachine, int zoneCount) throws IOException {
    this.zoneCount = zoneCount;
    this.workersPerMachine = workersPerMachine;
  }

  /** Returns {@code node} and the other nodes on its machine. */
  public synchronized List<String> listNodesBeside(String node) {
    String machine = getMachine(node);
    return machinesByNode.keySet().stream()
        .filter(other -> machine.equals(machinesByNode.get(other)))
        .toList();
  }

  /** Drops every packet to and from the machine of {@code node}, and returns how to stop. */
  public Runnable disconnectMachine(String node) {
    return network.disconnectNode(getMachine(node));
  }

  /** Drops the packets from one node's machine to another's, and returns how to stop. */
  public Runnable dropPackets(String sourceNode, String destinationNode) {
    return network.dropPackets(getMachine(sourceNode), getMachine(destinationNode));
  }

  /** Returns one node of each machine in the zone of {@code node}. Brokers are in no zone. */
  public synchronized List<String> listZoneRepresentatives(String node) {
    Integer zone = zonesByMachine.get(getMachine(node));
    Map<String, String> nodesByMachine = new LinkedHashMap<>();
    machinesByNode.forEach(
        (other, machine) -> {
          if (Objects.equals(zone, zonesByMachine.get(machine))) {
            nodesByMachine.put(machine, other);
          }
        });
    return List.copyOf(nodesByMachine.values());
  }

  /** Places the next worker on a new machine, in the zone of {@code worker}'s lost one. */
  public synchronized void replaceMachine(String worker) {
    nextWorkerZone = Objects.requireNonNull(zonesByMachine.remove(getMachine(worker)));
    freeSlotCount = 0;
  }

  @Override
  public String getHost(String nodeName) {
    return network.getAddress(getMachine(nodeName));
  }

  @Override
  public List<String> getCommandPrefix(LocalNode node) {
    return network.getCommandPrefix(getMachine(node.name()));
  }

  @Override
  public synchronized Map<String, String> getSettings(LocalNode node) {
    String machine = getMachine(node.name());
    Map<String, String> settings = new HashMap<>();
    if (node.role() == NodeRole.WORKER) {
      settings.put("worker.machine", machine);
      // VirtualNetwork has mounted a private tmpfs on /run.
      settings.put("worker.lock-directory", "/run/" + machine);
    }
    if (zoneCount > 1 && node.role() != NodeRole.KAFKA) {
      settings.put(
          "node.zone",
          "zone-" + zonesByMachine.computeIfAbsent(machine, _ -> coordinatorCount++ % zoneCount));
    }
    return settings;
  }

  private synchronized String getMachine(String node) {
    return machinesByNode.computeIfAbsent(
        node, _ -> node.startsWith(NodeRole.WORKER.toString()) ? allocateWorkerSlot() : node);
  }

  private String allocateWorkerSlot() {
    if (freeSlotCount == 0) {
      zonesByMachine.put("machine-" + workerMachineCount, nextWorkerZone);
      nextWorkerZone = (nextWorkerZone + 1) % zoneCount;
      workerMachineCount++;
      freeSlotCount = workersPerMachine;
    }
    freeSlotCount--;
    return "machine-" + (workerMachineCount - 1);
  }
}
