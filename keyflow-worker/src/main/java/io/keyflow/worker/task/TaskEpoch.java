package io.keyflow.worker.task;

import io.keyflow.protocol.id.AttemptId;
import io.keyflow.worker.memory.MemoryQuota;
import io.keyflow.worker.memory.OffloadPolicy;
import java.util.List;

/**
 * What all tasks of one worker share during one ownership epoch.
 *
 * @param isRecovery whether the epoch starts from a checkpoint, and not from a handoff
 * @param readUpToMillisByStage the cluster time up to which each stage's initial state reflects all
 *     input (Q3), or 0 if it is unknown
 */
public record TaskEpoch(
    AttemptId attempt,
    SplitCatalog splits,
    JobClock jobClock,
    OutputQuota outputQuota,
    MemoryQuota memoryQuota,
    OffloadPolicy offloadPolicy,
    BackupFeed backups,
    TaskListener listener,
    boolean isRecovery,
    List<Long> readUpToMillisByStage) {}
