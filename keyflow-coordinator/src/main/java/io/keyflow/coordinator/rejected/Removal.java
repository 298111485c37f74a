package io.keyflow.coordinator.rejected;

import io.keyflow.coordinator.operation.CoordinatorOperations;
import io.keyflow.protocol.rejected.OutputCommand;
import io.keyflow.protocol.rejected.RemoveRecords;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/**
 * A prepared resubmission or deletion. It has no effect until the log has applied its command.
 *
 * @param command empty if no record is removed
 * @param skippedCount selected records that cannot be resubmitted, and remain
 */
public record Removal(Optional<RemoveRecords> command, long recordCount, long skippedCount) {
  /** Completes with false if another removal came first, so that this one has no effect. */
  public CompletableFuture<Boolean> commitRemoval(CoordinatorOperations operations) {
    if (command.isEmpty()) {
      return CompletableFuture.completedFuture(true);
    }
    RemoveRecords removal = command.get();
    return operations
        .updateOutput(
            OutputCommand.newBuilder().setRemoveRecords(removal).build(),
            metadata -> metadata.getOutput().getCatalogVersion() != removal.getBaseVersion())
        .thenApply(
            metadata -> metadata.getOutput().getCatalogName().equals(removal.getCatalogName()));
  }
}
