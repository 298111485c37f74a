/**
 * Runs the functions and views of a keyed stage on the keyed store. The entry point is {@link
 * io.keyflow.operators.KeyedOperatorFactory}.
 */
@NullMarked
package io.keyflow.operators;

import org.jspecify.annotations.NullMarked;
