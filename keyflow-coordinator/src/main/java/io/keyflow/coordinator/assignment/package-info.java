/**
 * Pure functions that distribute key groups and splits. The entry point is {@link
 * AssignmentPlanner}.
 */
@NullMarked
package io.keyflow.coordinator.assignment;

import org.jspecify.annotations.NullMarked;
