package io.keyflow.coordinator.raft;

import io.keyflow.protocol.coordinators.CoordinatorReport;
import java.util.Optional;

/**
 * The result of the latest poll of one address.
 *
 * @param report present if a node of this cluster, or of none, has replied
 * @param failure empty text if that node is the process that this one takes for the member there
 */
record PeerReply(Optional<CoordinatorReport> report, String failure) {
  static final PeerReply PENDING = ofFailure("it has not been reached yet");

  static PeerReply ofFailure(String failure) {
    return new PeerReply(Optional.empty(), failure);
  }

  Optional<CoordinatorReport> findMemberReport(String name) {
    return report.filter(present -> failure.isEmpty() && present.getRaftName().equals(name));
  }
}
