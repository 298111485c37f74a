package io.keyflow.worker.dataflow;

import io.keyflow.protocol.id.AttemptId;
import io.keyflow.worker.task.BackupFeed;
import io.keyflow.worker.task.OutputQuota;

/** What a worker keeps through all epochs of an attempt for as long as it takes part. */
record DataflowAttempt(
    AttemptId number, SnapshotCollector snapshots, OutputQuota outputQuota, BackupFeed backups) {}
