package io.keyflow.coordinator.raft;

/**
 * What a member tells a peer that polls it.
 *
 * @param clusterId empty while the member knows no cluster
 * @param fsyncMillis the present latency of the member's disk
 */
record MemberReport(MemberPosition position, long processId, long fsyncMillis, String clusterId) {}
