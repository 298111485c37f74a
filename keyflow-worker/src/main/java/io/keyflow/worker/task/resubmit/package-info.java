/**
 * Sends rejected records into the job again on the request of an operator. The entry point is
 * {@link ResubmissionTask}.
 */
@NullMarked
package io.keyflow.worker.task.resubmit;

import org.jspecify.annotations.NullMarked;
