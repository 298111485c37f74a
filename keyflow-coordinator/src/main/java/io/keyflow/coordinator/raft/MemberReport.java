package io.keyflow.coordinator.raft;

import java.util.List;

/**
 * What a member tells a peer that polls it.
 *
 * @param clusterId empty while the member knows no cluster
 * @param fsyncMillis the present latency of the member's disk
 * @param isAdmitted whether its start-up gate passes requests
 * @param memberProcessIds by index, the process that it takes for each member, or 0 before it has
 *     found one. Empty from release 0.2.0.
 */
record MemberReport(
    MemberPosition position,
    long processId,
    long fsyncMillis,
    String clusterId,
    boolean isAdmitted,
    List<Long> memberProcessIds) {
  boolean recognizesProcess(int memberIndex, long memberProcessId) {
    return memberProcessIds.isEmpty()
        || (memberIndex < memberProcessIds.size()
            && memberProcessIds.get(memberIndex) == memberProcessId);
  }
}
