package io.keyflow.worker.control;

import com.google.protobuf.ByteString;
import io.keyflow.protocol.assignment.LocationTables;
import io.keyflow.protocol.control.Assignment;
import io.keyflow.protocol.control.AttemptPreview;
import io.keyflow.protocol.control.Registry;
import io.keyflow.routing.LocationTable;
import java.util.BitSet;

/**
 * What the control plane has derived from an {@link AttemptPreview}.
 *
 * @param table the location table for {@code registry}, in which no member has registered yet
 */
record PreparedAttempt(
    long previewId, Assignment assignment, Registry registry, LocationTable table) {
  static PreparedAttempt create(String clusterId, AttemptPreview preview, Assignment assignment) {
    var unregistered = new BitSet();
    unregistered.set(0, assignment.getWorkersCount());
    Registry registry =
        Registry.newBuilder()
            .setUnregisteredWorkers(ByteString.copyFrom(unregistered.toByteArray()))
            .build();
    LocationTable table =
        LocationTables.createTable(clusterId, preview.getEpoch(), assignment, registry);
    var _ = table.encode(); // The table keeps the result for the clients that will fetch it.
    return new PreparedAttempt(preview.getId(), assignment, registry, table);
  }
}
