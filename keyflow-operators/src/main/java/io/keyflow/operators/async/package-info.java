/**
 * The calls of a {@code mapAsync} stage: their capacity, timeouts and retries. The entry point is
 * {@link io.keyflow.operators.async.CallScheduler}. Nothing here is in a checkpoint; the package
 * {@code held} stores the events.
 */
@NullMarked
package io.keyflow.operators.async;

import org.jspecify.annotations.NullMarked;
