package io.keyflow.tests.simulation.fault;

import io.keyflow.protocol.metadata.MetadataCommand;
import io.keyflow.tests.simulation.cluster.SimulatedCluster;
import io.keyflow.tests.simulation.cluster.SimulatedCoordinator;
import io.keyflow.tests.simulation.cluster.SimulatedWorker;
import io.keyflow.testsupport.runtime.EventQueue;
import java.time.Duration;
import java.util.List;

/**
 * Injects faults that are too small for a recovery at the steps of each handoff, so that backup
 * links, writers and uploads outlast the handoff that began them (M12, D6). Independent faults
 * rarely coincide like this, and most end the handoff.
 */
public record HandoffFaults(SimulatedCluster cluster) {
  /** Below the timeout of a backup's link. */
  private static final int MAX_REPLY_DELAY_MILLIS = 3400;

  /** Requests handoffs and injects faults for {@code duration}. Each ends within seconds. */
  public void runFaults(Duration duration) {
    EventQueue events = cluster.getEvents();
    long endNanos = events.getNowNanos() + duration.toNanos();
    cluster.addCoordinatorEventListener(
        (type, _) -> {
          if (type.startsWith("handoff_") && events.getNowNanos() < endNanos) {
            events.schedule(Duration.ZERO, () -> injectFaults(type));
          }
        });
    events.scheduleRepeatedly(
        () -> events.drawMillis(10, 3000),
        () -> {
          if (events.getNowNanos() < endNanos) {
            new FaultInjector(cluster).requestMove();
          }
        });
    events.runFor(duration);
  }

  private void injectFaults(String step) {
    switch (step) {
      case "handoff_started" -> {
        runWithProbability(0.6, this::delayFirstReplies);
        runWithProbability(0.2, this::failWriter);
      }
      case "handoff_committed" -> {
        runWithProbability(0.6, this::failWriter);

        runWithProbability(0.6, () -> new FaultInjector(cluster).requestMove());
      }
      case "handoff_switched" -> {
        runWithProbability(
            0.5,
            () -> {
              delayCommands(MetadataCommand.BodyCase.FINISH_HANDOFF);
              delayCommands(MetadataCommand.BodyCase.COMPLETE_CHECKPOINT);
            });
        runWithProbability(0.2, this::delayManifests);
      }
      case "handoff_completed" -> {
        runWithProbability(0.6, () -> injectShortFault(FaultKind.SPURIOUS_ELECTION));
        runWithProbability(0.1, () -> injectShortFault(FaultKind.KILL_WORKER));
      }
      default -> {}
    }
  }

  /** Prefers the workers that join, all of whose backup links are new. */
  private void delayFirstReplies() {
    EventQueue events = cluster.getEvents();
    for (SimulatedWorker worker : cluster.getWorkers()) {
      if (!cluster.getMembers().contains(worker) || events.drawBoolean(0.1)) {
        Duration delay = events.drawMillis(2000, MAX_REPLY_DELAY_MILLIS);
        events.writeTrace(
            "FAULT first replies to %s are %d ms late"
                .formatted(worker.getName(), delay.toMillis()));
        cluster
            .getNetwork()
            .delayFirstReplies(
                worker.getName(),
                worker.getTransferEndpoint().port(),
                delay,
                Duration.ofSeconds(2));
      }
    }
  }

  /** A writer that has failed sends its next parts to a worker after it, which may be leaving. */
  private void failWriter() {
    EventQueue events = cluster.getEvents();
    List<SimulatedWorker> members = cluster.getMembers();
    if (!members.isEmpty()) {
      SimulatedWorker writer =
          events.drawBoolean(0.8) ? members.getLast() : events.drawElement(members);
      Duration duration = events.drawMillis(50, 300);
      events.writeTrace(
          "FAULT %s has no store for %d ms".formatted(writer.getName(), duration.toMillis()));
      writer.getStore().getOutage().activateFor(duration);
    }
  }

  private void delayManifests() {
    EventQueue events = cluster.getEvents();
    SimulatedCoordinator leader = cluster.getLeader();
    Duration delay = events.drawMillis(100, 1500);
    events.writeTrace("FAULT a manifest takes %d ms".formatted(delay.toMillis()));
    leader.getStore().setUploadDuration(".manifest", delay);
    events.schedule(
        events.drawMillis(100, 2000), () -> leader.getStore().setUploadDuration(Duration.ZERO));
  }

  private void delayCommands(MetadataCommand.BodyCase type) {
    Duration delay = cluster.getEvents().drawMillis(300, 2000);
    cluster
        .getEvents()
        .writeTrace("FAULT %s is delayed for %d ms".formatted(type, delay.toMillis()));
    cluster.getConsensus().delayCommands(type, delay);
  }

  private void injectShortFault(FaultKind kind) {
    new FaultInjector(cluster).injectFault(kind, cluster.getEvents().drawMillis(100, 800));
  }

  private void runWithProbability(double probability, Runnable fault) {
    if (cluster.getEvents().drawBoolean(probability)) {
      fault.run();
    }
  }
}
