package io.keyflow.tests.simulation.fault;

import io.keyflow.tests.simulation.cluster.SimulatedCluster;
import io.keyflow.tests.simulation.cluster.SimulatedWorker;
import io.keyflow.testsupport.runtime.EventQueue;
import io.keyflow.testsupport.runtime.SimulatedDisk;
import java.time.Duration;
import java.util.List;

/** Injects faults into the workers' disks. Each may cost time, never an answer (K12). */
public record DiskFaults(SimulatedCluster cluster) {
  /** Injects faults at random times and workers. All have ended {@code duration} from now. */
  public void startRandomFaults(Duration duration) {
    EventQueue events = cluster.getEvents();
    long endNanos = events.getNowNanos() + duration.toNanos();
    events.scheduleRepeatedly(
        () -> events.drawMillis(10, 2000),
        () -> {
          long remainingMillis = Duration.ofNanos(endNanos - events.getNowNanos()).toMillis();
          if (remainingMillis > 0) {
            injectFault(
                events.drawElement(List.of(DiskFaultKind.values())),
                events.drawElement(cluster.getWorkers()),
                events.drawMillis(0, Math.min(4000, remainingMillis)));
          }
        });
  }

  /** Injects a fault that ends, or whose worker restarts, after {@code duration}. */
  public void injectFault(DiskFaultKind kind, SimulatedWorker worker, Duration duration) {
    EventQueue events = cluster.getEvents();
    int index = worker.getIndex();
    SimulatedDisk disk = cluster.getDisk(index);
    events.writeTrace(
        "DISK FAULT %s for %d ms (%s)".formatted(kind, duration.toMillis(), worker.getName()));
    switch (kind) {
      case CORRUPT_FILES -> disk.corruptFiles(0.7);
      case LOSE_SOME_FILES -> disk.loseFiles(0.5);
      case LOSE_ALL_FILES -> disk.loseFiles(1);
      case RESTORE_OLD_COPY -> scheduleRestart(index, disk.takeImage(), duration);
      case RESTORE_OTHER_WORKER -> {
        int otherIndex = events.drawElement(cluster.getWorkers()).getIndex();
        scheduleRestart(index, cluster.getDisk(otherIndex).takeImage(), duration);
      }
      case LOSE_POWER -> {
        worker.getProcess().loseMachine();
        events.schedule(duration, () -> cluster.startWorker(index));
      }
      case NO_SPACE -> disk.getNoSpace().activateFor(duration);
      case SLOWDOWN -> disk.getSlowdown().activateFor(duration);
      case STALL -> disk.stallFor(duration);
      case ERRORS -> disk.getIntermittentErrors().activateFor(duration);
    }
  }

  private void scheduleRestart(int workerIndex, SimulatedDisk.Image image, Duration delay) {
    cluster
        .getEvents()
        .schedule(
            delay,
            () -> {
              cluster.getWorkers().stream()
                  .filter(worker -> worker.getIndex() == workerIndex)
                  .forEach(worker -> worker.getProcess().killProcess());
              cluster.getDisk(workerIndex).restoreImage(image);
              cluster.startWorker(workerIndex);
            });
  }
}
