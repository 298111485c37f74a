package io.keyflow.worker.control;

import io.keyflow.runtime.NodeEnvironment;
import io.keyflow.runtime.Scheduler;
import io.keyflow.worker.dataflow.Dataflow;
import io.keyflow.worker.serving.ServingState;

/** What the components of a worker's control plane share. Confined to the control thread. */
record ControlContext(
    NodeEnvironment environment,
    Scheduler scheduler,
    ControlSettings settings,
    CoordinatorLink link,
    ReportSender reports,
    ServingState serving,
    AttemptLifecycle lifecycle,
    Dataflow dataflow) {}
