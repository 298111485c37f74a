package io.keyflow.tests.simulation.cluster;

import io.keyflow.coordinator.operation.CoordinatorOperations;
import io.keyflow.coordinator.rejected.RecordSelection;
import io.keyflow.coordinator.rejected.RejectedRecordEditor;
import io.keyflow.coordinator.rejected.Removal;
import io.keyflow.protocol.control.HeldEvent;
import io.keyflow.protocol.control.HeldEventsRequest;
import io.keyflow.tests.simulation.workload.CountingJob;
import io.keyflow.testsupport.runtime.EventQueue;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.NoSuchFileException;
import java.util.List;
import java.util.Set;

/**
 * Runs {@code keyflow rejected} for refused output and held events. A command may fail or have an
 * unknown outcome.
 */
public record SimulatedOperator(SimulatedCluster cluster) {
  private static final RecordSelection OUTPUT =
      new RecordSelection(Set.of(), RecordSelection.OUTPUT, null, null, null, null, null);

  public void setAsideOutput() {
    SimulatedCoordinator leader = cluster.getLeader();
    if (leader.getOperations().getMetadata().getCheckpointsCount() > 0) {
      var _ = leader.getRefusedOutput().setAsideOutput(leader.getOperations(), CountingJob.SINK);
    }
  }

  /** Returns the number of records that the command selected. */
  public long resubmitOutput() {
    SimulatedCoordinator leader = cluster.getLeader();
    try {
      Removal removal =
          new RejectedRecordEditor(cluster.getStore().createFaultFreeView(), leader.getProcess())
              .prepareRemoval(leader.getOperations().getMetadata(), OUTPUT, true, _ -> {});
      var _ = removal.commitRemoval(leader.getOperations());
      return removal.recordCount();
    } catch (NoSuchFileException _) {
      return 0; // The coordinator's metadata is outdated.
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Retries the held events whose call timed out, which the job does late or never by itself. */
  public void retryTimedOutEvents() {
    CoordinatorOperations leader = cluster.getLeader().getOperations();
    var _ =
        leader
            .submitHeldEventsRequest(
                HeldEventsRequest.newBuilder()
                    .setAction(HeldEventsRequest.Action.ACTION_LIST)
                    .setLimit(1000)
                    .build())
            .thenAccept(
                heldEvents -> {
                  List<String> ids =
                      heldEvents.stream()
                          .filter(event -> event.getCause().contains("worker.function-timeout"))
                          .map(HeldEvent::getId)
                          .toList();
                  if (!ids.isEmpty()) {
                    var _ =
                        leader.submitHeldEventsRequest(
                            HeldEventsRequest.newBuilder()
                                .setAction(HeldEventsRequest.Action.ACTION_RETRY)
                                .addAllIds(ids)
                                .build());
                  }
                });
  }

  /** Keeps running both commands at random times. */
  public void startRepeating() {
    EventQueue events = cluster.getEvents();
    events.scheduleRepeatedly(() -> events.drawMillis(10, 3000), this::setAsideOutput);
    events.scheduleRepeatedly(() -> events.drawMillis(10, 3000), this::resubmitOutput);
  }
}
