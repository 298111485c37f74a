package io.keyflow.bench.check;

import io.keyflow.api.connector.CheckpointStore;
import io.keyflow.bench.check.Violations.Promise;
import io.keyflow.checkpoint.CheckpointReader;
import io.keyflow.routing.KeyGroups;
import java.io.IOException;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;

/** Checks that the store of a stopped cluster holds what was last confirmed as saved. */
public final class StoreChecker {
  private StoreChecker() {}

  /**
   * Reads every block, with its checksum, of the latest checkpoint that {@code events} completed.
   */
  public static void checkLatestCheckpoint(
      List<Event> events, CheckpointStore store, Violations violations) {
    events.stream()
        .filter(event -> event.type().equals("checkpoint_completed"))
        .max(Comparator.comparingLong(Event::checkpointId))
        .ifPresent(
            completion -> {
              try {
                readAllBlocks(
                    CheckpointReader.openCheckpoint(
                        store, String.valueOf(completion.manifest()), completion.checkpointId()));
              } catch (IOException exception) {
                violations.addViolation(
                    Promise.P6,
                    "Completed checkpoint %d is unreadable: %s"
                        .formatted(completion.checkpointId(), exception));
              }
            });
  }

  private static void readAllBlocks(CheckpointReader reader) throws IOException {
    var keyGroups = new BitSet();
    keyGroups.set(0, KeyGroups.COUNT);
    List<String> stages =
        reader.getManifest().getObjectsList().stream()
            .flatMap(object -> object.getStagesList().stream())
            .map(blocks -> blocks.getStage())
            .distinct()
            .toList();
    for (String stage : stages) {
      reader.readState(stage, keyGroups, (_, _, _) -> {});
    }
  }
}
