/**
 * Open-loop scans and queries against a running cluster. The entry point is {@link LoadGenerator}.
 */
@NullMarked
package io.keyflow.bench.load;

import org.jspecify.annotations.NullMarked;
