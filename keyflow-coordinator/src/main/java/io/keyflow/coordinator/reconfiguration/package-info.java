/**
 * Adds and removes coordinators (C10, L8). The entry point is {@link Reconfiguration}.
 *
 * <p>Uses the consensus implementation only through {@code io.keyflow.coordinator.log}.
 */
@NullMarked
package io.keyflow.coordinator.reconfiguration;

import org.jspecify.annotations.NullMarked;
