/**
 * The duty cycles that run a job's code: source tasks and keyed tasks. Their threads outlive
 * attempts.
 */
@NullMarked
package io.keyflow.worker.task;

import org.jspecify.annotations.NullMarked;
