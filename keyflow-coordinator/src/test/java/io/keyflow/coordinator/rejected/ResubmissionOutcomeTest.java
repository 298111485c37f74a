package io.keyflow.coordinator.rejected;

import static org.assertj.core.api.Assertions.assertThat;

import io.keyflow.checkpoint.Resubmissions;
import io.keyflow.protocol.metadata.ClusterMetadata;
import io.keyflow.protocol.rejected.ResubmittedRecord;
import io.keyflow.testsupport.connector.SimulatedStore;
import java.io.IOException;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.node.JsonNodeFactory;
import tools.jackson.databind.node.ObjectNode;

/** An event of a split that the job no longer reads has no origin when it fails again. */
class ResubmissionOutcomeTest {
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void countsAnEventOfARemovedSplitThatIsRejectedOrWaitsAtAHeldKey(boolean isWaiting)
      throws IOException {
    ClusterMetadata.Builder metadata = ClusterMetadata.newBuilder();
    metadata
        .getInputBuilder()
        .addSplitsBuilder()
        .getIdBuilder()
        .setSource("present")
        .setSplit("file");
    var tracker = new FailureTracker(metadata.build());
    ObjectNode event =
        JsonNodeFactory.instance
            .objectNode()
            .put("id", "1")
            .put("stage", "parcels")
            .put("key", "k");
    if (isWaiting) {
      tracker.addEarlierRecord(event, false);
      tracker.addWaitingRecord(event);
    } else {
      tracker.addStoredRecord(event);
    }
    var store = new SimulatedStore();
    try (var writer = new ResubmissionWriter(store, "replay", 1)) {
      writer.writeRecord(
          ResubmittedRecord.newBuilder()
              .setSource("former")
              .setPartition("file")
              .setOffset(7)
              .build());

      assertThat(
              tracker.countFailedRecords(
                  Resubmissions.openResubmission(store, writer.commitResubmission(0)),
                  records ->
                      records.stream()
                          .filter(
                              record -> record.getPartition().isEmpty() && record.getOffset() == 7)
                          .count()))
          .isOne();
    }
  }
}
