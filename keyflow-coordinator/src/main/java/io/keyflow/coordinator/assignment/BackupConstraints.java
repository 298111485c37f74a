package io.keyflow.coordinator.assignment;

import io.keyflow.protocol.control.Assignment;
import io.keyflow.protocol.control.WorkerDescriptor;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Which workers a {@link BackupPlacement} is for, and which of them may hold backups. Workers are
 * incarnations.
 *
 * @param leavingWorkers those outside {@code assignment} whose output needs a holder
 * @param drainingHolders the owners that hold backups only where no other can
 * @param failedHoldersByOwner the holders that each owner uses only as its last choice (M9)
 * @param rebalancesHolders whether holders that have far more than their share give up the excess
 */
public record BackupConstraints(
    Assignment assignment,
    List<WorkerDescriptor> leavingWorkers,
    Set<Long> drainingHolders,
    Map<Long, Set<Long>> failedHoldersByOwner,
    boolean rebalancesHolders) {}
