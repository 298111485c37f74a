package io.keyflow.protocol.assignment;

import static org.assertj.core.api.Assertions.assertThat;

import io.keyflow.protocol.control.Assignment;
import io.keyflow.protocol.control.Registry;
import io.keyflow.protocol.control.WorkerAssignment;
import io.keyflow.protocol.control.WorkerDescriptor;
import io.keyflow.routing.KeyGroups;
import io.keyflow.routing.LocationTable;
import java.util.BitSet;
import org.junit.jupiter.api.Test;

class LocationTablesTest {
  @Test
  void sendsClientsToTheClientAddressAndWitnessRequestsToTheAdvertisedOne() {
    var keyGroups = new BitSet();
    keyGroups.set(0, KeyGroups.COUNT);
    var worker =
        WorkerDescriptor.newBuilder()
            .setHost("internal")
            .setPort(7000)
            .setClientHost("external")
            .setClientPort(9000);
    Assignment assignment =
        Assignment.newBuilder()
            .addWorkers(
                WorkerAssignment.newBuilder()
                    .setWorker(worker)
                    .setKeyGroups(KeyGroupSets.encode(keyGroups)))
            .build();

    LocationTable table =
        LocationTables.createTable("cluster", 1, assignment, Registry.getDefaultInstance());

    assertThat(table.getOwner(0).respAddress()).hasToString("external:9000");
    assertThat(table.getOwner(0).httpAddress()).hasToString("external:9001");
    assertThat(LocationTables.convertToInternalTable(table, assignment).getOwner(0).respAddress())
        .hasToString("internal:7000");
  }
}
