/**
 * Moves encoded records to the task that owns their key group, with credit-based flow control and
 * barrier alignment. The entry point is {@link io.keyflow.worker.shuffle.Exchange}.
 */
@NullMarked
package io.keyflow.worker.shuffle;

import org.jspecify.annotations.NullMarked;
