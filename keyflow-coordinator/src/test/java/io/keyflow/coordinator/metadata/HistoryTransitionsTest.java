package io.keyflow.coordinator.metadata;

import static org.assertj.core.api.Assertions.assertThat;

import io.keyflow.protocol.history.HistoryUpdate;
import io.keyflow.protocol.history.StoredIncident;
import io.keyflow.protocol.level.FeatureLevels;
import io.keyflow.protocol.metadata.ClusterMetadata;
import io.keyflow.protocol.metadata.MetadataCommand;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;

class HistoryTransitionsTest {
  private static final StoredIncident OPEN =
      StoredIncident.newBuilder().setId(1).setKind("OVERLOAD").setStartTimeMillis(5).build();
  private static final StoredIncident ENDED = OPEN.toBuilder().setEndTimeMillis(9).build();

  private final MetadataStateMachine stateMachine = new MetadataStateMachine();

  @Test
  void ignoresAnUpdateThatALaterOneHasOvertaken() {
    applyUpdate(2, ENDED);
    applyUpdate(1, OPEN);

    assertThat(stateMachine.getHistory().getIncidentsList()).containsExactly(ENDED);
  }

  @Test
  void passesThroughASnapshotWithoutChangingTheMetadata() throws IOException {
    applyUpdate(1, OPEN);
    ClusterMetadata metadata = stateMachine.getMetadata();
    applyUpdate(2, ENDED);
    var restored = new MetadataStateMachine();

    restored.restoreSnapshot(stateMachine.createSnapshot());

    assertThat(stateMachine.getMetadata()).isSameAs(metadata);
    assertThat(restored.getMetadata()).isEqualTo(metadata);
    assertThat(restored.getHistory().getIncidentsList()).containsExactly(ENDED);
  }

  @Test
  void keepsRareAndOpenIncidentsDuringAFloodOfOthers() {
    StoredIncident openRecovery = OPEN.toBuilder().setId(2).setKind("RECOVERY").build();
    applyUpdate(1, ENDED);
    applyUpdate(2, openRecovery);

    for (int id = 3; id <= 1000; id++) {
      applyUpdate(
          id, ENDED.toBuilder().setId(id).setKind("RECOVERY").setCause("x".repeat(500)).build());
    }

    List<StoredIncident> incidents = stateMachine.getHistory().getIncidentsList();
    assertThat(incidents).startsWith(ENDED, openRecovery);
    assertThat(incidents.getLast().getId()).isEqualTo(1000);
    assertThat(stateMachine.getHistory().getSerializedSize())
        .isLessThan(HistoryTransitions.MAX_INCIDENT_BYTES + 2000);
  }

  private void applyUpdate(long sequence, StoredIncident incident) {
    MetadataCommand command =
        MetadataCommand.newBuilder()
            .setTerm(1)
            .setRecordHistory(
                HistoryUpdate.newBuilder().setSequence(sequence).addIncidents(incident))
            .build();
    stateMachine.applyCommand(
        1, LogEntries.encodeCommand(command, FeatureLevels.getHighestLevel()));
  }
}
