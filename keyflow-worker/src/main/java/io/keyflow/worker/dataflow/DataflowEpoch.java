package io.keyflow.worker.dataflow;

import io.keyflow.protocol.id.OwnershipEpoch;
import io.keyflow.worker.memory.MemoryQuota;
import io.keyflow.worker.memory.OffloadPolicy;
import io.keyflow.worker.shuffle.EpochChannels;

/**
 * The channels of one worker in one ownership epoch, and the tasks' connections to them.
 *
 * @param readsResubmissions whether the worker's resubmission task runs
 */
record DataflowEpoch(
    OwnershipEpoch number,
    EpochTracker tracker,
    EpochChannels channels,
    TaskLauncher launcher,
    MemoryQuota memoryQuota,
    OffloadPolicy offloadPolicy,
    boolean readsResubmissions) {}
