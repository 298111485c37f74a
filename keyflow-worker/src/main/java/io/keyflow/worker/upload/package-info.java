/** Collects the tasks' snapshots, writes the worker's checkpoint object and acknowledges it. */
@NullMarked
package io.keyflow.worker.upload;

import org.jspecify.annotations.NullMarked;
