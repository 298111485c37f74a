/**
 * Invariant L11: before a worker answers, another machine's clock confirms its lease. {@link
 * io.keyflow.query.witness.LeaseConfirmer} is the entry point, and performs no I/O itself.
 */
@NullMarked
package io.keyflow.query.witness;

import org.jspecify.annotations.NullMarked;
