package io.keyflow.worker.task;

import io.keyflow.protocol.id.AttemptId;
import io.keyflow.worker.memory.MemoryQuota;

/**
 * What all tasks of one worker share during one ownership epoch.
 *
 * @param isRecovery whether the epoch starts from a checkpoint, and not from a handoff
 */
public record TaskEpoch(
    AttemptId attempt,
    SplitCatalog splits,
    JobClock jobClock,
    OutputQuota outputQuota,
    MemoryQuota memoryQuota,
    BackupFeed backups,
    TaskListener listener,
    boolean isRecovery) {}
