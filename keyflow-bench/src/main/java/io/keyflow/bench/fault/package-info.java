/**
 * Faults that benchmarks and chaos runs inject into a local cluster. The entry point is {@link
 * FaultKind}.
 */
@NullMarked
package io.keyflow.bench.fault;

import org.jspecify.annotations.NullMarked;
