package io.keyflow.worker.dataflow;

import io.keyflow.protocol.id.OwnershipEpoch;
import io.keyflow.worker.memory.MemoryQuota;
import io.keyflow.worker.shuffle.EpochChannels;

/**
 * The channels of one worker in one ownership epoch, and the tasks' connections to them.
 *
 * @param readsReplays whether the worker's replay task runs
 */
record DataflowEpoch(
    OwnershipEpoch number,
    EpochTracker tracker,
    EpochChannels channels,
    TaskLauncher launcher,
    MemoryQuota memoryQuota,
    boolean readsReplays) {}
