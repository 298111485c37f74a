/**
 * Sends rejected records into the job again on the request of an operator. The entry point is
 * {@link ReplayTask}.
 */
@NullMarked
package io.keyflow.worker.task.replay;

import org.jspecify.annotations.NullMarked;
