package io.keyflow.coordinator.raft;

import io.keyflow.protocol.coordinators.CoordinatorReport;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.protocol.TermIndex;

/** A member's current term and the last entry of its log, or of its snapshot if that is later. */
record MemberPosition(long term, TermIndex lastEntry) {
  static MemberPosition getPosition(CoordinatorReport report) {
    return new MemberPosition(
        report.getTerm(), TermIndex.valueOf(report.getLastEntryTerm(), report.getLastEntryIndex()));
  }

  static MemberPosition readPosition(RaftServer.Division division) {
    TermIndex lastLogEntry = division.getRaftLog().getLastEntryTermIndex();
    var snapshot = division.getStateMachine().getLatestSnapshot();
    TermIndex lastEntry = snapshot == null ? TermIndex.INITIAL_VALUE : snapshot.getTermIndex();
    if (lastLogEntry != null && lastLogEntry.compareTo(lastEntry) > 0) {
      lastEntry = lastLogEntry;
    }
    // Release 0.1.0 did not force the rename of the term file, so after a power loss its
    // stored term can be lower than the log's.
    return new MemberPosition(
        Math.max(division.getInfo().getCurrentTerm(), lastEntry.getTerm()), lastEntry);
  }
}
