/**
 * The backups that hold replicated checkpoints. The entry point is {@link
 * io.keyflow.coordinator.replication.BackupController}.
 */
@NullMarked
package io.keyflow.coordinator.replication;

import org.jspecify.annotations.NullMarked;
