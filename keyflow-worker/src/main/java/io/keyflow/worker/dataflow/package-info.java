/**
 * The worker's data plane as its control plane sees it. The entry point is {@link
 * io.keyflow.worker.dataflow.Dataflow}, which assembles the tasks and the shuffle of one worker.
 */
@NullMarked
package io.keyflow.worker.dataflow;

import org.jspecify.annotations.NullMarked;
