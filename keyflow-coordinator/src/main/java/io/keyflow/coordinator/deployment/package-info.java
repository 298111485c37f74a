/**
 * Replaces the running job (J1, J2). The entry point is {@link DeploymentController}, and {@link
 * DeploymentPlan} has the checks.
 */
@NullMarked
package io.keyflow.coordinator.deployment;

import org.jspecify.annotations.NullMarked;
