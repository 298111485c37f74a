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
 * @param backupCount the copies of each key group besides its owner's (M10)
 * @param leavingWorkers those outside {@code assignment} whose output needs a holder
 * @param drainingHolders the owners that hold backups only where no other can
 * @param failedHoldersByOwner the holders that each owner uses only as its last choice (M9)
 */
public record BackupConstraints(
    Assignment assignment,
    int backupCount,
    List<WorkerDescriptor> leavingWorkers,
    Set<Long> drainingHolders,
    Map<Long, Set<Long>> failedHoldersByOwner,
    OptionalMoves optionalMoves) {
  /** Which backups move although their holder works and has room. Each move costs a seed. */
  public enum OptionalMoves {
    NONE,
    /** Holders that have far more than their share give up the excess. */
    EXCESS_SHARES,
    /** Backups move to the {@link PartnerMachines} of their owner. */
    TO_PARTNERS
  }
}
