package io.keyflow.coordinator.restore;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.keyflow.checkpoint.CheckpointReader;
import io.keyflow.checkpoint.OutputRecords;
import io.keyflow.protocol.manifest.HeldRecord;
import io.keyflow.protocol.manifest.Manifest;
import io.keyflow.protocol.manifest.SplitId;
import io.keyflow.testsupport.connector.SimulatedStore;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class InputRepairTest {
  @Test
  void keepsTheHeldRecordsOfASplitThatNoLongerExists() throws IOException {
    Manifest.Builder manifest = Manifest.newBuilder();
    manifest
        .getInputBuilder()
        .addSplitsBuilder()
        .setId(SplitId.newBuilder().setSource("events").setSplit("deleted"))
        .setNextOffset(131)
        .addHeldRecords(HeldRecord.newBuilder().setOffset(43));

    var store = new SimulatedStore();

    InputRepair repair = InputRepair.planRepair(manifest.build(), Map.of());
    manifest
        .setCheckpointId(7)
        .addObjects(OrphanedRecords.writeRecords(repair.droppedSplits(), store, "object", 7));

    assertThat(repair.skippedInput())
        .singleElement()
        .asString()
        .contains("any input from offset 131 is lost");
    List<String> rejected = new ArrayList<>();
    new CheckpointReader(store, manifest.build())
        .readOutput(
            OutputRecords.REJECTED_SINK, (_, value) -> rejected.add(new String(value, UTF_8)));
    assertThat(rejected)
        .singleElement()
        .asString()
        .contains("\"partition\":\"deleted\",\"offset\":43");
  }
}
