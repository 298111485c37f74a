package io.keyflow.worker.task.keyed;

import io.keyflow.protocol.id.AttemptId;

/** What a keyed task is waiting to do. It continues across the handoffs of one attempt (S2). */
record AttemptSchedules(
    AttemptId attempt, WatermarkGate watermarkGate, HeldEventDriver heldEventDriver) {}
