/**
 * What all tasks share: the mailbox, the epoch, output and snapshots. A task is a duty cycle that
 * runs a part of the job, and its thread outlives attempts.
 */
@NullMarked
package io.keyflow.worker.task;

import org.jspecify.annotations.NullMarked;
