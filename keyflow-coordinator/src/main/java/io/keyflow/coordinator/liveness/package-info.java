/**
 * Each coordinator's own liveness state of each worker, from heartbeats and from probes of its
 * machine. The entry point is {@link io.keyflow.coordinator.liveness.FailureDetector}.
 */
@NullMarked
package io.keyflow.coordinator.liveness;

import org.jspecify.annotations.NullMarked;
