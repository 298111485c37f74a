/**
 * Lease-based fencing of this worker, and proof that another worker's lease has ended with its
 * process.
 */
@NullMarked
package io.keyflow.worker.lease;

import org.jspecify.annotations.NullMarked;
