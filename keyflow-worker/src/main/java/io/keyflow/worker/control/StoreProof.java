package io.keyflow.worker.control;

import io.keyflow.api.connector.CheckpointStore;
import io.keyflow.checkpoint.ObjectNames;
import io.keyflow.protocol.control.StoreProofCommand;
import io.keyflow.protocol.control.StoreProofStatus;
import io.keyflow.protocol.control.WorkerReport;
import java.io.IOException;
import java.nio.file.NoSuchFileException;

/**
 * Shows the leader that this worker writes to the leader's checkpoint store (N2). The worker keeps
 * the result, so a later leader needs no store to rely on it. Confined to the control thread.
 */
final class StoreProof {
  private final ControlContext context;
  private final CheckpointStore store;
  private StoreProofStatus status = StoreProofStatus.getDefaultInstance();
  private boolean isAccepted;
  private boolean isWriting;

  StoreProof(ControlContext context, CheckpointStore store) {
    this.context = context;
    this.store = store;
  }

  void applyCommand(StoreProofCommand command) {
    if (command.getAccepted()) {
      isAccepted = true;
      context.reports().requestReport();
    } else if (!isAccepted && !isWriting) {
      isWriting = true;
      String name =
          ObjectNames.getProbeName(
              context.link().getClusterId(), context.settings().descriptor().getIncarnation());
      context
          .environment()
          .callBlocking(
              () -> writeIfAbsent(name),
              context.scheduler(),
              this::finishWrite,
              failure ->
                  finishWrite(StoreProofStatus.newBuilder().setError(failure.toString()).build()));
    }
  }

  void addReport(WorkerReport.Builder report) {
    if (!isAccepted) {
      report.setPendingStoreProof(status);
    }
  }

  /** The leader repeats its request, and each write would add a version in a versioned bucket. */
  private StoreProofStatus writeIfAbsent(String name) throws IOException {
    try {
      var _ = store.getObjectSize(name);
    } catch (NoSuchFileException _) {
      store.writeObject(name, new byte[0]);
    }
    return StoreProofStatus.newBuilder().setWritten(true).build();
  }

  private void finishWrite(StoreProofStatus result) {
    isWriting = false;
    status = result;
    context.reports().requestReport();
  }
}
