/**
 * Applies events and timers to the key groups of one stage. The entry point is {@link KeyedTask}.
 */
@NullMarked
package io.keyflow.worker.task.keyed;

import org.jspecify.annotations.NullMarked;
