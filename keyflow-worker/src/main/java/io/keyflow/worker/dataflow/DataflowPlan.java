package io.keyflow.worker.dataflow;

import io.keyflow.protocol.control.Assignment;
import io.keyflow.protocol.manifest.InputPosition;
import io.keyflow.worker.task.RollbackMode;

/**
 * One worker's view of an attempt.
 *
 * @param assignment all members. A worker that is not among them frees its state and reports
 *     nothing
 * @param input this worker's splits and the stage clocks, as of {@code restoreCheckpointId} (R1)
 */
public record DataflowPlan(
    long attempt,
    Assignment assignment,
    long restoreCheckpointId,
    InputPosition input,
    RollbackMode rollbackMode) {}
