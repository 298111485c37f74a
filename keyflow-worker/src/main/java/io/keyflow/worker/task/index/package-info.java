/**
 * Runs a keyed task's index work, and records in checkpoints which indexes are filled. The entry
 * point is {@link IndexDriver}.
 */
@NullMarked
package io.keyflow.worker.task.index;

import org.jspecify.annotations.NullMarked;
