/**
 * The RESP and HTTP servers of workers and coordinators. The entry point is {@link
 * io.keyflow.query.QueryServer}.
 */
@NullMarked
package io.keyflow.query;

import org.jspecify.annotations.NullMarked;
