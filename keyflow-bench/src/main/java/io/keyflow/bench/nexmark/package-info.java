/**
 * Checks the output of the Nexmark queries, whichever system runs them. The entry points are {@link
 * NexmarkOracle} and {@link NexmarkChecker}. It shares no code with the queries.
 */
@NullMarked
package io.keyflow.bench.nexmark;

import org.jspecify.annotations.NullMarked;
