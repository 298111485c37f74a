/**
 * The records that load processes write, and the figures computed from them. Performs no network
 * I/O.
 */
@NullMarked
package io.keyflow.bench.report;

import org.jspecify.annotations.NullMarked;
