/**
 * Calls the job's code in a transaction, and supervises each call. The entry point is {@link
 * FunctionCaller}.
 */
@NullMarked
package io.keyflow.operators.call;

import org.jspecify.annotations.NullMarked;
