package io.keyflow.query.resp;

import io.keyflow.query.execution.LocationService;
import io.keyflow.routing.LocationTable;
import java.util.LinkedHashSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Sends {@code SMIGRATED}, which lists the slots that a new location table has moved, to the
 * connections that have enabled {@code CLIENT MAINT_NOTIFICATIONS}. A client that misses the push
 * learns of the move from a redirect or a timeout.
 *
 * <p>The push waits for the connection's next read of state. If it were left on an idle connection,
 * redis-py could find it while it reloads its slots, and would then deadlock.
 *
 * <p>Thread ownership: confined to one event loop.
 */
final class MigrationNotifier {
  /**
   * A client connects to every worker but needs only one push. So a push of n times this size is
   * sent by every n-th worker.
   */
  private static final int MAX_MEAN_PUSH_BYTES = 2048;

  private final LocationService locations;
  private final Set<RespConnection> connections = new LinkedHashSet<>();
  private @Nullable LocationTable reportedTable;

  MigrationNotifier(LocationService locations) {
    this.locations = locations;
  }

  /** {@code CLIENT MAINT_NOTIFICATIONS ON|OFF [option value]...}. The options are ignored. */
  void executeCommand(RespConnection connection, RespRequest request, RespWriter writer) {
    String mode = request.getArgumentCount() > 2 ? request.getKeyword(2) : "";
    if (mode.equals("OFF")) {
      connections.remove(connection);
      connection.setPushBeforeRead(null);
    } else if (mode.equals("ON") && writer.isResp3()) {
      publishChange();
      connections.add(connection);
    } else {
      writer.writeError("ERR", "CLIENT MAINT_NOTIFICATIONS expects OFF, or ON after HELLO 3");
      return;
    }
    writer.writeSimpleString("OK");
  }

  void removeConnection(RespConnection connection) {
    connections.remove(connection);
  }

  /** Notifies the connections if the location table has a new epoch. */
  void publishChange() {
    LocationTable previous = reportedTable;
    LocationTable table = locations.getCurrentTable();
    if (table == null) {
      return;
    }
    reportedTable = table;
    if (previous != null && table.getEpoch() > previous.getEpoch() && !connections.isEmpty()) {
      byte[] message =
          TopologyEncoder.encodeMigration(previous, table)
              .filter(push -> isSender(previous, push.length) || isSender(table, push.length))
              .orElse(null);
      connections.forEach(connection -> connection.setPushBeforeRead(message));
    }
  }

  private boolean isSender(LocationTable table, int pushBytes) {
    int stride = Math.ceilDiv(pushBytes, MAX_MEAN_PUSH_BYTES);
    for (int index = 0; index < table.getWorkers().size(); index += stride) {
      if (table.getWorkers().get(index).respAddress().equals(locations.getRespAddress())) {
        return true;
      }
    }
    return false;
  }
}
