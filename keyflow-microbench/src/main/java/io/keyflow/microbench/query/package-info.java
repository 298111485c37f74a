/**
 * The load client of benchmarks/time_queries.py. The entry point is {@link
 * io.keyflow.microbench.query.QueryBenchmark}.
 */
@NullMarked
package io.keyflow.microbench.query;

import org.jspecify.annotations.NullMarked;
