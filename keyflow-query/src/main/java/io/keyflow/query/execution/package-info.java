/**
 * The protocol-independent part of a query. The entry points are {@link
 * io.keyflow.query.execution.ScheduledConnection} and {@link
 * io.keyflow.query.execution.QueryExecutor}.
 */
@NullMarked
package io.keyflow.query.execution;

import org.jspecify.annotations.NullMarked;
