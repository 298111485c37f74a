package io.keyflow.worker;

import io.keyflow.api.connector.CheckpointStore;
import io.keyflow.runtime.NodeEnvironment;
import io.keyflow.worker.control.ControlSettings;
import io.keyflow.worker.control.JobLoader;
import io.keyflow.worker.control.WorkerController;
import io.keyflow.worker.dataflow.TaskGraph;
import io.keyflow.worker.lease.DeathDetector;
import io.keyflow.worker.memory.WorkerMemory;
import io.keyflow.worker.segment.SegmentService;
import io.keyflow.worker.task.WorkerJob;

/**
 * Assembles the control plane and the dataflow of a worker. Both are deterministic, given the
 * environment.
 */
public final class Worker {
  private Worker() {}

  /** Starts a worker that has no query server; its callers use the query backend directly. */
  public static WorkerController start(
      NodeEnvironment environment,
      WorkerSettings settings,
      WorkerJob job,
      JobLoader jobLoader,
      CheckpointStore store,
      long incarnation,
      DeathDetector deathDetector) {
    WorkerController controller =
        createController(
            environment,
            settings,
            job,
            jobLoader,
            store,
            incarnation,
            deathDetector,
            WorkerMemory.ofStateCapacity(settings.worker().stateCapacity().bytes()));
    controller.joinCluster(() -> {});
    return controller;
  }

  static WorkerController createController(
      NodeEnvironment environment,
      WorkerSettings settings,
      WorkerJob job,
      JobLoader jobLoader,
      CheckpointStore store,
      long incarnation,
      DeathDetector deathDetector,
      WorkerMemory memory) {
    var controlSettings =
        new ControlSettings(
            settings.createDescriptor(incarnation, environment.getMachineCoreCount()),
            job.fingerprint(),
            settings.cluster().coordinators(),
            settings.lease(),
            settings.source(),
            settings.worker().restoreParallelism(),
            settings.worker().warmUpDuration());
    return new WorkerController(
        environment,
        controlSettings,
        jobLoader,
        store,
        deathDetector,
        (controlExecutor, listener) ->
            new TaskGraph(
                environment,
                settings.createDataflowSettings(incarnation, job.fingerprint()),
                memory,
                new SegmentService(environment, store),
                job,
                controlExecutor,
                listener));
  }
}
