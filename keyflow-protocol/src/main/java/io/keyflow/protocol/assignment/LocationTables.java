package io.keyflow.protocol.assignment;

import io.keyflow.protocol.NodeAddress;
import io.keyflow.protocol.control.Assignment;
import io.keyflow.protocol.control.Registry;
import io.keyflow.protocol.control.WorkerAssignment;
import io.keyflow.protocol.control.WorkerDescriptor;
import io.keyflow.routing.LocationTable;
import io.keyflow.routing.WorkerLocation;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.function.Function;

/** Derives the clients' location table, so that coordinators and workers serve the same one. */
public final class LocationTables {
  private LocationTables() {}

  /**
   * Returns the table of an ownership epoch. {@code assignment} must not be empty, as it is while
   * the job is stopped.
   */
  public static LocationTable createTable(
      String clusterId, long epoch, Assignment assignment, Registry registry) {
    return createTable(clusterId, epoch, assignment, registry, LocationTables::getClientAddress);
  }

  /** Returns {@code table} with the addresses at which nodes reach each other. */
  public static LocationTable convertToInternalTable(LocationTable table, Assignment assignment) {
    return assignment.getWorkersList().stream()
            .allMatch(member -> member.getWorker().getClientHost().isEmpty())
        ? table
        : createTable(
            table.getClusterId(),
            table.getEpoch(),
            assignment,
            Registry.getDefaultInstance(),
            LocationTables::getAdvertisedAddress);
  }

  /** Returns the address of the RESP and HTTP ports of {@code worker} for clients. */
  public static NodeAddress getClientAddress(WorkerDescriptor worker) {
    return worker.getClientHost().isEmpty()
        ? getAdvertisedAddress(worker)
        : new NodeAddress(worker.getClientHost(), worker.getClientPort());
  }

  private static NodeAddress getAdvertisedAddress(WorkerDescriptor worker) {
    return new NodeAddress(worker.getHost(), worker.getPort());
  }

  private static LocationTable createTable(
      String clusterId,
      long epoch,
      Assignment assignment,
      Registry registry,
      Function<WorkerDescriptor, NodeAddress> addressSelector) {
    BitSet unregistered = BitSet.valueOf(registry.getUnregisteredWorkers().toByteArray());
    List<WorkerLocation> locations = new ArrayList<>();
    for (WorkerAssignment member : assignment.getWorkersList()) {
      WorkerDescriptor worker = member.getWorker();
      NodeAddress address = addressSelector.apply(worker);
      locations.add(
          new WorkerLocation(
              worker.getName(),
              address.getRespEndpoint(),
              address.getHttpEndpoint(),
              KeyGroupSets.listRanges(member.getKeyGroups()),
              !unregistered.get(locations.size())));
    }
    return new LocationTable(clusterId, epoch, locations);
  }
}
