package io.keyflow.coordinator.health;

import io.keyflow.coordinator.membership.WorkerSession;
import io.keyflow.coordinator.status.WaitReason;
import io.keyflow.protocol.NodeAddress;
import io.keyflow.protocol.assignment.LocationTables;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Reports running workers with the same address for clients. Admission cannot refuse them, because
 * a replacement may take over the address of a worker that has yet to be evicted.
 */
final class ClientAddressConflicts {
  private ClientAddressConflicts() {}

  static void collectWaitReasons(List<WorkerSession> members, List<WaitReason> reasons) {
    Map<NodeAddress, String> namesByAddress = new HashMap<>();
    for (WorkerSession member : members) {
      if (member.getDescriptor().getClientHost().isEmpty() || member.isSuspected()) {
        continue;
      }
      NodeAddress address = LocationTables.getClientAddress(member.getDescriptor());
      String otherName = namesByAddress.putIfAbsent(address, member.getName());
      if (otherName != null) {
        reasons.add(
            new WaitReason(
                WaitReason.Code.UNHEALTHY_WORKER,
                member.getName(),
                "%s and %s both send clients to %s, so the keys of one are unreachable. Give each its own node.client-host or node.client-port."
                    .formatted(otherName, member.getName(), address)));
      }
    }
  }
}
