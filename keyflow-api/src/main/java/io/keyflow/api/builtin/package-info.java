/**
 * The keyed functions of window and join stages. They use the state and timers that any job has.
 * Jobs create them through {@code KeyedStream}, and do not use this package.
 *
 * <p>Thread ownership: the functions are immutable once the job is defined, and serve all threads.
 */
@NullMarked
package io.keyflow.api.builtin;

import org.jspecify.annotations.NullMarked;
