/**
 * Copies of each key group, and of unpublished output, in another worker's memory (M1 to M7). A
 * handoff's future owner is seeded in the same way ({@link
 * io.keyflow.worker.backup.HandoffStreams}). {@link io.keyflow.worker.backup.BackupSender} is the
 * owner's side, and {@link io.keyflow.worker.backup.BackupHolder} the backup's.
 */
@NullMarked
package io.keyflow.worker.backup;

import org.jspecify.annotations.NullMarked;
