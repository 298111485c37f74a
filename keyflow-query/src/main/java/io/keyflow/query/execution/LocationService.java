package io.keyflow.query.execution;

import io.keyflow.query.backend.AttemptLocations;
import io.keyflow.query.backend.QueryBackend;
import io.keyflow.routing.CoordinatorAddresses;
import io.keyflow.routing.Endpoint;
import io.keyflow.routing.LocationTable;
import io.keyflow.routing.NodeStatus;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What this node may tell clients about ownership. A node that has lost contact with the leader
 * tells them nothing, because some clients prefer a stale table to a current one. Thread-safe.
 */
public final class LocationService {
  /** The error text for a node without a current table. */
  public static final String ISOLATED_MESSAGE =
      "This node has no current location table: the cluster is starting, or the leader is unreachable. Retry on any node.";

  public static final String NO_COORDINATORS_MESSAGE =
      "This node does not know the coordinators yet. Retry on any node.";

  private final QueryBackend backend;
  private final Endpoint respAddress;
  private final QueryMetrics metrics;

  public LocationService(QueryBackend backend, Endpoint respAddress, QueryMetrics metrics) {
    this.backend = backend;
    this.respAddress = respAddress;
    this.metrics = metrics;
  }

  /** Returns this node's RESP address for clients. */
  public Endpoint getRespAddress() {
    return respAddress;
  }

  /** Returns the ID of the cluster that this node has joined, or an empty string. */
  public String getClusterId() {
    LocationTable table = backend.getLocationTable();
    return table == null ? "" : table.getClusterId();
  }

  public @Nullable LocationTable getCurrentTable() {
    return backend.isTableCurrent() ? backend.getLocationTable() : null;
  }

  /** Like {@link #getCurrentTable}, with the addresses at which witnesses receive datagrams. */
  public @Nullable LocationTable getCurrentInternalTable() {
    return backend.isTableCurrent() ? backend.getInternalTable() : null;
  }

  /** Returns {@link #getCurrentTable} for a client's request, and counts the request. */
  public @Nullable LocationTable lookUpTable() {
    metrics.countLocationLookup();
    return getCurrentTable();
  }

  /** Like {@link #lookUpTable}, with the table's attempt. */
  public @Nullable AttemptLocations lookUpAttemptLocations() {
    metrics.countLocationLookup();
    return backend.isTableCurrent() ? backend.getAttemptLocations() : null;
  }

  public List<Endpoint> getJoiningWorkers() {
    return backend.getJoiningWorkers();
  }

  /** Is also available without a leader, so that a client can find one. */
  public @Nullable CoordinatorAddresses getCoordinators() {
    return backend.getCoordinators();
  }

  public NodeStatus getStatus() {
    LocationTable table = getCurrentTable();
    if (table == null) {
      return NodeStatus.ISOLATED;
    }
    var state = backend.isReady() ? NodeStatus.State.READY : NodeStatus.State.RECOVERING;
    return new NodeStatus(state, table.getEpoch(), table.getClusterId());
  }
}
