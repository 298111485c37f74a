/**
 * Derives the load of each operator, and the bottleneck. The entry point is {@link LoadDiagnosis}.
 */
@NullMarked
package io.keyflow.coordinator.diagnosis;

import org.jspecify.annotations.NullMarked;
