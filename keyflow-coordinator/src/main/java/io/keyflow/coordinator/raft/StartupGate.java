package io.keyflow.coordinator.raft;

import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import org.apache.ratis.server.protocol.TermIndex;

/**
 * Decides which Raft messages a member may send and accept, on the assumption that it has started
 * with an old or empty disk (invariant C6).
 *
 * <p>Every quorum that included this member also included one of the polled peers. So their highest
 * term bounds the votes that this member has lost, and their highest log position bounds its lost
 * acknowledgements.
 *
 * <p>A leader that was not polled can still complete a quorum with a lost acknowledgement. So a
 * poll of only some peers bounds the log once it includes the leader, or once all of them have left
 * the terms of the first poll. {@link ClusterIdentity#allowsCandidate} does the same for lost
 * votes.
 *
 * <pre>
 * CLOSED     → FOLLOWING   enough peers have replied. Entries and pre-votes pass
 * FOLLOWING  → RESTRICTED  a poll bounds the log. Candidates that have reached the bound get votes
 * RESTRICTED → OPEN        the local log has reached the bound. The term checks stay in force
 * </pre>
 *
 * <p>Thread ownership: thread-safe. No method blocks.
 */
final class StartupGate {
  private enum State {
    CLOSED,
    FOLLOWING,
    RESTRICTED,
    OPEN
  }

  private State state = State.CLOSED;
  private long admissionNanos;
  private long minimumTerm;

  /** Excludes the local term: Ratis must reply with that one, so that the leader learns it. */
  private long minimumLeaderTerm;

  private TermIndex minimumLastEntry = TermIndex.INITIAL_VALUE;

  /** If a peer has an old disk, only this member's log may have a committed entry. */
  private TermIndex initialLocalEntry = TermIndex.INITIAL_VALUE;

  /** Applies one round of polls, started after this process, in which every peer replied. */
  synchronized void applyPoll(MemberPosition local, List<MemberPosition> peers) {
    if (state == State.OPEN) {
      return;
    }
    admitMember(local, peers);
    state = State.RESTRICTED;
    // Replaced and not maximized, because a new leader can truncate an uncommitted entry.
    minimumLastEntry =
        peers.stream()
            .map(MemberPosition::lastEntry)
            .max(Comparator.naturalOrder())
            .orElse(TermIndex.INITIAL_VALUE);
    applyLocalEntry(local.lastEntry());
  }

  /** Applies a round in which enough peers replied, but not all. */
  synchronized void applyPartialPoll(
      MemberPosition local, List<MemberPosition> witnesses, boolean includesLatestLeader) {
    admitMember(local, witnesses);
    if (includesLatestLeader
        || witnesses.stream().allMatch(witness -> witness.term() > minimumLeaderTerm)) {
      applyPoll(local, witnesses);
    }
  }

  private void admitMember(MemberPosition local, List<MemberPosition> peers) {
    if (state == State.CLOSED) {
      minimumLeaderTerm = peers.stream().mapToLong(MemberPosition::term).max().orElse(local.term());
      minimumTerm = Math.max(minimumLeaderTerm, local.term());
      initialLocalEntry = local.lastEntry();
      admissionNanos = System.nanoTime();
      state = State.FOLLOWING;
    }
  }

  /** Returns empty while the gate is closed. */
  synchronized Optional<Duration> getAdmissionAge() {
    return isClosed()
        ? Optional.empty()
        : Optional.of(Duration.ofNanos(System.nanoTime() - admissionNanos));
  }

  synchronized void applyLocalEntry(TermIndex lastEntry) {
    if (state == State.RESTRICTED && lastEntry.compareTo(minimumLastEntry) >= 0) {
      state = State.OPEN;
    }
  }

  synchronized boolean isClosed() {
    return state == State.CLOSED;
  }

  synchronized boolean isFollowing() {
    return state == State.FOLLOWING;
  }

  synchronized boolean isOpen() {
    return state == State.OPEN;
  }

  /** Returns whether the applied state includes every entry committed before this start. */
  synchronized boolean allowsAnswers(TermIndex lastAppliedEntry) {
    return state == State.OPEN
        && lastAppliedEntry.getTerm() >= minimumLeaderTerm
        && lastAppliedEntry.compareTo(initialLocalEntry) >= 0
        && lastAppliedEntry.compareTo(minimumLastEntry) >= 0;
  }

  /** Returns whether to accept AppendEntries or InstallSnapshot. */
  synchronized boolean allowsReplication(long leaderTerm) {
    return state != State.CLOSED && leaderTerm >= minimumLeaderTerm;
  }

  /**
   * Returns whether to pass RequestVote. A pre-vote skips the term check, so that terms can advance
   * past the minimum.
   */
  synchronized boolean allowsVote(long candidateTerm, TermIndex candidateEntry, boolean preVote) {
    return state != State.CLOSED
        && (preVote || (state != State.FOLLOWING && candidateTerm > minimumTerm))
        && (state == State.OPEN || candidateEntry.compareTo(minimumLastEntry) >= 0);
  }
}
