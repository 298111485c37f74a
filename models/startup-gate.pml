/*
 * The start of a coordinator with an old disk (C6), also while the members change. `models/check`
 * runs it.
 *
 * Raft elects leaders and commits entries, and changes OLD_VOTERS to NEW_VOTERS by joint consensus.
 * Member 0 may restart at any step, with its disk or with none of its entries and votes. The
 * properties: a term has one leader, no leader lacks a committed entry of an earlier term, and the
 * restarted member's poll covers every entry that was committed before its start.
 *
 * Abstractions:
 * - A leader appends one entry after its election, and then those of the change. A log is a set of
 *   bits, three for each term, so the more recent log is the greater number.
 * - A reply arrives at once, but its receiver can count it at any later time.
 * - A poll reads all its witnesses at one instant.
 *
 * Each BREAK_* macro removes one rule, and must violate a property.
 */
#define MEMBER_COUNT 5
#ifndef OLD_VOTERS
#define OLD_VOTERS 31
#endif
#ifndef NEW_VOTERS
#define NEW_VOTERS OLD_VOTERS
#endif
#ifndef CANDIDATES
#define CANDIDATES 6
#endif
#ifndef LAST_TERM
#define LAST_TERM 2
#endif

/* A set has one bit for each member. */
#define BIT(m) (1 << (m))
#define COUNT(s) (((s) & 1) + ((s) >> 1 & 1) + ((s) >> 2 & 1) + ((s) >> 3 & 1) + ((s) >> 4 & 1))
#define MAJORITY(voters) (COUNT(voters) / 2 + 1)
#define PEERS ((OLD_VOTERS | NEW_VOTERS) & ~BIT(0))

#define FIRST_ENTRY(t) (1 << 3 * ((t) - 1))
#define JOINT_ENTRY(t) (2 * FIRST_ENTRY(t))
#define FINAL_ENTRY(t) (4 * FIRST_ENTRY(t))
#define OWN_ENTRIES(m) (entries[m] & ~(FIRST_ENTRY(term[m]) - 1))
#define HAS_JOINT(entries) (((entries) & 146) != 0)
#define HAS_FINAL(entries) (((entries) & 292) != 0)
#define IS_MAJORITY(set, voters) (COUNT((set) & (voters)) >= MAJORITY(voters))
#define IS_QUORUM(set, entries) ((HAS_FINAL(entries) || IS_MAJORITY(set, OLD_VOTERS)) && \
    (!HAS_JOINT(entries) || IS_MAJORITY(set, NEW_VOTERS)))

#define FOLLOWER 0
#define CANDIDATE 1
#define LEADER 2

byte term[MEMBER_COUNT], role[MEMBER_COUNT];
short entries[MEMBER_COUNT];
byte voted_members;

/* The votes of a candidate, or the acknowledgements of a leader's last entry. */
byte replies[MEMBER_COUNT];

/* The entries that a leader has committed in their own term. They imply all entries before them. */
short committed;
bit is_final_committed;
byte terms_with_leader;

/* The gate of member 0. It passes appends after its first poll, and votes after a complete one. */
#define OPEN 0
#define CLOSED 1
#define FOLLOWING 2
byte gate, first_polled_term;
short committed_before_start, minimum_entries;

/* The candidates from before its start. A member refuses them once it knows of that start. */
byte earlier_candidates, refused_candidates[MEMBER_COUNT];

/* Temporaries, which are 0 between steps. */
byte i, polled_term, leader_term, later_witnesses;
short polled_entries, all_entries;

#define IS_REACHABLE(m) (m != 0 || gate != CLOSED)
#define PASSES_GATE(m, c) (m != 0 || (gate == OPEN && entries[c] >= minimum_entries))

/* An earlier candidate may hold a vote that member 0 has forgotten. */
#ifdef BREAK_EARLIER_CANDIDATE
#define REFUSES_CANDIDATE(m, c) false
#else
#define REFUSES_CANDIDATE(m, c) (refused_candidates[m] & BIT(c))
#endif

inline reset_role(m, next_role) {
  role[m] = next_role;
  replies[m] = (next_role == FOLLOWER -> 0 : BIT(m));
  earlier_candidates = earlier_candidates & ~BIT(m);
  for (i : 0 .. MEMBER_COUNT - 1) { refused_candidates[i] = refused_candidates[i] & ~BIT(m) }
  i = 0
}

inline adopt_term(m, c) {
  if
  :: term[c] > term[m] ->
     term[m] = term[c];
     voted_members = voted_members & ~BIT(m);
     reset_role(m, FOLLOWER)
  :: else
  fi
}

inline count_reply(m, c) {
  voted_members = voted_members | BIT(m);
  replies[c] = replies[c] | BIT(m)
}

/* The requests of candidate or leader c to member m. */
proctype Link(byte c; byte m) {
end:
  do
  :: d_step { role[c] != FOLLOWER && IS_REACHABLE(m) && term[c] > term[m] -> adopt_term(m, c) }
  :: d_step {
       role[c] == CANDIDATE && term[c] == term[m] && !(voted_members & BIT(m)) &&
           entries[c] >= entries[m] && PASSES_GATE(m, c) && !REFUSES_CANDIDATE(m, c) ->
       count_reply(m, c)
     }
  :: d_step {
       role[c] == LEADER && term[c] == term[m] && IS_REACHABLE(m) ->
       entries[m] = entries[c];
       reset_role(m, FOLLOWER);
       count_reply(m, c)
     }
  od
}

proctype RunCandidate(byte c) {
end:
  do
  :: d_step {
       term[c] < LAST_TERM && PASSES_GATE(c, c) ->
       term[c]++;
       voted_members = voted_members | BIT(c);
       reset_role(c, CANDIDATE)
     }
  :: d_step {
       role[c] == CANDIDATE && IS_QUORUM(replies[c], entries[c]) ->
       assert(!(terms_with_leader & BIT(term[c])));
       assert((committed & (FIRST_ENTRY(term[c]) - 1) & ~entries[c]) == 0);
       terms_with_leader = terms_with_leader | BIT(term[c]);
       entries[c] = entries[c] | FIRST_ENTRY(term[c]);
       reset_role(c, LEADER)
     }
  :: d_step {
       role[c] == LEADER && IS_QUORUM(replies[c], entries[c]) ->
       committed = committed | OWN_ENTRIES(c);
       is_final_committed = is_final_committed || HAS_FINAL(entries[c]);
       for (i : 0 .. MEMBER_COUNT - 1) {
         assert(role[i] != LEADER || term[i] < term[c] || (entries[c] & ~entries[i]) == 0)
       }
       i = 0
     }
  :: d_step {
       OLD_VOTERS != NEW_VOTERS && role[c] == LEADER && (OWN_ENTRIES(c) & ~committed) == 0 &&
           !HAS_FINAL(entries[c]) ->
       entries[c] = entries[c] |
           (HAS_JOINT(entries[c]) -> FINAL_ENTRY(term[c]) : JOINT_ENTRY(term[c]));
       reset_role(c, LEADER)
     }
  od
}

inline restart_member() {
  gate = CLOSED;
  first_polled_term = 0;
  minimum_entries = 0;
  committed_before_start = committed;
  reset_role(0, FOLLOWER);
  for (i : 1 .. MEMBER_COUNT - 1) {
    earlier_candidates = earlier_candidates | (role[i] == CANDIDATE) << i
  }
  i = 0
}

proctype RestartMember() {
end:
  do
  :: d_step { restart_member() }
  :: d_step {
       term[0] = 0;
       entries[0] = 0;
       voted_members = voted_members & ~BIT(0);
       restart_member()
     }
  od
}

#ifdef BREAK_WITNESS_COUNT
/* A majority, in which the member counts itself. */
#define HAS_WITNESSES(set, voters) IS_MAJORITY((set) | BIT(0), voters)
#else
#define HAS_WITNESSES(set, voters) (COUNT((set) & voters) >= COUNT(voters) - MAJORITY(voters) + 1)
#endif

#ifdef BREAK_LATER_CONFIGURATION
/* The witnesses have not applied the change, and the poll ignores their logs. */
#define NEEDS_NEW_WITNESSES knows_final
#else
#define NEEDS_NEW_WITNESSES (knows_final || HAS_JOINT(all_entries))
#endif

#ifdef BREAK_COMMITTED_CONFIGURATION
/* The newest configuration counts alone, although it may be uncommitted. */
#define NEEDS_OLD_WITNESSES (!knows_final && !HAS_JOINT(all_entries))
#else
#define NEEDS_OLD_WITNESSES (!knows_final)
#endif

#define FOR_EACH_CONFIGURATION(CONDITION, set) \
  ((!NEEDS_OLD_WITNESSES || CONDITION(set, OLD_VOTERS)) && \
   (!NEEDS_NEW_WITNESSES || CONDITION(set, NEW_VOTERS)))
#define HAS_ALL_PEERS(set, voters) (((voters) & ~(set) & ~BIT(0)) == 0)

/* No leader outside the poll can still commit with an acknowledgement that member 0 has lost. */
#ifdef BREAK_ABSENT_LEADER
#define IS_COMPLETE true
#else
#define IS_COMPLETE (FOR_EACH_CONFIGURATION(HAS_ALL_PEERS, witnesses) || \
    (leader_term > 0 && leader_term == polled_term) || \
    FOR_EACH_CONFIGURATION(HAS_WITNESSES, later_witnesses))
#endif

inline read_witnesses() {
  all_entries = entries[0];
  for (i : 1 .. MEMBER_COUNT - 1) {
    if
    :: witnesses & BIT(i) ->
       polled_term = (term[i] > polled_term -> term[i] : polled_term);
       leader_term = (role[i] == LEADER && term[i] > leader_term -> term[i] : leader_term);
       later_witnesses = later_witnesses | (gate != CLOSED && term[i] > first_polled_term) << i;
       polled_entries = (entries[i] > polled_entries -> entries[i] : polled_entries);
       all_entries = all_entries | entries[i]
    :: else
    fi
  }
  i = 0
}

inline apply_poll() {
  if
  :: gate == CLOSED ->
     gate = FOLLOWING;
     first_polled_term = polled_term;
     for (i : 0 .. MEMBER_COUNT - 1) {
       refused_candidates[i] = refused_candidates[i] |
           ((witnesses | BIT(0)) & BIT(i) -> earlier_candidates & ~BIT(i) : 0)
     }
     i = 0;
     earlier_candidates = 0;
#ifndef BREAK_MINIMUM_TERM
     term[0] = (polled_term > term[0] -> polled_term : term[0]);
     voted_members = voted_members | BIT(0)
#endif
  :: else
  fi;
  if
  :: IS_COMPLETE ->
     assert(polled_entries >= committed_before_start);
     committed_before_start = 0;
     gate = OPEN;
#ifndef BREAK_MINIMUM_ENTRY
     minimum_entries = polled_entries
#endif
  :: else
  fi
}

/* knows_final says whether a reply shows that the end of the change is committed. */
proctype PollWitnesses(byte witnesses; bit knows_final) {
end:
  do
  :: d_step {
       (gate != OPEN || entries[0] < minimum_entries) && (!knows_final || is_final_committed) ->
       read_witnesses();
       if
       :: FOR_EACH_CONFIGURATION(HAS_WITNESSES, witnesses) -> apply_poll()
       :: else
       fi;
       polled_term = 0;
       leader_term = 0;
       later_witnesses = 0;
       polled_entries = 0;
       all_entries = 0
     }
  od
}

init {
  byte c, m;
  atomic {
    for (c : 0 .. MEMBER_COUNT - 1) {
      if
      :: CANDIDATES & BIT(c) ->
         run RunCandidate(c);
         for (m : 0 .. MEMBER_COUNT - 1) {
           if
           :: m != c && ((PEERS | BIT(0)) & BIT(m)) -> run Link(c, m)
           :: else
           fi
         }
      :: else
      fi
    }
    for (m : 1 .. 15) {
      if
      :: (2 * m & ~PEERS) == 0 ->
         run PollWitnesses(2 * m, 0);
         run PollWitnesses(2 * m, 1)
      :: else
      fi
    }
    run RestartMember()
  }
}
