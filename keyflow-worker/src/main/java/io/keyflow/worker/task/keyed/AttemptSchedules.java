package io.keyflow.worker.task.keyed;

import io.keyflow.worker.task.JobClock;

/**
 * What a keyed task is waiting to do. It continues across the handoffs of one attempt (S2).
 *
 * @param jobClock identifies the attempt
 */
record AttemptSchedules(
    JobClock jobClock, WatermarkGate watermarkGate, HeldEventDriver heldEventDriver) {}
