/**
 * The functions that job authors implement. One instance serves all threads of a worker, so a
 * function keeps its data in keyed state, never in mutable fields.
 */
@NullMarked
package io.keyflow.api.function;

import org.jspecify.annotations.NullMarked;
