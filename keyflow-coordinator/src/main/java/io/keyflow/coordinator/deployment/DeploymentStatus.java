package io.keyflow.coordinator.deployment;

import java.util.List;

/**
 * The progress of one deployment.
 *
 * @param changes what differs from the previous job. Empty if an earlier leader has compared them
 * @param message what the phase waits for, or the cause of a refusal. May be empty
 * @param connectorUris of the new job's sources and sinks, once this leader has loaded it
 */
public record DeploymentStatus(
    String id,
    DeploymentPhase phase,
    List<String> changes,
    String message,
    List<String> connectorUris) {}
