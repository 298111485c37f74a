package io.keyflow.worker.shuffle;

import io.keyflow.protocol.control.WorkerDescriptor;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * Sends the records between two machines over one link. The first hop gathers them at a gateway on
 * the sender's machine, the second leads to a gateway on the owner's machine, and the third to the
 * owner.
 *
 * <p>A machine's first workers are its gateways. The gateway for a pair of machines depends on
 * those two alone, so the loss of a machine needs no new connection.
 */
final class GatewayTopology implements Topology {
  /** One exchange thread can pass on the input and the output of about this many keyed tasks. */
  private static final int TASKS_PER_GATEWAY = 8;

  private static final int GATHER_HOP = 0;
  private static final int REMOTE_HOP = 1;

  private final List<WorkerDescriptor> workers;
  private final List<Machine> machines = new ArrayList<>();
  private final Machine[] machineByWorker;

  GatewayTopology(List<WorkerDescriptor> workers) {
    this.workers = workers;
    Map<String, List<Integer>> membersByMachine = new LinkedHashMap<>();
    for (int worker = 0; worker < workers.size(); worker++) {
      membersByMachine
          .computeIfAbsent(workers.get(worker).getMachine(), _ -> new ArrayList<>())
          .add(worker);
    }
    membersByMachine.forEach((name, members) -> machines.add(new Machine(name, members)));
    machineByWorker = new Machine[workers.size()];
    for (Machine machine : machines) {
      for (int member : machine.members) {
        machineByWorker[member] = machine;
      }
    }
  }

  /**
   * Returns whether a barrier takes at most half as many messages as in the two-hop exchange. The
   * estimate uses the median machine and {@code slotCount}, so that a loss rarely changes it.
   */
  boolean isCheaperThanGrid(int slotCount) {
    Machine median =
        machines.stream()
            .sorted(Comparator.comparingInt(machine -> machine.members.length))
            .toList()
            .get(machines.size() / 2);
    int memberCount = median.members.length;
    double messageCount =
        (double) slotCount / memberCount + 2.0 * memberCount * median.gatewayCount;
    double gridMessageCount = memberCount * 2 * Math.sqrt(slotCount);
    return messageCount <= gridMessageCount / 2;
  }

  @Override
  public int getHopCount() {
    return 3;
  }

  @Override
  public int getReceiver(int hop, int sender, int owner) {
    Machine local = machineByWorker[sender];
    Machine target = machineByWorker[owner];
    if (hop == GATHER_HOP) {
      if (!local.equals(target)) {
        return local.getGateway(target);
      }
      return sender == owner || local.isGateway(sender)
          ? sender
          : local.members[local.getMemberIndex(owner) % local.gatewayCount];
    }
    if (hop == REMOTE_HOP) {
      return local.equals(target) ? sender : target.getGateway(local);
    }
    return owner;
  }

  @Override
  public int[] listReceivers(int hop, int sender) {
    return hop == REMOTE_HOP ? listRemotePeers(sender) : listLocalPeers(sender, hop == GATHER_HOP);
  }

  @Override
  public int[] listSenders(int hop, int receiver) {
    return hop == REMOTE_HOP
        ? listRemotePeers(receiver)
        : listLocalPeers(receiver, hop != GATHER_HOP);
  }

  @Override
  public int[] listSparePeers(int worker) {
    Machine local = machineByWorker[worker];
    var peers = new BitSet();
    // The member after the gateways replaces any of them.
    int count =
        local.getMemberIndex(worker) <= local.gatewayCount
            ? local.members.length
            : local.gatewayCount + 1;
    Arrays.stream(local.members, 0, count).forEach(peers::set);
    for (Machine remote : machines) {
      if (!remote.equals(local)) {
        if (local.getGateway(remote) == worker) {
          peers.or(remote.listSpareGateways(local));
        }
        if (local.listSpareGateways(remote).get(worker)) {
          peers.set(remote.getGateway(local));
        }
      }
    }
    peers.clear(worker);
    return peers.stream().toArray();
  }

  @Override
  public LinkKind getLinkKind(int sender, int receiver) {
    Machine machine = machineByWorker[sender];
    if (!machine.equals(machineByWorker[receiver])) {
      return LinkKind.REMOTE;
    }
    return machine.isGateway(receiver) ? LinkKind.GATHER : LinkKind.SCATTER;
  }

  int getMachineCount() {
    return machines.size();
  }

  boolean isGateway(int worker) {
    return machineByWorker[worker].isGateway(worker);
  }

  /** Returns {@code worker} and either its gateways, or the workers whose gateway it is. */
  private int[] listLocalPeers(int worker, boolean listsGateways) {
    Machine machine = machineByWorker[worker];
    if (!listsGateways) {
      return machine.isGateway(worker) ? machine.members.clone() : new int[] {worker};
    }
    var peers = new BitSet();
    peers.set(worker);
    Arrays.stream(machine.members, 0, machine.gatewayCount).forEach(peers::set);
    return peers.stream().toArray();
  }

  /** Returns {@code worker} and the gateways of other machines to which it has a link. */
  private int[] listRemotePeers(int worker) {
    Machine local = machineByWorker[worker];
    var peers = new BitSet();
    peers.set(worker);
    for (Machine remote : machines) {
      if (!remote.equals(local) && local.getGateway(remote) == worker) {
        peers.set(remote.getGateway(local));
      }
    }
    return peers.stream().toArray();
  }

  /** The workers of one machine, in ascending order. */
  private final class Machine {
    private final int nameHash;
    private final int[] members;
    private final int taskCount;
    private final int coreCount;
    private final int gatewayCount;

    Machine(String name, List<Integer> members) {
      nameHash = name.hashCode();
      this.members = members.stream().mapToInt(Integer::intValue).toArray();
      taskCount =
          members.stream().mapToInt(member -> workers.get(member).getKeyedTaskCount()).sum();
      int reportedCoreCount = workers.get(members.getFirst()).getMachineCoreCount();
      coreCount = reportedCoreCount == 0 ? Integer.MAX_VALUE : reportedCoreCount;
      gatewayCount = computeGatewayCount(members.size(), taskCount);
    }

    /** Tasks beyond the machine's cores add no traffic. */
    private int computeGatewayCount(int memberCount, int memberTaskCount) {
      return Math.clamp(
          Math.ceilDiv(Math.min(memberTaskCount, coreCount), TASKS_PER_GATEWAY), 1, memberCount);
    }

    int getMemberIndex(int worker) {
      return Arrays.binarySearch(members, worker);
    }

    boolean isGateway(int worker) {
      return getMemberIndex(worker) < gatewayCount;
    }

    int getGateway(Machine remote) {
      return members[Math.floorMod(remote.nameHash, gatewayCount)];
    }

    /** Returns the results that {@link #getGateway} can have after the loss of one member. */
    BitSet listSpareGateways(Machine remote) {
      var gateways = new BitSet();
      if (members.length == 1) {
        return gateways;
      }
      for (int lostIndex = 0; lostIndex < members.length; lostIndex++) {
        int remainingTaskCount = taskCount - workers.get(members[lostIndex]).getKeyedTaskCount();
        int index =
            Math.floorMod(
                remote.nameHash, computeGatewayCount(members.length - 1, remainingTaskCount));
        gateways.set(members[index < lostIndex ? index : index + 1]);
      }
      return gateways;
    }
  }
}
