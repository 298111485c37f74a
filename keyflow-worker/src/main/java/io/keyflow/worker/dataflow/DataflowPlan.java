package io.keyflow.worker.dataflow;

import io.keyflow.protocol.control.Assignment;
import io.keyflow.protocol.manifest.InputPosition;

/**
 * One worker's view of an attempt.
 *
 * @param assignment all members. A worker that is not among them frees its state and reports
 *     nothing
 * @param input this worker's splits and the stage clocks, as of {@code restoreCheckpointId} (R1)
 * @param inMemoryRollback false to drop all key groups and restore them from the checkpoint store
 */
public record DataflowPlan(
    long attempt,
    Assignment assignment,
    long restoreCheckpointId,
    InputPosition input,
    boolean inMemoryRollback) {}
