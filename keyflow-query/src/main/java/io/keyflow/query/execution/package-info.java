/**
 * The protocol-independent part of a query. The entry point is {@link
 * io.keyflow.query.execution.QueryExecutor}.
 */
@NullMarked
package io.keyflow.query.execution;

import org.jspecify.annotations.NullMarked;
