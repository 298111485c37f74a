/*
 * Leases while the coordinators change (L8), as LeaseGrantor, OwnershipLease and ChangePhase
 * implement them. `models/check` runs it. quorum-lease.pml has the rest of the lease protocol.
 *
 * The log holds up to CHANGE_COUNT changes of the voters and, at any position, one new attempt. The
 * property is P4: the worker of attempt 0 has no lease once a worker of attempt 1 could have one.
 *
 * Nothing forces a node to take a step, which covers pauses, partitions and lost messages. Every
 * coordinator, also a removed one, may restart with a disk of any age at any step of a change, and
 * the leader may be replaced.
 *
 * Abstractions, each of which only adds behaviour:
 * - Every coordinator grants, whether it is a voter, a future one or a removed one.
 * - A starting coordinator grants for attempt 0 at once.
 * - The grants for attempt 1 never expire, and count in any configuration of that attempt.
 * A lease lasts one tick.
 *
 * Each BREAK_* macro removes one rule, and must violate the property.
 */
#ifndef COORDINATOR_COUNT
#define COORDINATOR_COUNT 4
#endif
#ifndef INITIAL_VOTER_COUNT
#define INITIAL_VOTER_COUNT 3
#endif
#ifndef CHANGE_COUNT
#define CHANGE_COUNT 2
#endif

/* A set has one bit for each coordinator. */
#define BIT(c) (1 << (c))
#define COUNT(s) (((s) & 1) + ((s) >> 1 & 1) + ((s) >> 2 & 1) + ((s) >> 3 & 1) + ((s) >> 4 & 1))
#define MAJORITY(voter_set) (COUNT(voter_set) / 2 + 1)

/* The committed log. attempt_index is the index of the entry that starts attempt 1, or 0. */
byte last_index, attempt_index, configuration;
byte voters[CHANGE_COUNT + 1];
byte used_count = INITIAL_VOTER_COUNT;
bit is_changing;

/* The leader's wait at the end of a change. */
bit is_waiting, has_waited;

/* The coordinators, those with an unexpired grant for attempt 0, and those that grant for 1. */
byte applied_index[COORDINATOR_COUNT];
byte old_grantors, new_grantors;

/* The worker of attempt 0. Its lease outlasts the configuration in which it was counted. */
byte known_configuration, received_grantors;
bit holds_old_lease;

#define HAS_APPLIED_ATTEMPT(c) (attempt_index > 0 && applied_index[c] >= attempt_index)
#define APPLIED_CONFIGURATION(c) (applied_index[c] - HAS_APPLIED_ATTEMPT(c))
#define REPORTER(c) (c < COORDINATOR_COUNT && \
    APPLIED_CONFIGURATION(c % COORDINATOR_COUNT) == configuration -> BIT(c) : 0)
#define REPORTERS (REPORTER(0) | REPORTER(1) | REPORTER(2) | REPORTER(3) | REPORTER(4))
#define PREVIOUS_VOTERS voters[configuration - 1]

#ifdef BREAK_VOTERS
/* A worker takes only the size of the majority from the configuration. */
#define IS_MAJORITY(grantors, k) (COUNT(grantors) >= MAJORITY(voters[k]))
#else
#define IS_MAJORITY(grantors, k) (COUNT(grantors & voters[k]) >= MAJORITY(voters[k]))
#endif

/* So many that the other previous voters are no majority. ChangePhase waits for a majority. */
#ifdef BREAK_REPORT_COUNT
#define REQUIRED_REPORT_COUNT (COUNT(PREVIOUS_VOTERS) - MAJORITY(PREVIOUS_VOTERS))
#else
#define REQUIRED_REPORT_COUNT (COUNT(PREVIOUS_VOTERS) - MAJORITY(PREVIOUS_VOTERS) + 1)
#endif

#ifdef BREAK_PREVIOUS_VOTERS
#define HAS_ENOUGH_REPORTS (COUNT(REPORTERS) >= REQUIRED_REPORT_COUNT)
#else
#define HAS_ENOUGH_REPORTS (COUNT(REPORTERS & PREVIOUS_VOTERS) >= REQUIRED_REPORT_COUNT)
#endif

#define MAY_CHANGE (!is_changing && configuration < CHANGE_COUNT)

inline change_voters(changed_set) {
  voters[configuration + 1] = voters[configuration] ^ (changed_set);
  configuration++;
  last_index++;
  is_changing = 1
}

inline forget_wait() {
  is_waiting = 0;
  has_waited = 0
}

proctype RunCoordinator(byte c) {
end:
  do
  :: d_step { applied_index[c] < last_index -> applied_index[c]++ }
  /* A grant for attempt 0, which names the applied configuration. */
  :: d_step {
       !HAS_APPLIED_ATTEMPT(c) ->
       old_grantors = old_grantors | BIT(c);
       received_grantors = received_grantors | BIT(c);
#ifndef BREAK_NEWEST_CONFIGURATION
       if
       :: APPLIED_CONFIGURATION(c) > known_configuration ->
          known_configuration = APPLIED_CONFIGURATION(c)
       :: else
       fi;
#endif
       holds_old_lease = holds_old_lease || IS_MAJORITY(received_grantors, known_configuration)
     }
  :: d_step {
       HAS_APPLIED_ATTEMPT(c) && !(old_grantors & BIT(c)) -> new_grantors = new_grantors | BIT(c)
     }
  /* A restart. It catches up (C6), and assumes that it has just granted (L3). */
  :: d_step {
#ifdef BREAK_CATCH_UP
       /* The old disk of a removed member, which nobody replicates to, counts as current. */
       applied_index[c] = (voters[configuration] & BIT(c) -> last_index : 0);
#else
       applied_index[c] = last_index;
#endif
       old_grantors = old_grantors | BIT(c)
     }
  /* The leader removes this member. The initial ones are symmetric, so they leave in order. */
  :: d_step {
       MAY_CHANGE && (voters[configuration] & BIT(c)) && COUNT(voters[configuration]) > 1 &&
           (c >= INITIAL_VOTER_COUNT || (voters[configuration] & (BIT(c) - 1)) == 0) ->
       change_voters(BIT(c))
     }
  od
}

proctype RunLeader() {
end:
  do
  :: d_step { attempt_index == 0 -> last_index++; attempt_index = last_index }
  :: d_step {
       MAY_CHANGE && used_count < COORDINATOR_COUNT -> change_voters(BIT(used_count)); used_count++
     }
#ifdef BREAK_SINGLE_MEMBER
  /* One change replaces a member. */
  :: d_step {
       MAY_CHANGE && used_count < COORDINATOR_COUNT ->
       change_voters(BIT(used_count) | BIT(0));
       used_count++
     }
#endif
#ifdef BREAK_WAIT_AFTER_REPORTS
  /* The wait counts from the commit. */
  :: d_step { is_changing -> is_waiting = 1 }
#else
  :: d_step { is_changing && HAS_ENOUGH_REPORTS -> is_waiting = 1 }
#endif
#ifdef BREAK_EXPIRY_WAIT
  :: d_step { is_waiting -> has_waited = 1 }
#endif
  :: d_step { has_waited && HAS_ENOUGH_REPORTS -> is_changing = 0; forget_wait() }
  /* Another leader is elected. */
  :: d_step {
#ifdef BREAK_NEW_LEADER
       is_changing = 0;
#endif
       forget_wait()
     }
#ifdef BREAK_CONFIGURATION_SOURCE
  /* A message other than a grant of the worker's attempt tells it which voters to count. */
  :: d_step { known_configuration = configuration }
#endif
  od
}

/* The worker of attempt 1 counts the grants in configuration k. */
proctype RunNewWorker(byte k) {
end:
  do
  :: d_step {
       attempt_index > 0 && attempt_index - 1 <= k && k <= configuration &&
           IS_MAJORITY(new_grantors, k) ->
       assert(!holds_old_lease)
     }
  od
}

proctype RunClock() {
end:
  do
  :: d_step {
       old_grantors = 0;
       received_grantors = 0;
       holds_old_lease = 0;
       has_waited = is_waiting
     }
  od
}

init {
  byte index;
  atomic {
    voters[0] = BIT(INITIAL_VOTER_COUNT) - 1;
    for (index : 0 .. COORDINATOR_COUNT - 1) { run RunCoordinator(index) }
    for (index : 0 .. CHANGE_COUNT) { run RunNewWorker(index) }
    run RunLeader();
    run RunClock()
  }
}
