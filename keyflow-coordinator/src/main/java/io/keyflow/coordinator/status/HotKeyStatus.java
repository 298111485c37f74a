package io.keyflow.coordinator.status;

/**
 * One of the cluster's busiest keys.
 *
 * @param truncated whether {@code key} is only a prefix
 */
public record HotKeyStatus(
    String stage, String key, boolean truncated, String worker, double recordsPerSecond) {}
