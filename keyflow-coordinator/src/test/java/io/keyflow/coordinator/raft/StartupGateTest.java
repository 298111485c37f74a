package io.keyflow.coordinator.raft;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.apache.ratis.server.protocol.TermIndex;
import org.junit.jupiter.api.Test;

class StartupGateTest {
  private static final MemberPosition OLD_DISK = new MemberPosition(2, TermIndex.valueOf(2, 10));
  private static final MemberPosition LONGEST_LOG = new MemberPosition(4, TermIndex.valueOf(4, 50));
  private static final MemberPosition HIGHEST_TERM =
      new MemberPosition(5, TermIndex.valueOf(3, 60));

  private final StartupGate gate = new StartupGate();

  @Test
  void rejectsEverythingBeforeBothPeersReply() {
    gate.applyLocalEntry(LONGEST_LOG.lastEntry());

    assertThat(gate.allowsReplication(100)).isFalse();
    assertThat(gate.allowsVote(100, TermIndex.valueOf(99, 1), true)).isFalse();
    assertThat(gate.allowsAnswers(TermIndex.valueOf(99, 1))).isFalse();
  }

  @Test
  void supportsOnlyCandidatesWithEveryPossiblyCommittedEntry() {
    gate.applyPoll(OLD_DISK, List.of(LONGEST_LOG, HIGHEST_TERM));

    assertThat(gate.allowsVote(6, HIGHEST_TERM.lastEntry(), false)).isFalse();
    assertThat(gate.allowsVote(6, HIGHEST_TERM.lastEntry(), true)).isFalse();
    assertThat(gate.allowsVote(6, LONGEST_LOG.lastEntry(), false)).isTrue();
  }

  /**
   * The leader that was not polled can hold a lost acknowledgement of an entry that no peer has.
   */
  @Test
  void pollWithoutTheLeaderBoundsTheLogOnlyAfterAllPeersHaveLeftItsTerms() {
    var later = new MemberPosition(5, LONGEST_LOG.lastEntry());
    gate.applyPartialPoll(LONGEST_LOG, List.of(LONGEST_LOG, LONGEST_LOG, LONGEST_LOG), false);
    gate.applyPartialPoll(LONGEST_LOG, List.of(later, later, LONGEST_LOG), false);

    assertThat(gate.allowsReplication(4)).isTrue();
    assertThat(gate.allowsVote(6, LONGEST_LOG.lastEntry(), true)).isTrue();
    assertThat(gate.allowsVote(6, LONGEST_LOG.lastEntry(), false)).isFalse();
    assertThat(gate.allowsAnswers(LONGEST_LOG.lastEntry())).isFalse();

    gate.applyPartialPoll(LONGEST_LOG, List.of(later, later, later), false);

    assertThat(gate.allowsVote(6, LONGEST_LOG.lastEntry(), false)).isTrue();
  }

  @Test
  void laterPollWithoutTheLeaderDoesNotLowerTheBound() {
    var follower = new MemberPosition(4, TermIndex.valueOf(4, 49));
    gate.applyPartialPoll(OLD_DISK, List.of(LONGEST_LOG, follower, follower), true);
    gate.applyPartialPoll(OLD_DISK, List.of(follower, follower, follower), false);

    assertThat(gate.allowsVote(5, follower.lastEntry(), false)).isFalse();
    assertThat(gate.allowsVote(5, LONGEST_LOG.lastEntry(), false)).isTrue();
  }

  @Test
  void keepsTheTermChecksAfterOpening() {
    gate.applyPoll(OLD_DISK, List.of(LONGEST_LOG, HIGHEST_TERM));
    gate.applyLocalEntry(LONGEST_LOG.lastEntry());

    assertThat(gate.isOpen()).isTrue();
    assertThat(gate.allowsVote(5, LONGEST_LOG.lastEntry(), false)).isFalse();
    assertThat(gate.allowsVote(5, LONGEST_LOG.lastEntry(), true)).isTrue();
    assertThat(gate.allowsReplication(4)).isFalse();
    assertThat(gate.allowsReplication(5)).isTrue();
  }

  @Test
  void laterPollsReplaceTheLogBoundButNotTheTermBound() {
    gate.applyPoll(OLD_DISK, List.of(LONGEST_LOG, HIGHEST_TERM));
    var truncated = new MemberPosition(9, HIGHEST_TERM.lastEntry());
    gate.applyPoll(OLD_DISK, List.of(truncated, truncated));

    assertThat(gate.allowsVote(6, truncated.lastEntry(), false)).isTrue();
  }

  @Test
  void allowsAnswersOnlyAfterApplyingAnEntryOfACurrentTerm() {
    gate.applyPoll(LONGEST_LOG, List.of(LONGEST_LOG, HIGHEST_TERM));

    assertThat(gate.allowsAnswers(LONGEST_LOG.lastEntry())).isFalse();
    assertThat(gate.allowsAnswers(TermIndex.valueOf(6, 51))).isTrue();
  }

  /** One peer has missed an entry, and the other has lost it with its disk. */
  @Test
  void allowsAnswersOnlyAfterApplyingTheEntriesThatOnlyItsOwnLogHas() {
    var stalePeer = new MemberPosition(4, TermIndex.valueOf(4, 40));
    gate.applyPoll(LONGEST_LOG, List.of(stalePeer, OLD_DISK));

    assertThat(gate.allowsAnswers(stalePeer.lastEntry())).isFalse();
    assertThat(gate.allowsAnswers(LONGEST_LOG.lastEntry())).isTrue();
    assertThat(gate.allowsAnswers(TermIndex.valueOf(5, 41))).as("after a truncation").isTrue();
  }
}
